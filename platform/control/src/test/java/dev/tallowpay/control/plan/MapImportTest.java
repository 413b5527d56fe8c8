package dev.tallowpay.control.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public final class MapImportTest {
    /** As {@code init} of 5835c905 writes it, but for the addresses, and for a replica that has been replaced. */
    public static final String MAP = """
            tallowpay-map 1
            version 7
            slots 2\s
            host a a.example gateway,pricing,ledger,store
            host b b.example gateway,pricing,ledger,store
            host c c.example gateway,pricing,ledger,store
            node gateway 0 listed a a.example 22002 22003 22000 0 -
            node gateway 1 listed b b.example 22004 22005 22001 0 spare
            node pricing 0 listed a a.example 22006 22007 0 0 -
            node ledger 0 listed a a.example 22008 22009 0 0 -
            node store 0 listed a a.example 22010 22011 0 0 -
            node store 1 listed b b.example 22012 22013 0 0 -
            node store 2 listed c c.example 22014 22015 0 0 -
            node store 3 listed a a.example 22016 22017 0 0 -
            node store 4 listed b b.example 22018 22019 0 7 -
            node store 5 listed c c.example 22020 22021 0 0 -
            """;

    private static final ByteString PREVIOUS = ByteString.copyFromUtf8("p".repeat(32));
    private static final ByteString CURRENT = ByteString.copyFromUtf8("c".repeat(32));

    public static MapImport files(String map, ByteString linkKey) {
        Spec.Builder spec = Topologies.spec("a b c", 2, 3).setBasePort(22_000);
        Topologies.size(spec, Tier.GATEWAY).setSpare(1);
        return new MapImport(
                map,
                spec.build(),
                0x8f6530618af36068L,
                ByteString.copyFromUtf8("salt"),
                List.of(PREVIOUS, CURRENT),
                List.of(linkKey));
    }

    private static ClusterState charter(String map) {
        return files(map, CURRENT).charter();
    }

    @Test
    void keepsWhatDataFoldersAndCallersKnow() {
        ClusterState charter = charter(MAP);
        Cluster cluster = new Cluster(charter);
        assertThat(charter.getIdentity().getCluster()).isEqualTo(0x8f6530618af36068L);
        assertThat(cluster.holders(1))
                .extracting(node -> node.getSeat().getReplica())
                .containsExactly(0, 22, 2);
        assertThat(cluster.holders(1)).extracting(Node::getFolder).containsExactly("store-3", "store-4", "store-5");
        assertThat(cluster.nodes(Tier.GATEWAY)).extracting(Node::getHttpPort).containsExactly(22_000, 22_001);
        assertThat(cluster.nodes(Tier.CONTROL)).extracting(Node::getLinkPort).containsExactly(22_022, 22_024, 22_026);
        assertThat(cluster.nodes(Tier.STORE)).noneMatch(cluster::mayBegin);
        assertThat(Keys.accepted(charter.getTokenKeys()))
                .extracting(Key::getSecret)
                .containsExactly(PREVIOUS, CURRENT);
        assertThat(Keys.current(charter.getTokenKeys()).getSecret()).isEqualTo(CURRENT);
    }

    @Test
    void readsTheSlotsThatAGrowthMoved() {
        byte[] runs = ByteBuffer.allocate(8)
                .putShort((short) 999)
                .putShort((short) 0)
                .putShort((short) 4095)
                .putShort((short) 1)
                .array();
        ClusterState charter =
                charter(MAP.replace("slots 2 ", "slots 1 " + Base64.getEncoder().encodeToString(runs)));
        assertThat(charter.getSlotsList()).containsExactly(SlotTable.range(999, 0, 0), SlotTable.range(4095, 1, 1));
    }

    @Test
    void onlyHostsWithTheSameFilesFormOneGroup() {
        assertThat(charter(MAP)).isEqualTo(charter(MAP));
        assertThat(charter(MAP.replace(" 7 -", " 0 -")).getIdentity())
                .isNotEqualTo(charter(MAP).getIdentity());
        assertThat(files(MAP, PREVIOUS).charter().getIdentity())
                .isNotEqualTo(charter(MAP).getIdentity());
    }

    @ParameterizedTest
    @CsvSource({
        "tallowpay-map 1, tallowpay-map 2, does not begin",
        "store 5 listed, store 5 incoming, finish that 'apply'",
        "listed c c.example, listed c other.example, no such host",
        "node ledger, other ledger, differ in the ledger tier",
        "22010 22011 0 0 -, 22010, malformed",
        "slots 2, slots 3, malformed",
        "'slots 2 ', slots 2 AAAA, malformed",
        "slots, other, malformed"
    })
    void refusesAMapThatItCannotTakeWhole(String part, String other, String reason) {
        assertThatThrownBy(() -> charter(MAP.replace(part, other)))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining(reason);
    }
}
