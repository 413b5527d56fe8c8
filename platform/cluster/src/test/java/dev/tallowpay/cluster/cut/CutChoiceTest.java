package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut is chosen by names and views alone, so the other objects are empty. Times are in seconds. */
class CutChoiceTest {
    private final ObjectStore archive;

    CutChoiceTest(@TempDir Path dir) throws IOException {
        archive = ArchiveLocation.of(dir).open();
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void aTimeLongAfterTheArchivesEndIsRefusedWithTheTimeThatIsAccepted() throws IOException {
        ship(cluster(1), 100, 200);

        assertThatThrownBy(() -> upTo(231)).hasMessageContaining("give --to " + at(200));
        assertThat(upTo(230).cut().time()).isEqualTo(at(200));
        assertThat(upTo(200).cut().time()).isEqualTo(at(200));
        assertThat(latest().cut().time()).isEqualTo(at(200));
    }

    @Test
    void aRestoreToAnEarlierTimeDoesNotBecomeTheDefault() throws IOException {
        ship(cluster(1), 100, 200);
        ship(restored(2, 1, 199), 300, 400);

        assertThatThrownBy(this::latest)
                .hasMessageContaining("may lack payments")
                .hasMessageContaining("--cluster %s  from %s to %s", id(1), at(100), at(200).plusMillis(1))
                .hasMessageContaining("--cluster %s  from %s", id(2), at(300))
                .hasMessageContaining("restored from %s as of %s", id(1), at(199));
        assertThatThrownBy(() -> upTo(350)).hasMessageContaining("may lack payments");
        assertThat(upTo(150).cluster()).isEqualTo(id(1));
        for (int named : List.of(1, 2)) {
            assertThat(CutChoice.in(archive, Optional.of(id(named)), Optional.empty())
                            .cut()
                            .time())
                    .isEqualTo(at(200 * named));
        }
    }

    @Test
    void theLastOfAChainOfWholeRestoresIsTheDefault() throws IOException {
        ship(cluster(1), 100, 200);
        ship(restored(2, 1, 200), 300, 400);
        ship(restored(3, 2, 400), 500, 600);

        assertThat(latest().cluster()).isEqualTo(id(3));
        assertThat(upTo(350).cluster()).isEqualTo(id(2));
    }

    @Test
    void aSecondRestoreOfOneCutDoesNotHideTheFirst() throws IOException {
        ship(cluster(1), 100, 200);
        ship(restored(2, 1, 200), 300, 400);
        ship(restored(3, 1, 200), 500, 600);

        assertThatThrownBy(this::latest).hasMessageContaining("that the archive has of " + id(2));
    }

    /** One of its groups has shipped nothing, and the earlier cluster cannot stand in for it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRestoredClusterWithoutACutNeitherHidesTheEarlierOneNorIsPassedOver(int shipping) throws IOException {
        ship(cluster(1), 100, 200);
        ship(
                restored(2, 1, 200).addGroups(Group.newBuilder().setId(1).setStage(Group.Stage.SERVING)),
                shipping,
                300,
                400);
        archive.putOnce(id(2) + "/groups/" + shipping, new byte[0]);

        assertThatThrownBy(this::latest)
                .hasMessageContaining("the latest cluster, %s, has no cut", id(2))
                .hasMessageContaining("--cluster %s  from %s", id(1), at(100));
        assertThat(upTo(200).cluster()).isEqualTo(id(1));
        assertThat(CutChoice.in(archive, Optional.of(id(1)), Optional.empty())
                        .cut()
                        .time())
                .isEqualTo(at(200));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anOutageOfOneGroupThatHasEndedHoldsNoOtherBack(int down) throws IOException {
        ship(two(cluster(1)), down, 100, 200);
        ship(two(cluster(1)), down, 300, 400);
        ship(two(cluster(1)), 1 - down, 100, 400);

        assertThat(upTo(280).cut().time()).isEqualTo(at(280));
        assertThat(upTo(280).cut().behind()).isEqualTo(Map.of(down, at(200)));
        assertThat(upTo(205).cut().time()).isEqualTo(at(200));
        assertThat(upTo(300).cut().behind()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aGroupThatAwaitsItsAcceptLossComesFromTheClusterBefore(int down) throws IOException {
        ship(two(cluster(1)), down, 100, 200);
        ship(two(cluster(1)), 1 - down, 100, 300);
        ship(two(restored(2, 1, 300)), 1 - down, 400, 500);
        ship(two(restored(3, 2, 500)), 1 - down, 600, 900);
        for (int cluster : List.of(2, 3)) {
            archive.putOnce(id(cluster) + "/groups/" + (1 - down), new byte[0]);
        }

        assertThat(latest().cluster()).isEqualTo(id(3));
        assertThat(latest().cut().time()).isEqualTo(at(900));
        assertThat(latest().cut().behind()).isEqualTo(Map.of(down, at(200)));
        assertThat(upTo(450).cluster()).isEqualTo(id(2));

        ship(two(restored(3, 2, 500)), down, 800, 900);
        assertThat(latest().cut().behind()).isEmpty();
        assertThat(upTo(700).cut().time()).isEqualTo(at(700));
        assertThat(upTo(700).cut().behind()).isEqualTo(Map.of(down, at(200)));
    }

    private static ClusterState.Builder two(ClusterState.Builder one) {
        return one.addGroups(Group.newBuilder().setId(1).setStage(Group.Stage.SERVING));
    }

    @Test
    void aNewClusterDoesNotHideAnOldOne() throws IOException {
        ship(cluster(1), 100, 200);
        ship(cluster(2), 300, 400);

        assertThatThrownBy(this::latest).hasMessageContaining("that the archive has of " + id(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aGroupThatIsDownHoldsNoOtherBack(int down) throws IOException {
        ClusterState.Builder two =
                cluster(1).addGroups(Group.newBuilder().setId(1).setStage(Group.Stage.SERVING));
        ship(two, down, 100, 200);
        ship(two, 1 - down, 100, 900);

        assertThat(latest().cut().time()).isEqualTo(at(900));
        assertThat(upTo(900).cut().time()).isEqualTo(at(900));
        assertThat(upTo(900).cut().behind()).isEqualTo(Map.of(down, at(200)));
        assertThat(upTo(210).cut().behind()).isEmpty();
        assertThat(upTo(210).cut().time()).isEqualTo(at(200));
    }

    /** No view names the numbers between 1 and 5, as after groups that were given up. So only its listing shows group 5. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aGroupThatWasAddedAfterTheFirstGroupsLogEndsIsRestored(int added) throws IOException {
        ship(cluster(1).setNextGroup(1), 100, 200);
        ship(with(added, Group.Stage.SERVING), added, 300, 900);
        if (added > 1) {
            archive.putOnce(id(1) + "/groups/" + added, new byte[0]);
        }

        assertThat(latest().cut().time()).isEqualTo(at(900));
        assertThat(latest().cut().groups()).containsOnlyKeys(0, added);
        assertThat(latest().cut().behind()).isEqualTo(Map.of(0, at(200)));
        assertThat(upTo(200).cut().groups()).containsOnlyKeys(0);

        ship(restored(2, 1, 200), 1000, 1100);
        assertThatThrownBy(this::latest).hasMessageContaining("may lack payments");
    }

    @Test
    void aGroupThatWasRemovedAfterTheFirstGroupsLogEndsIsRestoredAsItClosed() throws IOException {
        ship(with(1, Group.Stage.SERVING), 100, 200);
        ship(with(1, Group.Stage.CLOSING), 1, 100, 900);
        ship(cluster(1).setNextGroup(2), 1, 901, 902);

        assertThat(latest().cut().time()).isEqualTo(at(900));
        assertThat(latest().cut().groups()).containsOnlyKeys(0, 1);
        assertThat(latest().cut().behind()).isEqualTo(Map.of(0, at(200)));
        assertThat(latest().cut().needsRemovedGroups()).isFalse();
    }

    @Test
    void aCutKnowsThatItNeedsTheLogOfAGroupWhichWasRemovedWhileAnotherWasBehind() throws IOException {
        ClusterState.Builder after = with(1, Group.Stage.SERVING).setNextGroup(3);
        ClusterState.Builder before =
                after.clone().addGroups(Group.newBuilder().setId(2).setStage(Group.Stage.SERVING));
        before.addSlotsBuilder().setLast(4095).setGroup(2);
        after.addSlotsBuilder().setLast(4095).setGroup(1).setEpoch(1);
        ship(before, 1, 100, 200);
        ship(after, 100, 900);

        assertThat(latest().cut().needsRemovedGroups()).isTrue();
    }

    @Test
    void aGapInTheLogOfAnEarlierClusterDoesNotStopTheRestoreOfALaterOne() throws IOException {
        ship(cluster(1), 100, 150);
        String folder = id(1) + "/0/log/0";
        String chunk = archive.list(folder, "", 1).getFirst();
        archive.putOnce(folder + "/" + chunk.replace("100000-150001-2-3", "160000-200001-8-9"), new byte[0]);
        ship(restored(2, 1, 200), 300, 400);

        assertThat(latest().cluster()).isEqualTo(id(2));
    }

    private CutChoice latest() throws IOException {
        return CutChoice.in(archive, Optional.empty(), Optional.empty());
    }

    private CutChoice upTo(int time) throws IOException {
        return CutChoice.in(archive, Optional.empty(), Optional.of(at(time)));
    }

    private static ClusterState.Builder cluster(long id) {
        return ClusterState.newBuilder()
                .setIdentity(Identity.newBuilder().setCluster(id))
                .addGroups(Group.newBuilder().setStage(Group.Stage.SERVING));
    }

    private static ClusterState.Builder with(int group, Group.Stage stage) {
        return cluster(1)
                .setNextGroup(group + 1)
                .addGroups(Group.newBuilder().setId(group).setStage(stage));
    }

    private static ClusterState.Builder restored(long id, long source, int cut) {
        return cluster(id).setOrigin(Origin.newBuilder().setCluster(source).setTimeMs(at(cut).toEpochMilli()));
    }

    private void ship(ClusterState.Builder state, int firstCut, int lastCut) throws IOException {
        ship(state, 0, firstCut, lastCut);
    }

    private void ship(ClusterState.Builder state, int group, int firstCut, int lastCut) throws IOException {
        String id = id(state.getIdentity().getCluster());
        byte[] view = state.build().toByteArray();
        byte[] empty = new byte[0];
        long fromMs = at(firstCut).toEpochMilli();
        long untilMs = at(lastCut).toEpochMilli() + 1;
        archive.putOnce("clusters/" + id, empty);
        archive.putOnce(id + "/" + group + "/hours/0", empty);
        archive.putOnce(id + "/" + group + "/views/" + Sha256.of(view), view);
        archive.putOnce("%s/%s/bases/%s-1-a-%s".formatted(id, group, fromMs, Sha256.of(empty)), empty);
        archive.putOnce(
                "%s/%s/log/0/%s-%s-2-3-a-%s-%s"
                        .formatted(id, group, fromMs, untilMs, Sha256.of(view), Sha256.of(empty)),
                empty);
    }

    private static String id(long cluster) {
        return HexFormat.of().toHexDigits(cluster);
    }

    private static Instant at(int seconds) {
        return Instant.ofEpochSecond(seconds);
    }
}
