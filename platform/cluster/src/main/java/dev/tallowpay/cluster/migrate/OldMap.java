package dev.tallowpay.cluster.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The map that releases without a control group kept in each folder: a line of words for each fact. */
record OldMap(String text) {
    private static final int FIRST_VERSION = 1;

    /** The newest has the highest name. Its low half is the text's checksum. */
    static Optional<OldMap> read(Folder folder, Path dir) {
        return folder.list(dir, "[0-9a-f]".repeat(16)).stream()
                .max(Comparator.naturalOrder())
                .map(file -> {
                    OldMap map = new OldMap(new String(folder.read(file), UTF_8));
                    if (!file.toString().endsWith(map.checksum())) {
                        throw new InputException(file + " is damaged; copy " + dir + " from another host");
                    }
                    return map;
                });
    }

    /** Before there were maps, nodes were dealt to hosts in turn, and had their ports from one run. */
    static OldMap first(Topology topology, int basePort) {
        List<String> lines = new ArrayList<>(
                List.of("tallowpay-map 1", "version " + FIRST_VERSION, "slots " + topology.shards() + " "));
        for (Host host : topology.hosts()) {
            lines.add(String.join(
                    " ",
                    "host",
                    host.name(),
                    host.address(),
                    host.tiers().stream().sorted().map(Tier::label).collect(Collectors.joining(","))));
        }
        int port = basePort + topology.tier(Tier.GATEWAY).slots();
        for (Tier tier : Tier.values()) {
            List<Host> hosts = topology.hosts().stream()
                    .filter(host -> host.tiers().contains(tier))
                    .toList();
            TierPlan plan = topology.tier(tier);
            for (int index = 0; index < plan.slots(); index++, port += 2) {
                Host host = hosts.get(index % hosts.size());
                lines.add("node %s %s listed %s %s %s %s %s 0 %s"
                        .formatted(
                                tier.label(),
                                index,
                                host.name(),
                                host.address(),
                                port,
                                port + 1,
                                tier == Tier.GATEWAY ? basePort + index : 0,
                                index < plan.nodes() ? "-" : "spare"));
            }
        }
        return new OldMap(String.join("\n", lines) + "\n");
    }

    /** For a {@link #first} map. */
    void writeTo(Folder folder, Path dir) {
        folder.write(dir.resolve(name()), text);
    }

    /** A later map has a higher one. */
    String name() {
        return HexFormat.of()
                        .toHexDigits(
                                Integer.parseInt(facts("version").findFirst().orElseThrow()[1]))
                + checksum();
    }

    /** Those that have nodes. */
    List<String> hosts() {
        return facts("node").map(words -> words[4]).distinct().toList();
    }

    List<String> gatewayHosts() {
        return hostsOf(Tier.GATEWAY);
    }

    List<String> hostsOf(Tier tier) {
        return facts("node")
                .filter(words -> words[1].equals(tier.label()) && !words[10].equals("spare"))
                .map(words -> words[4])
                .toList();
    }

    String address(String host) {
        return nodesOf(host).findFirst().orElseThrow()[5];
    }

    /** First those that are least likely to have changed since an earlier map: the store's, and then the oldest. */
    List<Integer> linkPorts(String host) {
        return nodesOf(host)
                .sorted(Comparator.comparing((String[] words) -> !words[1].equals(Tier.STORE.label()))
                        .thenComparingInt(words -> Integer.parseInt(words[2])))
                .map(words -> Integer.parseInt(words[6]))
                .toList();
    }

    String nodeAt(int linkPort) {
        return facts("node")
                .filter(words -> Integer.parseInt(words[6]) == linkPort)
                .map(words -> words[1] + "-" + words[2])
                .findFirst()
                .orElse("");
    }

    private Stream<String[]> nodesOf(String host) {
        return facts("node").filter(words -> words[4].equals(host));
    }

    /** A host that was left out of a change has the old shape in its topology, and the new one in its map. */
    Topology shape(Topology settings, Map<String, String> zones) {
        Topology shaped = settings.withHosts(facts("host")
                .map(words -> new Host(
                        words[1],
                        words[2],
                        Stream.of(Tier.values())
                                .filter(tier -> words[3].contains(tier.label()))
                                .collect(Collectors.toUnmodifiableSet()),
                        zones.getOrDefault(words[1], "")))
                .toList());
        for (Tier tier : Tier.values()) {
            List<String[]> nodes =
                    facts("node").filter(words -> words[1].equals(tier.label())).toList();
            int spare = (int)
                    nodes.stream().filter(words -> words[10].equals("spare")).count();
            shaped = shaped.withTier(
                    tier,
                    settings.tier(tier)
                            .withNodes(
                                    (int) nodes.stream()
                                                    .map(words -> words[2])
                                                    .distinct()
                                                    .count()
                                            - spare,
                                    spare));
        }
        return shaped;
    }

    IntSummaryStatistics ports() {
        return facts("node")
                .flatMap(words -> Stream.of(words[6], words[7], words[8]))
                .mapToInt(Integer::parseInt)
                .filter(port -> port > 0)
                .summaryStatistics();
    }

    private Stream<String[]> facts(String kind) {
        return text.lines().map(line -> line.split(" ", -1)).filter(words -> words[0].equals(kind));
    }

    private String checksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(UTF_8));
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
