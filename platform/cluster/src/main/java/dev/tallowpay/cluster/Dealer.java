package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the hosts of one tier's nodes, and moves as few as it can. A node stays while its host takes the tier. One
 * without a host goes to the host that has fewest, and a host that is new to the tier is given its share. The replicas
 * of a group never share a host if there are enough.
 */
final class Dealer {
    private final Tier tier;
    private final List<Machine> hosts;
    private final @Nullable Machine[] chosen;
    private final Map<Machine, Integer> load = new HashMap<>();

    private Dealer(Tier tier, List<Machine> hosts, int slots) {
        this.tier = tier;
        this.hosts = hosts;
        this.chosen = new Machine[slots];
    }

    /** The host of each slot, by index. */
    static List<Machine> deal(ClusterMap map, Tier tier, List<Machine> machines, int slots) {
        List<Machine> hosts = machines.stream()
                .filter(machine -> machine.tiers().contains(tier))
                .toList();
        Dealer dealer = new Dealer(tier, hosts, slots);
        // The oldest holders first, so that of two replicas on one host the one that came later leaves.
        map.intended(tier).stream()
                .filter(node -> node.index() < slots)
                .sorted(Comparator.comparingInt(Posting::generation))
                .forEach(dealer::keep);
        IntStream.range(0, slots).filter(index -> dealer.chosen[index] == null).forEach(dealer::place);
        Set<String> old = map.machines().stream()
                .filter(machine -> machine.tiers().contains(tier))
                .map(Machine::name)
                .collect(Collectors.toSet());
        hosts.stream().filter(host -> !old.contains(host.name())).forEach(dealer::giveShare);
        return Stream.of(dealer.chosen).map(Objects::requireNonNull).toList();
    }

    private void keep(Posting node) {
        hosts.stream()
                .filter(host -> host.name().equals(node.host()) && fits(node.index(), host))
                .findAny()
                .ifPresent(host -> assign(node.index(), host));
    }

    /** Among equals it is the host whose turn it would be, which keeps each host in one zone. */
    private void place(int index) {
        assign(
                index,
                IntStream.range(index, index + hosts.size())
                        .mapToObj(turn -> hosts.get(turn % hosts.size()))
                        .filter(host -> fits(index, host))
                        .min(Comparator.comparingInt(this::load))
                        .orElseThrow());
    }

    private void giveShare(Machine host) {
        while (true) {
            Optional<Integer> taken = IntStream.range(0, chosen.length)
                    .boxed()
                    .filter(index -> load(chosen[index]) > load(host) + 1 && fits(index, host))
                    .max(Comparator.comparingInt((Integer index) -> load(chosen[index]))
                            .thenComparing(index -> index % Slot.ZONES == hosts.indexOf(host) % Slot.ZONES)
                            .thenComparingInt(index -> index));
            if (taken.isEmpty()) {
                return;
            }
            load.merge(Objects.requireNonNull(chosen[taken.get()]), -1, Integer::sum);
            assign(taken.get(), host);
        }
    }

    private boolean fits(int index, Machine host) {
        int first = index - index % Roster.REPLICAS;
        return tier != Tier.STORE
                || hosts.size() < Roster.REPLICAS
                || IntStream.range(first, first + Roster.REPLICAS).noneMatch(seat -> host.equals(chosen[seat]));
    }

    private void assign(int index, Machine host) {
        chosen[index] = host;
        load.merge(host, 1, Integer::sum);
    }

    private int load(@Nullable Machine host) {
        return load.getOrDefault(host, 0);
    }
}
