package dev.tallowpay.cluster.topology;

import static dev.tallowpay.control.wire.Tier.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentKeysTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            http://otel.example:4318                             | http://otel.example:4318/v1/traces | 0.001
            {endpoint: "http://otel.example:4318/", sample: 50%} | http://otel.example:4318/v1/traces | 0.5
            {endpoint: "https://otel.example/in", sample: 0.00001} | https://otel.example/in          | 0.00001
            """)
    void tracingIsReadAndWrittenBack(String value, String url, double sample) throws IOException {
        Topology topology = with("tracing: " + value);

        assertThat(topology.tracing().orElseThrow().tracesUrl()).hasToString(url);
        assertThat(topology.tracing().orElseThrow().sample()).isEqualTo(sample);
        assertThat(load(topology.text())).isEqualTo(topology);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "otel.example:4318",
                "grpc://otel.example",
                "{sample: 1}",
                "{endpoint: 'http://otel.example', sample: 2}"
            })
    void badTracingIsRefused(String value) {
        assertThatThrownBy(() -> with("tracing: " + value))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("t.yaml", "tracing");
    }

    @Test
    void onlyTheFirstGatewayAtEachAddressGetsTheSamePort() throws IOException {
        Topology topology = with("same_gateway_port: true\nhosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}");
        Draft cluster = new Draft(FirstLayout.of(topology, "", 7500));

        cluster.add(
                Node.newBuilder().setTier(GATEWAY).setIndex(2),
                cluster.host("c").orElseThrow());
        Node second = cluster.add(
                Node.newBuilder().setTier(GATEWAY).setIndex(3),
                cluster.host("a").orElseThrow());

        assertThat(cluster.nodes(GATEWAY)).extracting(Node::getHttpPort).startsWith(7500, 7500, 7500);
        assertThat(second.getHttpPort()).isGreaterThan(7500);
        assertThat(load(topology.text())).isEqualTo(topology);
    }

    private Topology with(String keys) throws IOException {
        return load("gateway: 2\npricing: 1\nledger: 1\nstore: 3\n" + keys);
    }

    private Topology load(String text) throws IOException {
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }
}
