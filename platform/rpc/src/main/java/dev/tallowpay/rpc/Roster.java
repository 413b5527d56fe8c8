package dev.tallowpay.rpc;

import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One view of the cluster, as a node's links use it. From one to the next a tier may gain or lose nodes at its end, a node
 * may get another address, and store groups and their replicas may come and go. A store node's name says nothing of its group.
 */
public final class Roster {
    private static final int REPLICAS = 3;
    private static final int MAX_LANES = 10;

    /** Of its even share, the most that a node may get because calls stay in their zone. */
    private static final double MOST_LOAD_IN_ZONE = 1.1;

    private final Map<Tier, List<Peer>> tiers = new EnumMap<>(Tier.class);
    private final Map<Tier, List<Peer>> rings = new EnumMap<>(Tier.class);
    private final boolean selfContained;
    private final Map<Integer, String> zones;
    private final boolean zonesAlike;
    private final SlotTable slots;
    private final SortedMap<Integer, List<Holder>> groups;
    private final Map<Integer, List<Holder>> holdersByIndex;
    private final BitSet numbers = new BitSet();
    private final int shards;

    /** For a cluster as it was founded, whose store nodes form groups of three in the order of their names. */
    public Roster(List<Peer> peers) {
        this(
                peers,
                SlotTable.founding((int) peers.stream()
                                .filter(peer -> peer.tier() == Tier.STORE)
                                .count()
                        / REPLICAS));
    }

    public Roster(List<Peer> peers, SlotTable slots) {
        this(
                peers.stream().filter(peer -> peer.tier() != Tier.STORE).toList(),
                peers.stream()
                        .filter(peer -> peer.tier() == Tier.STORE)
                        .sorted(Comparator.comparingInt(Peer::index))
                        .map(peer -> new Holder(
                                peer, peer.index() / REPLICAS, peer.index() % REPLICAS, peer.index() % REPLICAS))
                        .toList(),
                slots);
    }

    public Roster(List<Peer> others, List<Holder> holders, SlotTable slots) {
        this(others, holders, slots, Map.of(), 0);
    }

    /**
     * @param others the gateways, pricing nodes and ledgers
     * @param holders in the order in which callers look for a group's leader
     * @param zones by the id of each node whose host has declared one
     * @param numbered how many groups have ever been founded, if the latest have been removed
     */
    public Roster(List<Peer> others, List<Holder> holders, SlotTable slots, Map<Integer, String> zones, int numbered) {
        this.zones = zones;
        this.slots = slots;

        groups = holders.stream()
                .collect(Collectors.groupingBy(Holder::group, TreeMap::new, Collectors.toUnmodifiableList()));
        groups.keySet().forEach(numbers::set);
        shards = Math.max(numbered, numbers.length());
        holdersByIndex = holders.stream()
                .collect(Collectors.groupingBy(holder -> holder.peer().index()));

        List<Peer> peers = Stream.concat(others.stream(), holders.stream().map(Holder::peer))
                .toList();
        for (Tier tier : Tier.values()) {
            tiers.put(
                    tier,
                    peers.stream()
                            .filter(peer -> peer.tier() == tier)
                            .sorted(Comparator.comparingInt(Peer::index))
                            .toList());
        }
        Set<InetSocketAddress> machines = machinesOf(Tier.GATEWAY);
        selfContained = machines.size() > 1
                && tier(Tier.GATEWAY).stream().noneMatch(Peer::isOnLoopback)
                && machines.equals(machinesOf(Tier.PRICING))
                && machines.equals(machinesOf(Tier.LEDGER));
        zonesAlike = others.stream().allMatch(peer -> zones.containsKey(peer.id()))
                && sharesOf(Tier.GATEWAY).size() > 1
                && followsGateways(Tier.PRICING)
                && followsGateways(Tier.LEDGER);
        List<Object> order = tier(Tier.GATEWAY).stream().map(this::locality).toList();
        Comparator<Peer> byLocality =
                Comparator.comparingInt(peer -> keepsCallsLocal() ? order.indexOf(locality(peer)) : 0);
        tiers.forEach((tier, nodes) ->
                rings.put(tier, nodes.stream().sorted(byLocality).toList()));
    }

    private Set<InetSocketAddress> machinesOf(Tier tier) {
        return tier(tier).stream().map(Peer::machine).collect(Collectors.toSet());
    }

    /** Whether there are several machines, and each can take a call from its gateway as far as the store. */
    boolean machinesAreSelfContained() {
        return selfContained;
    }

