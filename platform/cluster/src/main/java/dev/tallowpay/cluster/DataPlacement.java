package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Refuses a change to a stopped cluster that would look for the data where it is not, or read it differently. The data
 * may all be on other machines, so there is taken to be some unless the folder is known to be unstarted.
 */
final class DataPlacement {
    private DataPlacement() {}

    static void checkTerms(Folder folder, Layout layout, Topology next) {
        Topology current = layout.intendedTopology();
        int shards = folder.storedMap().isPresent()
                ? current.shards()
                : recorded(folder, layout).size();
        if (shards != next.shards()) {
            throw new InputException(
                    "the data in %s is in %s shards and cannot be moved to %s while it is stopped; keep %s store nodes, and add groups with 'apply' once it is up"
                            .formatted(folder.dir(), shards, next.shards(), shards * Roster.REPLICAS));
        }
        if (!current.hasShapeOf(next) && !layout.map().arrivals().isEmpty()) {
            throw new InputException(folder.dir()
                    + " is in the middle of a change; run 'up' with the topology of that change, and then 'apply'");
        }
        if (mayHaveData(folder, layout) && current.openingCredit() != next.openingCredit()) {
            throw new InputException(
                    "the data in %s was written with opening_credit %s; another would change every balance that has not moved yet"
                            .formatted(folder.dir(), current.openingCredit()));
        }
    }

    /** Edits that have not run yet count together, for no replica has been rebuilt between them. */
    static void checkMoves(Folder folder, Layout layout, ClusterMap next) {
        List<List<String>> recorded = mayHaveData(folder, layout) ? lastRun(folder, layout) : List.of();
        List<List<String>> wanted = hosts(next);
        for (int group = 0; group < recorded.size(); group++) {
            List<String> before = recorded.get(group);
            List<String> after = wanted.get(group);
            if (IntStream.range(0, Roster.REPLICAS)
                            .filter(seat -> !before.get(seat).equals(after.get(seat)))
                            .count()
                    > 1) {
                throw new InputException(
                        "store group %s would move from %s to %s, and lose the majority that has its data; move one replica at a time, with an 'up' after each, or use 'apply' while it runs"
                                .formatted(group, before, after));
            }
        }
    }

    /** Call before an edited map is kept. */
    static void noteEdit(Folder folder, Layout layout, ClusterMap next) {
        if (next.version() != layout.map().version() && mayHaveData(folder, layout)) {
            String groups = lastRun(folder, layout).stream()
                    .map(hosts -> String.join(" ", hosts))
                    .collect(Collectors.joining("\n"));
            folder.write(folder.placementBeforeEdits(), versionLine(next) + groups + "\n");
        }
    }

    /** An empty data folder may be a missing mount. */
    static boolean mayHaveData(Folder folder, Layout layout) {
        return !new Founding(folder).unstarted()
                || layout.slots().stream()
                        .anyMatch(slot -> StoreSeats.hasRun(folder, slot) || Files.exists(folder.dataDir(slot)));
    }

    /** A map that came from running nodes since has run. */
    private static List<List<String>> lastRun(Folder folder, Layout layout) {
        String version = versionLine(layout.map());
        return folder.text(folder.placementBeforeEdits())
                .filter(text -> text.startsWith(version))
                .map(text -> parse(text.substring(version.length())))
                .orElseGet(() -> recorded(folder, layout));
    }

    private static String versionLine(ClusterMap edited) {
        return "edited to map " + edited.version() + "\n";
    }

    /** The hosts of each group. In a folder that is older than the map, the only topology may be one that was edited. */
    private static List<List<String>> recorded(Folder folder, Layout layout) {
        return folder.text(folder.placement())
                .filter(_ -> folder.storedMap().isEmpty())
                .map(DataPlacement::parse)
                .orElseGet(() -> hosts(layout.map()));
    }

    private static List<List<String>> parse(String groups) {
        return groups.lines().map(line -> List.of(line.split(" ", -1))).toList();
    }

    private static List<List<String>> hosts(ClusterMap map) {
        return map.inForce(Tier.STORE).stream()
                .map(Posting::host)
                .gather(Gatherers.windowFixed(Roster.REPLICAS))
                .toList();
    }
}
