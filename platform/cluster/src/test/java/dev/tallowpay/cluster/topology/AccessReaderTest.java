package dev.tallowpay.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.node.config.SharedSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessReaderTest {
    private static final String GOOD = """
        gateway: 1
        pricing: 1
        ledger: 1
        store: 3
        issuers:
          - {issuer: "https://a.example/", jwks_url: "https://keys.example/k?p=1", audience: shop, role: shopper}
          - {issuer: "https://a.example/", jwks_url: "http://[::1]:81/k", audience: "007", role: operator, account_namespace: old}
        cors_origins: ["https://shop.example", "http://localhost:3000"]
        limits: {"merchant:m1": 250, "operator:o": 0}
        """;

    private static final String SIZES = "gateway: 1\npricing: 1\nledger: 1\nstore: 3\n";

    @TempDir
    Path dir;

    @Test
    void whatIsWrittenReadsBackTheSame() throws IOException {
        Topology topology = load(GOOD);

        assertThat(topology.access().issuers())
                .extracting(Issuer::accountNamespace)
                .containsExactly("https://a.example/", "old");
        assertThat(topology.access().corsOrigins()).hasSize(2);
        assertThat(topology.access().limits()).isEqualTo(Map.of("merchant:m1", 250, "operator:o", 0));
        assertThat(SharedSettings.of(topology.shared().toMap())).isEqualTo(topology.shared());
        assertThat(load(TopologyWriter.write(topology))).isEqualTo(topology);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        https://keys.example | http://keys.example           | plain http is only for loopback
        https://keys.example | http://127.0.0.1.keys.example | plain http is only for loopback
        https://keys.example | file://keys.example           | expected a URL
        https://keys.example | https://u:p@keys.example      | expected a URL
        https://keys.example | https://keys.example:99999    | expected a URL
        role: shopper        | role: admin                   | one of shopper, merchant, operator
        audience: shop,      | ''                            | audience' is missing
        merchant:m1          | m1                            | must be shopper:ID
        ': 250'              | ': -1'                        | limits.merchant:m1
        007                  | shop                          | listed twice
        namespace: old       | namespace: "a\\nb"            | control characters
        https://shop.example | *                             | no wildcard
        https://shop.example | https://*.shop.example        | no wildcard
        https://shop.example | null                          | expected an origin
        https://shop.example | http://shop.example           | plain http is only for loopback
        https://shop.example | https://Shop.example:443/     | send it: 'https://shop.example'
        """)
    void aBadValueIsNamed(String good, String bad, String cause) {
        assertThatThrownBy(() -> load(GOOD.replace(good, bad)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merchant: m1", "merchant:m1 ", "merchant:m1\u00a0", "shopper:*", "merchant:a, merchant:b"})
    void aLimitThatIsProbablyMistypedIsNamed(String subject) throws IOException {
        Topology topology = load(SIZES + "limits: {'%s': 0, 'merchant:corner shop': 0}".formatted(subject));

        assertThat(LikelyTypos.in(topology.access())).singleElement().asString().contains('"' + subject + '"');
    }

    @Test
    void theControlGroupTakesAllTheLimitsThatATopologyCanHave() throws IOException {
        Topology topology = load(IntStream.range(100, 600)
                .mapToObj(caller -> "  merchant:%s%s: 10000000\n".formatted(caller, "x".repeat(125)))
                .collect(Collectors.joining("", SIZES + "limits:\n", "")));
        Draft draft = new Draft(ClusterState.getDefaultInstance());

        Specs.adopt(draft, TopologySpec.of(topology, topology.text(), ClusterState.getDefaultInstance(), 8000));

        assertThat(SharedSettings.of(draft.edit().build()).access().limits()).hasSize(500);
    }

    private Topology load(String text) throws IOException {
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }
}
