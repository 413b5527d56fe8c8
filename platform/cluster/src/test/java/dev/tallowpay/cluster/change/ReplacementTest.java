package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacementTest {
    private static final String TOPOLOGY =
            "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 1100, hosts: {a: 127.0.0.2";

    @Test
    void anEditThatOnlyAddsTheHostBecomesTheTopology(@TempDir Path dir) throws IOException {
        String rest = ", b: 127.0.0.3, c: 127.0.0.4}, name: prod}";
        Path first = Files.writeString(dir.resolve("t.yaml"), TOPOLOGY + rest);
        Cluster cluster = Founded.from(Setup.init(dir.resolve("prod"), Topology.load(first.toString())));
        Files.writeString(cluster.dir().resolve("topology.yaml"), TOPOLOGY + ", d: 127.0.0.5" + rest);
        Topology edit = cluster.folder().topologies().wanted();

        assertThat(new Replacement(cluster, false, _ -> {}).with(edit.hosts().get(1)))
                .isEqualTo(edit);
    }

    @Test
    void aHostThatWasAddedIsKnownEvenIfTheCommandDiedBeforeItWroteTheTopology(@TempDir Path dir) throws IOException {
        Path first = Files.writeString(dir.resolve("t.yaml"), TOPOLOGY + ", b: 127.0.0.3, c: 127.0.0.4}}");
        Cluster cluster = Founded.from(Setup.init(dir.resolve("prod"), Topology.load(first.toString())));
        ClusterState before = cluster.view();
        cluster.learn(before.toBuilder()
                .setVersion(before.getVersion() + 1)
                .addHosts(before.getHosts(0).toBuilder().setName("d").setAddress("127.0.0.5"))
                .build());
        Files.delete(cluster.dir().resolve("topology.yaml"));

        assertThatThrownBy(() -> new Replacement(Cluster.open(cluster.dir()), false, _ -> {})
                        .run(List.of("store-2"), Optional.of("d")))
                .as("the refusal that comes after the host's check")
                .hasMessageContaining("this changes a running cluster");
    }

    @Test
    void itAddsNoSecondStoreHost(@TempDir Path dir) throws IOException {
        Path first = Files.writeString(dir.resolve("t.yaml"), TOPOLOGY + "}}");
        Cluster cluster = Founded.from(Setup.init(dir.resolve("prod"), Topology.load(first.toString())));
        Files.writeString(cluster.dir().resolve("topology.yaml"), TOPOLOGY + ", b: 127.0.0.3, c: 127.0.0.4}}");

        assertThatThrownBy(() -> new Replacement(cluster, false, _ -> {}).run(List.of("store-1"), Optional.of("b")))
                .hasMessageContaining("two hosts would take the store tier");
    }
}
