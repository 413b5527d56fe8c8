package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Remembers where the data is, and refuses a topology that would look for it elsewhere, or read it differently. */
final class DataPlacement {
    private DataPlacement() {}

    /** Writes a line for each group, with the hosts of its replicas. */
    static void record(Folder folder, Topology topology) {
        List<Slot> stores = stores(topology);
        folder.write(
                folder.placement(),
                IntStream.range(0, topology.shards())
                        .mapToObj(group -> String.join(" ", hosts(stores, group)) + "\n")
                        .collect(Collectors.joining()));
    }

    static void check(Folder folder, Topology topology) {
        List<String> recorded =
                folder.text(folder.placement()).stream().flatMap(String::lines).toList();
        if (!recorded.isEmpty() && recorded.size() != topology.shards()) {
            throw new InputException(
                    "the data in %s is in %d shards and cannot be moved to %d; keep %d store nodes, or use a new folder"
                            .formatted(
                                    folder.dir(),
                                    recorded.size(),
                                    topology.shards(),
                                    recorded.size() * Roster.REPLICAS));
        }
        List<Slot> stores = stores(topology);
        if (stores.stream().noneMatch(store -> Files.exists(folder.dataDir(store)))) {
            return;
        }
        if (folder.initialised() && folder.topology().openingCredit() != topology.openingCredit()) {
            throw new InputException(
                    "the data in %s was written with opening_credit %d; another would change every balance that has not moved yet"
                            .formatted(folder.dir(), folder.topology().openingCredit()));
        }
        for (int group = 0; group < recorded.size(); group++) {
            List<String> before = List.of(recorded.get(group).split(" ", -1));
            List<String> after = hosts(stores, group);
            long moved = IntStream.range(0, Roster.REPLICAS)
                    .filter(replica -> !before.get(replica).equals(after.get(replica)))
                    .count();
            if (moved > 1) {
                throw new InputException(
                        "store group %d would move from %s to %s, and lose the majority that has its data; move one replica at a time"
                                .formatted(group, before, after));
            }
        }
    }

    private static List<Slot> stores(Topology topology) {
        return new Layout(topology, 0)
                .slots().stream().filter(slot -> slot.tier() == Tier.STORE).toList();
    }

    private static List<String> hosts(List<Slot> stores, int group) {
        return stores.subList(group * Roster.REPLICAS, (group + 1) * Roster.REPLICAS).stream()
                .map(slot -> slot.host().name())
                .toList();
    }
}
