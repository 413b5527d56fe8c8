package dev.tallowpay.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot is taken of a replica's disk and of its cluster's folder, and the cluster then grows. */
class KeptViewTest {
    private static final ClusterState FIRST = view(10, 1);
    private static final ClusterState GROWN = view(50, 2);

    @TempDir
    Path dir;

    @BeforeEach
    void growAfterASnapshot() throws IOException {
        start("disk", "folder").write(FIRST);
        Folders.copy(dir.resolve("disk"), dir.resolve("old-disk"));
        Folders.copy(dir.resolve("folder"), dir.resolve("old-folder"));
        start("disk", "folder").write(GROWN);
    }

    @Test
    void aFolderThatWentBackHearsOfAnyLaterView() {
        start("disk", "folder").write(view(51, 2));

        assertThat(laterVersion("disk", "old-folder", FIRST)).contains(51L);
        assertThat(laterVersion("disk", "old-folder", GROWN)).contains(51L);
    }

    @Test
    void aDiskOfAHistoryThatWasGivenUpSaysNothingEvenIfNoSettingHasChangedSince() {
        start("old-disk", "old-folder").write(FIRST);

        assertThat(laterVersion("disk", "old-folder", FIRST)).isEmpty();
    }

    @Test
    void suchADiskJoinsTheFoldersHistoryWithoutItsView() throws IOException {
        start("old-disk", "old-folder").write(FIRST);
        Folders.copy(dir.resolve("old-folder"), dir.resolve("copy"));

        start("disk", "old-folder").write(view(11, 1));

        assertThat(laterVersion("disk", "copy", FIRST)).contains(11L);
    }

    @Test
    void anEmptyDiskSpeaksForTheOneThatItReplaces() {
        start("empty", "folder").write(GROWN);

        assertThat(laterVersion("empty", "old-folder", FIRST)).contains(GROWN.getVersion());
    }

    @Test
    void aViewWithMoreGroupsOutlastsAStartThatCouldNotTakeItUp() {
        start("disk", "old-folder").write(FIRST);

        assertThat(laterVersion("disk", "old-folder", FIRST)).contains(GROWN.getVersion());
    }

    private Optional<Long> laterVersion(String disk, String folder, ClusterState than) {
        return start(disk, folder).ifLaterThan(than).map(ClusterState::getVersion);
    }

    private KeptView start(String disk, String folder) {
        return new KeptView(dir.resolve(disk), new ViewFolder(dir.resolve(folder)), 1);
    }

    private static ClusterState view(long version, int groups) {
        return ClusterState.newBuilder()
                .setIdentity(Identity.newBuilder().setCluster(1).setIncarnation(1))
                .setVersion(version)
                .setSpecVersion(version)
                .setNextGroup(groups)
                .build();
    }
}
