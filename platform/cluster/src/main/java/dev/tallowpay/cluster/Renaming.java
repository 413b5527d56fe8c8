package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.Posting;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A host whose name goes while one other comes at its address is the same machine, so its nodes have nowhere to move. */
public record Renaming(ClusterMap map, List<Host> hosts) {
    public Optional<String> of(String name) {
        return Optional.ofNullable(names().get(name));
    }

    /** The same version, with the new names. */
    ClusterMap applied() {
        Map<String, String> names = names();
        List<Machine> machines = map.machines().stream()
                .map(old -> new Machine(names.getOrDefault(old.name(), old.name()), old.address(), old.tiers()))
                .toList();
        List<Posting> postings = map.postings().stream()
                .map(node -> node.withMachine(
                        new Machine(names.getOrDefault(node.host(), node.host()), node.address(), Host.LOCAL.tiers())))
                .toList();
        return new ClusterMap(map.version(), machines, postings, map.slots());
    }

    private Map<String, String> names() {
        Map<String, List<Machine>> going = map.machines().stream()
                .filter(old -> hosts.stream().map(Host::name).noneMatch(old.name()::equals))
                .collect(Collectors.groupingBy(Machine::address));
        Map<String, List<Host>> coming = hosts.stream()
                .filter(host -> map.machines().stream().map(Machine::name).noneMatch(host.name()::equals))
                .collect(Collectors.groupingBy(Host::address));
        return going.values().stream()
                .filter(same -> same.size() == 1)
                .map(List::getFirst)
                .filter(old -> coming.getOrDefault(old.address(), List.of()).size() == 1)
                .collect(Collectors.toMap(
                        Machine::name,
                        old -> coming.getOrDefault(old.address(), List.of())
                                .getFirst()
                                .name()));
    }
}