    private Map<String, Double> sharesOf(Tier tier) {
        return tier(tier).stream()
                .collect(Collectors.toMap(this::zone, _ -> 1.0 / tier(tier).size(), Double::sum));
    }

    private boolean followsGateways(Tier tier) {
        Map<String, Double> gateways = sharesOf(Tier.GATEWAY);
        Map<String, Double> shares = sharesOf(tier);
        return shares.keySet().equals(gateways.keySet())
                && gateways.entrySet().stream()
                        .allMatch(
                                zone -> zone.getValue() <= MOST_LOAD_IN_ZONE * shares.getOrDefault(zone.getKey(), 0.0));
    }

    private String zone(Peer peer) {
        return zones.getOrDefault(peer.id(), "");
    }

    /** Equal for nodes that are likely to be lost together: its zone if its host has declared one, or else its machine. */
    public Object failsWith(Peer peer) {
        return zone(peer).isEmpty() ? peer.machine() : zone(peer);
    }

    /** Whether a call stays in its gateway's {@link #locality} as far as the ledger. */
    boolean keepsCallsLocal() {
        return selfContained || zonesAlike;
    }

    /** Its machine if those are self-contained, or else its zone. */
    Object locality(Peer peer) {
        return selfContained ? peer.machine() : zone(peer);
    }

    /** A tier in the order in which its callers divide it: one locality after another, if calls are kept local. */
    List<Peer> ring(Tier tier) {
        return rings.getOrDefault(tier, List.of());
    }

    /** The nodes of a tier, by index. The store's are its replicas, whose indexes may have gaps and repeat. */
    public List<Peer> tier(Tier tier) {
        return tiers.getOrDefault(tier, List.of());
    }

    public boolean lists(Peer peer) {
        List<Peer> tier = tier(peer.tier());
        return peer.tier() == Tier.STORE
                ? holder(peer).isPresent()
                : peer.index() < tier.size() && tier.get(peer.index()).equals(peer);
    }

    boolean hasSameNodesAs(Roster other) {
        return tiers.equals(other.tiers) && groups.equals(other.groups) && zones.equals(other.zones);
    }

    public SlotTable slots() {
        return slots;
    }

    /** The numbers of the store groups, in order. Some may hold no slots. */
    public List<Integer> groups() {
        return List.copyOf(groups.keySet());
    }

    public boolean hasGroup(int number) {
        return numbers.get(number);
    }

    /** One more than the highest number that a store group has ever had. A caller with an older view may name any of them. */
    public int shards() {
        return shards;
    }

    /**
     * The most subsets that share the shards equally. Shard s runs down subset s modulo this. An added shard has no load
     * until slots move to it, so a cluster that has grown or shrunk keeps to one subset, which is even wherever the slots are.
     */
    int subsets() {
        if (shards != slots.foundingShards() || shards != groups.size()) {
            return 1;
        }
        return IntStream.rangeClosed(1, MAX_LANES)
                .filter(subsets -> shards() % subsets == 0)
                .max()
                .orElse(1);
    }

    /**
     * The ledger at which a shard's own work, such as settlement, is best done. It heads the shard's subset, where it is
     * warm and its calls share their writes. Where subsets are local, the shards are dealt out to them instead.
     * Each such ledger calls every shard, so there are never more of them than there can be lanes.
     */
    public int homeLedger(int shard) {
        int ledgers = tier(Tier.LEDGER).size();
        return keepsCallsLocal()
                ? groups.headMap(shard).size() % Math.min(ledgers, MAX_LANES)
                : shard % subsets() * ledgers / subsets();
    }

    /** The replicas that run, with those that are coming or leaving. Empty if there is no such group. */
    public List<Holder> holders(int group) {
        return groups.getOrDefault(group, List.of());
    }

    public List<Peer> replicas(int group) {
        return holders(group).stream().map(Holder::peer).toList();
    }

    public Optional<Holder> holder(Peer peer) {
        return holder(peer.index(), peer::equals);
    }

    Optional<Holder> holder(int index, int nodeId) {
        return holder(index, peer -> peer.id() == nodeId);
    }

    private Optional<Holder> holder(int index, Predicate<Peer> meant) {
        for (Holder holder : holdersByIndex.getOrDefault(index, List.of())) {
            if (meant.test(holder.peer())) {
                return Optional.of(holder);
            }
        }
        return Optional.empty();
    }
}
