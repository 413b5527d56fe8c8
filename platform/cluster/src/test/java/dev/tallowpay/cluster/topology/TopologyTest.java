package dev.tallowpay.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
    private static final String THREE_HOSTS = """
        gateway: {nodes: 2, spare: 1, cpus: "0-2,5", retry_share: 0.0001, turn_pause: 1.5ms}
        pricing: 4
        ledger: {nodes: 2, jvm_flags: ["-XX:TieredStopAtLevel=1"]}
        store: 12
        base_port: 20000
        hosts:
          zürich: 192.0.2.1
          b: "2001:db8::2"
          c: c.example
          d: {address: 192.0.2.4, tiers: [store]}
        """;

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({
        "tiny, 32, 1/1/1/3",
        "small, 32, 2/4/3/6",
        "tallowpay, 2, 40/120/60/30",
        "thousand, 32, 160/480/240/120",
        "compact, 1, 1/1/1/3"
    })
    void shippedTopologiesHaveTheirSizes(String name, int cores, String sizes) {
        Topology topology = TopologyReader.load(name, cores);

        assertThat(Stream.of(Tier.values()).map(tier -> "" + topology.tier(tier).nodes()))
                .containsExactly(sizes.split("/", -1));
        assertThat(topology.openingCredit()).isEqualTo(100_000_000);
        assertThat(topology.tls()).isFalse();
    }

    @Test
    void sizesForCoresKeepStoreGroupsWhole() throws IOException {
        Path file = write("gateway: {nodes_per_core: 0.5}\npricing: 1\nledger: 1\nstore: {nodes_per_core: 0.5}");
        Topology topology = TopologyReader.load(file.toString(), 20);

        assertThat(topology.tier(Tier.GATEWAY).nodes()).isEqualTo(10);
        assertThat(topology.tier(Tier.STORE).nodes()).isEqualTo(9);
    }

    @Test
    void defaultsAreSafeOffLoopback() throws IOException {
        Topology topology = load(THREE_HOSTS);

        assertThat(topology.tls()).isTrue();
        assertThat(topology.openingCredit()).isZero();
        assertThat(new Layout(FirstLayout.of(topology, "", 20_000), topology).slots())
                .allMatch(slot -> slot.adminUrl().getHost().equals("127.0.0.1"));
    }

    @Test
    void whatIsWrittenReadsBackTheSame() throws IOException {
        for (Topology topology : List.of(
                load(THREE_HOSTS),
                load(THREE_HOSTS + "tls: false"),
                Topology.load("compact"),
                Topology.load("thousand").withAddressPerNode())) {
            assertThat(load(TopologyWriter.write(topology))).isEqualTo(topology);
        }
    }

    @Test
    void aGroupIsSpreadOverHostsAndZonesAndNoPortIsUsedTwice() throws IOException {
        Topology topology = load(THREE_HOSTS);
        List<Slot> slots = new Layout(FirstLayout.of(topology, "", 20_000), topology).slots();

        assertThat(slots.stream()
                        .filter(slot -> slot.tier() == Tier.STORE)
                        .collect(Collectors.groupingBy(Slot::group))
                        .values())
                .hasSize(4)
                .allSatisfy(group -> {
                    assertThat(group).extracting(Slot::host).doesNotHaveDuplicates();
                    assertThat(group).extracting(Slot::zone).doesNotHaveDuplicates();
                });
        assertThat(slots)
                .filteredOn(slot -> slot.host().name().equals("d"))
                .extracting(Slot::tier)
                .containsOnly(Tier.STORE);
        assertThat(slots).filteredOn(Slot::spare).extracting(Slot::name).containsExactly("gateway-2");
        assertThat(slots.stream()
                        .flatMap(slot -> slot.tier() == Tier.GATEWAY
                                ? Stream.of(
                                        slot.linkPort(),
                                        slot.adminUrl().getPort(),
                                        slot.url().getPort())
                                : Stream.of(slot.linkPort(), slot.adminUrl().getPort())))
                .doesNotHaveDuplicates()
                .hasSize(topology.tier(Tier.GATEWAY).slots() + 2 * slots.size())
                .allMatch(port -> port >= 20_000 && port < 20_000 + topology.portCount());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        store: 4                                   | 4: store: store nodes come in groups of 3
        store: {nodes: 3, replicas: 1}             | 4: store.replicas: expected 3 or 5
        store: {nodes: 3, retry_share: 0.2}        | 4: store.retry_share: may be at most 1/6
        store: {nodes: 3, nodes_per_core: 1}       | 4: store: needs exactly one of
        store: {nodes: 3, cpus: 3-1}               | 4: store.cpus: expected CPUs
        store: {nodes: 3, turn_pause: 1s}          | 4: store.turn_pause: may be at most
        store: 3~base_port: 65530                  | 5: base_port: leaves no room
        store: 3~hosts: {a: 192.0.2.1}             | 5: hosts: hosts with addresses of their own need a base_port
        store: 3~hosts: {a: 0.0.0.0}               | 5: hosts.a: peers dial this address
        store: 3~hosts: {a: 10.0.0.256}            | 5: hosts.a: expected an IP address or a DNS name
        store: 3~hosts: {a: 10.0.2}                | 5: hosts.a: expected an IP address of four numbers
        store: 3~hosts: {a: 192.0.2.1, b: 127.0.0.1} | 5: hosts: other machines cannot reach a loopback address
        store: 3~hosts: {a: 192.0.2.1, b: 192.0.2.2} | 5: hosts: two hosts take the store tier
        store: 3~hosts: {a: {address: x, tiers: [store]}} | 5: hosts: no host takes the gateway tier
        """)
    void mistakesAreNamed(String lines, String message) {
        assertThatThrownBy(() -> load("gateway: 1\npricing: 1\nledger: 1\n" + lines.replace('~', '\n')))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("t.yaml:" + message);
    }

    @Test
    void twoStoreHostsCannotBeOneMachine() throws IOException {
        String text =
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 20000, hosts: {a: 192.0.2.1, b: 192.0.2.2, c: %s}}";

        load(text.formatted("192.0.2.3")).requireStoreHostsApart();
        assertThatThrownBy(load(text.formatted("192.0.2.2"))::requireStoreHostsApart)
                .hasMessageContaining("[b, c] are all at 192.0.2.2");
    }

    private Topology load(String text) throws IOException {
        return Topology.load(write(text).toString());
    }

    private Path write(String text) throws IOException {
        return Files.writeString(dir.resolve("t.yaml"), text);
    }
}
