package dev.tallowpay.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Resilience;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstLayoutTest {
    @TempDir
    Path dir;

    @Test
    void noZoneHoldsAMajorityOfFiveReplicas() throws IOException {
        Cluster cluster = init("""
      {gateway: 2, pricing: 1, ledger: 1, store: {nodes: 15, replicas: 5, spare: 1}, base_port: 20000, hosts: {
        a: {address: 127.0.0.2, zone: east}, b: {address: 127.0.0.3, zone: east}, c: {address: 127.0.0.4, zone: east},
        d: {address: 127.0.0.5, zone: west}, e: {address: 127.0.0.6, zone: north}}}
      """);

        assertThat(cluster.slots().stream()
                        .filter(Slot::isReplica)
                        .collect(Collectors.groupingBy(
                                slot -> slot.group() + slot.host().zone(), Collectors.counting()))
                        .values())
                .hasSize(9)
                .allMatch(replicas -> replicas <= 2);
        assertThat(cluster.layout().members()).hasSize(5);
        assertThat(cluster.slots(Tier.GATEWAY))
                .extracting(slot -> slot.url().getPort())
                .containsExactly(20_000, 20_001);
        assertThat(PortNumbers.used(cluster.view())).hasSize(cluster.topology().portCount());
    }

    @Test
    void aSpareOfTheStoreIsListedWithoutAGroup() throws IOException {
        Cluster cluster = init(
                "{gateway: 1, pricing: 1, ledger: 1, store: {nodes: 3, spare: 1}, repair_after: 1m, restart: true, catch_up: capacity}");

        JsonNode nodes = new ObjectMapper()
                .readTree(cluster.folder().manifest().toFile())
                .path("nodes");
        assertThat(nodes.findValuesAsText("tier"))
                .containsExactly(
                        "gateway", "pricing", "ledger", "store", "store", "store", "store", "control", "agent");
        assertThat(nodes.findValuesAsText("group")).containsExactly("0", "0", "0");
        assertThat(cluster.topology().resilience())
                .isEqualTo(new Resilience(3, Duration.ofMinutes(1), true, Resilience.Standbys.AUTO));
        assertThat(SharedSettings.of(cluster.view()).catchUp()).isEqualTo("capacity");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
     store: {nodes: 4, replicas: 4} | expected 3 or 5
     store: {nodes: 6, replicas: 5} | not a multiple of 5
     store: 3, repair_after: 1s     | between 3s and a year
     """)
    void badSettingsAreNamed(String settings, String complaint) {
        assertThatThrownBy(() -> init("{gateway: 1, pricing: 1, ledger: 1, " + settings + "}"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(complaint);
    }

    private Cluster init(String text) throws IOException {
        return Setup.init(
                dir.resolve("d"),
                Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString()));
    }
}
