package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReconciliationTest {
    private final IOException failure = new IOException("store-1: a block is damaged");
    private final List<String> told = new ArrayList<>();
    private final Cluster cluster;

    ReconciliationTest(@TempDir Path dir) throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "{base_port: 20000, gateway: {nodes: 1}, pricing: {nodes: 1}, ledger: {nodes: 1}, store: {nodes: 3}}");
        cluster = Setup.init(dir.resolve("cluster"), Topology.load(topology.toString()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void duringAnUpgradeTheSearchIsPutOffAndNeverGivenUp(boolean giveUp) {
        assertThat(reconciliation(giveUp).awaitsUpgrade(List.of(8, 8))).isFalse();
        assertThat(reconciliation(giveUp).awaitsUpgrade(List.of(8, 7))).isTrue();
        assertThat(told).singleElement().asString().contains("once every node is upgraded");
    }

    @Test
    void afterItOnlyTheOperatorGivesTheSearchUp() throws IOException {
        assertThatThrownBy(() -> reconciliation(false).doWithoutSearch(failure)).isSameAs(failure);
        reconciliation(true).doWithoutSearch(failure);
        assertThat(told).singleElement().asString().contains("stay held");
    }

    private Reconciliation reconciliation(boolean giveUp) {
        return new Reconciliation(cluster, giveUp, (_, order) -> order.getShopper(), told::add);
    }
}
