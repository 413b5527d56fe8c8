package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three real gateways is frozen, and thaws. */
class SickGatewayTest {
    private static final int DEVICES = 6;

    /** A device that had to find out for itself would take 14 s. */
    private static final Duration PATIENCE = Duration.ofSeconds(12);

    private static final String READS = "tallowpay_edge_attempts_total{flow=\"account\",kind=\"first\"}";

    private static final String PAGES = "tallowpay_http_request_duration_seconds_count{route=\"openapi\"}";

    @TempDir
    Path dir;

    @Test
    void devicesAndHaproxyLeaveItAndComeBack() throws Exception {
        Shell.require("haproxy");
        Path topology = Files.writeString(dir.resolve("t.yaml"), "gateway: 3\npricing: 1\nledger: 1\nstore: 3\n");
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Cluster cluster = running.control();
            List<Slot> gateways = cluster.slots(Tier.GATEWAY);
            Slot sick = gateways.getFirst();
            List<TallowpayClient> devices = new ArrayList<>();
            while (devices.size() < DEVICES) {
                var device = new TallowpayClient(
                        Clients.settings(cluster, "shopper:ann", gateways).withPatience(PATIENCE));
                if (isServedBy(sick, device)) {
                    devices.add(device);
                }
            }
            // Each dials its standby within 3 s.
            Thread.sleep(5_000);
            try (Haproxy haproxy = Haproxy.start(
                    dir,
                    gateways.stream().map(each -> each.url().getAuthority()).toList())) {
                try (var _ = Freeze.of(cluster, sick.name())) {
                    for (Slot well : gateways.subList(1, 3)) {
                        Eventually.until(
                                "the verdict", () -> metric(well, "tallowpay_gateways_unfit{reason=\"unheard\"}") == 1);
                    }
                    Eventually.until("HAProxy to leave it", () -> answersAll(haproxy.url()));

                    for (TallowpayClient device : devices) {
                        assertThat(device.account().send().outcome()).isEqualTo(Outcome.APPLIED);
                    }
                    for (Slot well : gateways.subList(1, 3)) {
                        assertThat(metric(well, "tallowpay_edge_greetings_total{room=\"yes\"}"))
                                .as("calls that went to the frozen gateway first")
                                .isZero();
                    }
                }

                Eventually.until(
                        "devices to return",
                        () -> 2
                                        * devices.stream()
                                                .filter(device -> isServedBy(sick, device))
                                                .count()
                                >= DEVICES);
                double pages = metric(sick, PAGES);
                Eventually.until("HAProxy to return", () -> answersAll(haproxy.url()) && metric(sick, PAGES) > pages);
            }
        }
    }

    private static boolean isServedBy(Slot gateway, TallowpayClient device) {
        double before = metric(gateway, READS);
        return device.account().sendAsync().join().outcome() == Outcome.APPLIED && metric(gateway, READS) > before;
    }

    private static boolean answersAll(URI balancer) {
        return IntStream.range(0, 6)
                .allMatch(_ -> Shell.run("curl", "-sfI", "-m", "2", "--noproxy", "*", balancer + "/openapi.json")
                                .exitCode()
                        == 0);
    }

    private static double metric(Slot node, String series) {
        return Shell.run("curl", "-sf", "--noproxy", "*", node.adminUrl() + "/metrics")
                .ok()
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
