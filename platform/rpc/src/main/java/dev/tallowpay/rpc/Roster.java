package dev.tallowpay.rpc;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One version of the cluster's map, as a node uses it. Store nodes 3g, 3g+1 and 3g+2 are the replicas of shard g.
 * From one version to the next a tier may gain or lose nodes at its end, and a node may get another address. Shards are
 * only ever added.
 */
public final class Roster {
    public static final int REPLICAS = 3;
    private static final int MAX_LANES = 10;

    private final Map<Tier, List<Peer>> tiers = new EnumMap<>(Tier.class);
    private final Map<Tier, List<Peer>> rings = new EnumMap<>(Tier.class);
    private final boolean selfContained;
    private final SlotTable slots;
    private final List<Holder> later;

    /** For a cluster whose slots have never moved. */
    public Roster(List<Peer> peers) {
        this(
                peers,
                SlotTable.founding((int) peers.stream()
                                .filter(peer -> peer.tier() == Tier.STORE)
                                .count()
                        / REPLICAS));
    }

    public Roster(List<Peer> peers, SlotTable slots) {
        this(peers, slots, List.of());
    }

    /** @param later the holders of any generation but 0: those among the peers, and those that a seat is moving to */
    public Roster(List<Peer> peers, SlotTable slots, List<Holder> later) {
        this.slots = slots;
        this.later = List.copyOf(later);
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
        List<InetSocketAddress> order =
                tier(Tier.GATEWAY).stream().map(Peer::machine).toList();
        Comparator<Peer> byMachine = Comparator.comparingInt(peer -> selfContained ? order.indexOf(peer.machine()) : 0);
        tiers.forEach((tier, nodes) ->
                rings.put(tier, nodes.stream().sorted(byMachine).toList()));
    }

    private Set<InetSocketAddress> machinesOf(Tier tier) {
        return tier(tier).stream().map(Peer::machine).collect(Collectors.toSet());
    }

    /** Whether there are several machines, and each can take a call from its gateway as far as the store. */
    boolean machinesAreSelfContained() {
        return selfContained;
    }

    /** A tier in the order in which its callers divide it: machine by machine if they are self-contained. */
    List<Peer> ring(Tier tier) {
        return rings.getOrDefault(tier, List.of());
    }

    /** The slots of a tier, by index. */
    public List<Peer> tier(Tier tier) {
        return tiers.getOrDefault(tier, List.of());
    }

    public boolean lists(Peer peer) {
        List<Peer> tier = tier(peer.tier());
        return (peer.index() < tier.size() && tier.get(peer.index()).equals(peer))
                || later.stream().map(Holder::peer).anyMatch(peer::equals);
    }

    boolean hasSameNodesAs(Roster other) {
        return tiers.equals(other.tiers) && later.equals(other.later);
    }

    public SlotTable slots() {
        return slots;
    }

    /** The store groups. The newest may hold no slots yet. */
    public int shards() {
        return tier(Tier.STORE).size() / REPLICAS;
    }

    /**
     * The most subsets that share the shards equally. Shard s runs down subset s modulo this. An added shard has no load
     * until slots move to it, so a cluster that has grown keeps to one subset, which is even wherever the slots are.
     */
    int subsets() {
        if (shards() > slots.foundingShards()) {
            return 1;
        }
        return IntStream.rangeClosed(1, MAX_LANES)
                .filter(subsets -> shards() % subsets == 0)
                .max()
                .orElse(1);
    }

    /**
     * The ledger at which a shard's own work, such as settlement, is best done. It heads the shard's subset, where it is
     * warm and its calls share their writes. Where subsets are machines, the shards are dealt out to them instead.
     */
    public int homeLedger(int shard) {
        int ledgers = tier(Tier.LEDGER).size();
        return selfContained ? shard % ledgers : shard % subsets() * ledgers / subsets();
    }

    /**
     * The replica, from 0 to 2, that should lead a shard. Shards choose in order, each the one whose machine leads fewest,
     * and among equals take the zones in turn.
     */
    public int preferredLeader(int shard) {
        Map<InetSocketAddress, Integer> led = new HashMap<>();
        int chosen = 0;
        for (int each = 0; each <= shard; each++) {
            List<Peer> replicas = replicas(each);
            chosen = IntStream.range(each, each + REPLICAS)
                    .mapToObj(turn -> turn % REPLICAS)
                    .min(Comparator.comparing(
                            replica -> led.getOrDefault(replicas.get(replica).machine(), 0)))
                    .orElseThrow();
            led.merge(replicas.get(chosen).machine(), 1, Integer::sum);
        }
        return chosen;
    }

    /** The holders of the shard's three seats, in order, and then the one that a seat is moving to, if any. */
    public List<Holder> holders(int shard) {
        List<Holder> holders = new ArrayList<>();
        replicas(shard).forEach(peer -> holders.add(new Holder(peer, 0)));
        for (Holder holder : later) {
            if (replicas(shard).contains(holder.peer())) {
                holders.set(holder.peer().index() % REPLICAS, holder);
            } else if (holder.peer().index() / REPLICAS == shard) {
                holders.add(holder);
            }
        }
        return holders;
    }

    public List<Peer> replicas(int shard) {
        return tier(Tier.STORE).subList(shard * REPLICAS, (shard + 1) * REPLICAS);
    }
}
