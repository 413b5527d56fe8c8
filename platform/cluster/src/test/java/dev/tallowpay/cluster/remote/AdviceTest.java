package dev.tallowpay.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdviceTest {
    @Test
    void aDeadHostThatIsAloneInItsZoneIsNamedWithTheWayOut(@TempDir Path dir) throws IOException {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 6, base_port: 1100, hosts: {
                  a: {address: 127.0.0.2, zone: x}, b: {address: 127.0.0.3, zone: y},
                  c: {address: 127.0.0.4, zone: z}, d: {address: 127.0.0.5, zone: x}}}
                """);
        ClusterState view = Founded.from(Setup.init(dir.resolve("prod"), Topology.load(topology.toString())))
                .view();
        Response.Builder status = Response.newBuilder().setState(view);
        List.of("a", "c", "d").forEach(host -> status.addHeardBuilder().setHost(host));
        view.getNodesList().stream()
                .filter(node -> !node.getHost().equals("b"))
                .forEach(node -> status.addHeardBuilder().setNode(node.getId()));

        assertThat(Advice.onRepairsWithoutAPlace(status.build()))
                .isNotEmpty()
                .allSatisfy(line -> assertThat(line)
                        .contains("on b is silent and cannot be repaired", "'apply' a topology without b"));
    }
}
