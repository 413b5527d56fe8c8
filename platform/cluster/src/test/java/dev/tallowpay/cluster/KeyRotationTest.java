package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.node.ReplacedKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The files of a rotation, in a cluster whose nodes are stopped. */
class KeyRotationTest {
    private static final String SECOND = "2".repeat(32);
    private static final String THIRD = "3".repeat(32);

    @TempDir
    Path dir;

    @Test
    void aChosenKeyWaitsUntilTheKeyBeforeLastIsRetired() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        String first = Files.readString(dir.resolve("token.key"));
        choose(SECOND);
        rotation.rotate();
        choose(THIRD);

        assertThatThrownBy(rotation::rotate).hasMessageContaining("--retire first");
        assertThat(accepted()).containsExactly(THIRD, SECOND, first);

        rotation.retire();
        rotation.rotate();
        assertThat(accepted()).containsExactly(THIRD, SECOND);
    }

    /** So it is after a restore, or after a rotation by release 0.4.0. */
    @Test
    void aRetirementIsNotedWhoeverBeganTheRotation() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        Files.writeString(dir.resolve("token.key.previous"), SECOND);

        rotation.retire();

        assertThat(new ReplacedKeys(dir.resolve("token.key")).read())
                .containsExactly(RotatingKey.fingerprint(SECOND.getBytes(UTF_8)));
    }

    /** So it is on a host that missed two rotations, and was given the key files before the second had ended. */
    @Test
    void aRetiredKeyDoesNotStayAsTheNextOne() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        choose(SECOND);
        Files.writeString(dir.resolve("token.key.previous"), SECOND);

        rotation.retire();

        assertThat(accepted()).doesNotContain(SECOND);
    }

    @Test
    void aKeyIsRetiredEvenIfThatCannotBeNoted() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        Files.writeString(dir.resolve("token.key.previous"), SECOND);
        Files.createDirectory(dir.resolve("replaced-token-keys.draft"));

        assertThatThrownBy(rotation::retire).hasMessageContaining("cannot note");

        assertThat(accepted()).doesNotContain(SECOND);
    }

    @Test
    void aKeyThatIsCopiedHereAgainPushesNoneOut() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        String first = Files.readString(dir.resolve("token.key"));
        for (int copy = 0; copy < 2; copy++) {
            choose(SECOND);
            rotation.rotate();
        }

        assertThat(accepted()).containsExactly(SECOND, first);
    }

    @Test
    void aRotationThatWasCutShortGoesOn() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        String first = Files.readString(Files.copy(dir.resolve("token.key"), dir.resolve("token.key.previous")));
        choose(SECOND);

        assertThatThrownBy(rotation::retire).hasMessageContaining("finish that rotation first");
        rotation.rotate();

        assertThat(accepted()).containsExactly(SECOND, first);
    }

    @Test
    void anotherHostsSpareIsNotWaitedFor() throws IOException {
        rotationOnHostA("""
                {gateway: {nodes: 1, spare: 1}, pricing: 1, ledger: 1, store: 3,
                 hosts: {a: 127.0.0.2, b: {address: 127.0.0.3, tiers: [gateway]}}}
                """).rotate();

        assertThat(dir.resolve("token.key")).hasContent(SECOND);
    }

    @Test
    void aSilentHostWithMostOfAGroupIsWaitedFor() throws IOException {
        Rotation rotation = rotationOnHostA("""
                {gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {
                  a: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, b: {address: 127.0.0.3, tiers: [store]}}}
                """);
        String first = Files.readString(dir.resolve("token.key"));

        assertThatThrownBy(rotation::rotate).hasMessageContaining("[store-0, store-1, store-2] have not confirmed");

        assertThat(dir.resolve("token.key")).hasContent(first);
    }

    @ParameterizedTest
    @EnumSource(Rotation.Key.class)
    void aHostThatAnUnfinishedChangeIsAddingIsWaitedFor(Rotation.Key key) throws IOException {
        String shape = "{gateway: %d, pricing: 1, ledger: 1, store: 3, hosts: {a: 127.0.0.2%s}}";
        Cluster a = Cluster.init(dir, topology(shape.formatted(1, ""))).onHost("a");
        Topology larger = topology(shape.formatted(2, ", d: {address: 127.0.0.3, tiers: [gateway]}"));
        try (FreePorts ports = new FreePorts(larger)) {
            new Folder(dir).keep(Planner.plan(a.map(), larger, ports.beside(a.map())));
        }
        a.reload();

        assertThatThrownBy(new Rotation(a, key)::rotate).hasMessageContaining("[gateway-1] have not confirmed");
    }

    @Test
    void replicasThatAnUnfinishedChangeIsAddingOrMovingAreWaitedFor() throws IOException {
        String shape = "{gateway: 1, pricing: 1, ledger: 1, store: %d, hosts: {a: 127.0.0.2%s}}";
        Cluster a = Cluster.init(dir, topology(shape.formatted(3, ""))).onHost("a");
        String others = Stream.of(3, 4, 5)
                .map(n -> ", h%1$s: {address: 127.0.0.%1$s, tiers: [store]}".formatted(n))
                .collect(Collectors.joining());
        Topology larger = topology(shape.formatted(6, others));
        try (FreePorts ports = new FreePorts(larger)) {
            new Folder(dir).keep(Planner.plan(a.map(), larger, ports.beside(a.map())));
        }
        a.reload();

        assertThatThrownBy(new Rotation(a, Rotation.Key.TOKEN)::rotate)
                .hasMessageContaining("[store-1, store-2, store-3, store-5] have not confirmed");
    }

    @Test
    void aKeyThatWasCopiedHereIsSyncedBeforeItReplacesTheOldOne() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        choose(SECOND);
        Path events = dir.resolve("syncs.jfr");
        try (Recording syncs = new Recording()) {
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            rotation.rotate();
            syncs.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .extracting(event -> event.getString("path"))
                .contains(dir.resolve("token.key.next").toString());
    }

    @Test
    void aNextKeyThatAPowerCutHasEmptiedStopsOnlyTheRotation() throws IOException {
        Rotation rotation = new Rotation(Cluster.init(dir, Topology.load("tiny")), Rotation.Key.TOKEN);
        String first = Files.readString(dir.resolve("token.key"));
        choose("");

        assertThat(accepted()).containsExactly(first);
        assertThatThrownBy(rotation::rotate).hasMessageContaining("token.key.next is empty");
        assertThat(dir.resolve("token.key")).hasContent(first);
    }

    private Rotation rotationOnHostA(String topology) throws IOException {
        Cluster a = Cluster.init(dir, topology(topology)).onHost("a");
        choose(SECOND);
        return new Rotation(a, Rotation.Key.TOKEN);
    }

    private Topology topology(String text) throws IOException {
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }

    private void choose(String key) throws IOException {
        Files.writeString(dir.resolve("token.key.next"), key);
    }

    private List<String> accepted() {
        return Secrets.accepted(dir.resolve("token.key")).stream()
                .map(key -> new String(key, UTF_8))
                .toList();
    }
}
