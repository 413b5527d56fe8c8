package dev.tallowpay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "top",
        description =
                "Lists the busiest and the most refused callers, and the slowest shards and hosts, from a sample of the last 5 s.")
final class TopCommand implements Runnable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int ROWS = 10;

    @Mixin
    private ClusterDir dir = new ClusterDir();

    /** Each is for a second. */
    private record Load(double requests, double refused, double failed, double micros) {
        static Load of(JsonNode counts, double seconds) {
            return new Load(
                    counts.path("requests").asLong() / seconds,
                    counts.path("refused").asLong() / seconds,
                    counts.path("failed").asLong() / seconds,
                    counts.path("micros").asLong() / seconds);
        }

        Load plus(Load other) {
            return new Load(
                    requests + other.requests, refused + other.refused, failed + other.failed, micros + other.micros);
        }

        double meanMillis() {
            return micros / requests / 1e3;
        }

        /** A failure is quick, and costs its caller a second or more. */
        double slowness() {
            return meanMillis() + 1e3 * failed / requests;
        }
    }

    @Override
    public void run() {
        Cluster cluster = dir.openCurrent();
        Consoles consoles = new Consoles(cluster);
        List<Slot> gateways = cluster.slots(Tier.GATEWAY);
        Map<Slot, JsonNode> reports = consoles.askAll(gateways, PATIENCE, "top");
        if (reports.isEmpty()) {
            throw new ClusterException("no gateway tells of its callers; see 'status'");
        }
        Map<String, Slot> leaders = new TreeMap<>();
        consoles.askAll(cluster.slots(Tier.STORE), PATIENCE, "status").forEach((replica, facts) -> {
            if (NodeStatus.leads(facts)) {
                leaders.put(Integer.toString(replica.group()), replica);
            }
        });

        Map<String, Load> callers = new TreeMap<>();
        Map<String, Load> shards = new TreeMap<>();
        Map<String, Load> hosts = new TreeMap<>();
        reports.forEach((gateway, report) -> {
            double seconds = report.path("window_s").asDouble();
            for (JsonNode caller : report.path("callers")) {
                callers.merge(caller.path("name").asText(), Load.of(caller, seconds), Load::plus);
            }
            for (JsonNode shard : report.path("shards")) {
                Load load = Load.of(shard, seconds);
                String group = shard.path("name").asText();
                Slot leader = leaders.get(group);
                shards.merge(group + (leader == null ? ", no leader" : ", led by " + leader.name()), load, Load::plus);
                hosts.merge(gateway.host().name() + ", its gateways", load, Load::plus);
                if (leader != null) {
                    hosts.merge(leader.host().name() + ", its leaders", load, Load::plus);
                }
            }
        });
        print("BUSIEST CALLERS", callers, Load::requests);
        print("MOST REFUSED CALLERS", callers, load -> load.refused() + load.failed());
        print("SLOWEST SHARDS", shards, Load::slowness);
        print("SLOWEST HOSTS", hosts, Load::slowness);
        gateways.stream()
                .filter(gateway -> gateway.startsWithCluster() && !reports.containsKey(gateway))
                .forEach(gateway -> System.err.println(gateway.name() + " on "
                        + gateway.host().name() + " did not answer, so its callers are missing."));
    }

    private static void print(String title, Map<String, Load> loads, ToDoubleFunction<Load> figure) {
        System.out.printf("%-40s %10s %10s %10s %10s%n", title, "REQUESTS/S", "429/S", "5XX/S", "MEAN MS");
        loads.entrySet().stream()
                .filter(row -> figure.applyAsDouble(row.getValue()) > 0)
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingDouble(figure).reversed()))
                .limit(ROWS)
                .forEach(row -> System.out.printf(
                        Locale.ROOT,
                        "%-40s %10.1f %10.1f %10.1f %10.1f%n",
                        row.getKey(),
                        row.getValue().requests(),
                        row.getValue().refused(),
                        row.getValue().failed(),
                        row.getValue().meanMillis()));
        System.out.println();
    }
}
