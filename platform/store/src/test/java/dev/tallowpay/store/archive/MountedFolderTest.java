package dev.tallowpay.store.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountedFolderTest {
    private static final byte[] CONTENTS = {1};

    private final Path dir;
    private final Path mount;
    private final DataFolder replica;

    MountedFolderTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        mount = Files.createDirectory(dir.resolve("mount"));
        replica = new DataFolder(Files.createDirectory(dir.resolve("replica")), new Seat(1, 0, 0));
        start(mount).getToKnow();
    }

    @Test
    void aBareMountPointIsAnArchiveThatIsDownEvenAfterARestart() throws IOException {
        Path share = Files.move(mount, dir.resolve("share"));
        Files.createDirectory(mount);
        ObjectStore store = start(mount).store();

        assertThatThrownBy(() -> store.putOnce("a/b", CONTENTS)).hasMessageContaining("not mounted");
        assertThatThrownBy(() -> store.get("a/b", 0, 1)).hasMessageContaining("not mounted");
        assertThatThrownBy(() -> store.list("a", "", 1)).hasMessageContaining("not mounted");
        assertThat(mount).isEmptyDirectory();

        Files.delete(mount);
        Files.move(share, mount);
        assertThat(store.putOnce("a/b", CONTENTS)).isTrue();
    }

    @Test
    void anArchiveInANewPlaceMayBeEmpty() throws IOException {
        assertThat(start(Files.createDirectory(dir.resolve("new"))).store().putOnce("a/b", CONTENTS))
                .isTrue();
    }

    @Test
    void aNewFolderIsUsedOnlyOnceASecondHostHasSeenIt() throws IOException {
        Path share = Files.createDirectory(dir.resolve("share"));
        ObjectStore bare = openOn("a", Files.createDirectory(dir.resolve("bare")));
        ObjectStore first = openOn("b", share);

        assertThatThrownBy(() -> first.putOnce("a/b", CONTENTS)).hasMessageContaining("no other host");
        assertThatThrownBy(() -> openOn("b", share).putOnce("a/b", CONTENTS)).hasMessageContaining("no other host");
        assertThat(openOn("c", share).putOnce("a/c", CONTENTS)).isTrue();
        assertThat(first.putOnce("a/b", CONTENTS)).isTrue();
        assertThatThrownBy(() -> bare.putOnce("a/b", CONTENTS)).hasMessageContaining("no other host");
    }

    @Test
    void aNewReplicaIsASecondHostButNeverSigns() throws IOException {
        Path share = Files.createDirectory(dir.resolve("share"));
        MountedFolder b = (MountedFolder) openOn("b", share);
        MountedFolder c = (MountedFolder) openOn("c", share);
        b.leaveSigningToOthers();
        c.leaveSigningToOthers();

        assertThatThrownBy(b::getToKnow).hasMessageContaining("not mounted");
        assertThatThrownBy(c::getToKnow).hasMessageContaining("not mounted");
        assertThat(openOn("a", share).putOnce("a/b", CONTENTS)).isTrue();
        assertThat(b.putOnce("a/c", CONTENTS)).isTrue();
    }

    @Test
    void aNewReplicaLeavesABareMountPointAlone() throws IOException {
        Files.move(mount, dir.resolve("share"));
        Files.createDirectory(mount);
        Folders.delete(replica.dir());
        Files.createDirectory(replica.dir());
        start(mount).joinLate();
        ObjectStore store = start(mount).store();

        assertThatThrownBy(() -> store.putOnce("a/b", CONTENTS)).hasMessageContaining("not mounted");
        Files.delete(mount);
        Files.move(dir.resolve("share"), mount);
        assertThat(store.putOnce("a/b", CONTENTS)).isTrue();
    }

    @Test
    void aRestoredReplicaSignsOnlyBesideTheClusterThatItComesFrom() throws IOException {
        var restored = new DataFolder(Files.createDirectory(dir.resolve("restored")), new Seat(2, 0, 0));
        MountedFolder.inherit(ArchiveLocation.of(mount), 1, restored);
        Path share = Files.move(mount, dir.resolve("share"));
        Files.createDirectory(mount);
        ObjectStore store = MountedFolder.open(ArchiveLocation.of(mount), restored, () -> Viewpoint.ONLY_HOST);

        assertThatThrownBy(() -> store.list("a", "", 1)).hasMessageContaining("not mounted");
        assertThat(mount).isEmptyDirectory();

        Files.delete(mount);
        Files.move(share, mount);
        assertThat(store.putOnce("a/b", CONTENTS)).isTrue();
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void theOnlyHostTakesABareMountPointForItsNewArchive() throws IOException {
        Path bare = Files.createDirectory(dir.resolve("bare"));
        ObjectStore store = start(bare).store();
        store.putOnce("a/b", CONTENTS);

        Files.move(bare, dir.resolve("hidden by the share"));
        Files.createDirectory(bare);

        assertThatThrownBy(() -> store.get("a/b", 0, 1), "this known issue seems cured")
                .hasMessageContaining("not mounted");
    }

    private ObjectStore openOn(String host, Path archive) throws IOException {
        var folder = new DataFolder(Files.createTempDirectory(dir, host), new Seat(1, 0, 0));
        return MountedFolder.open(ArchiveLocation.of(archive), folder, () -> new Viewpoint(host, false, 0));
    }

    private SegmentArchive start(Path archive) {
        var settings = Optional.of(new ArchiveSettings(ArchiveLocation.of(archive), 0));
        return new SegmentArchive(replica, () -> settings, () -> Viewpoint.ONLY_HOST, new PrometheusRegistry());
    }
}
