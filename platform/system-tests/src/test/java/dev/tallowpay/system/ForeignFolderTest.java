package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store nodes are started on the wrong folders, or on none. They must say so, and lose nothing. */
class ForeignFolderTest {
    @TempDir
    Path dir;

    @Test
    void aFolderOfAnotherClusterOrSeatIsRefusedWhileTheOtherTwoServe() throws IOException {
        try (TestCluster busier = TestCluster.up(dir.resolve("other"), "tiny")) {
            new Stores(busier).topUp("theirs", 200);
            busier.control().down();
        }
        try (TestCluster cluster = TestCluster.up(dir.resolve("own"), "tiny")) {
            Stores stores = new Stores(cluster);
            long opening = cluster.balance("shopper:ada");
            stores.topUp("own", 20);
            stores.control().down();
            Folders.copy(stores.folder(0), dir.resolve("right"));

            Stores.put(dir.resolve("other/store-0"), stores.folder(0));
            assertThatThrownBy(new Startup(stores.control())::up)
                    .isInstanceOf(ClusterException.class)
                    .hasMessageContainingAll("takes writes", "store-0: refuses", "of another cluster");
            stores.assertKept("own", 20);
            stores.topUp("meanwhile", 5);
            assertThat(stores.folder(0).resolve("log/0000000000000001.log"))
                    .hasSameBinaryContentAs(dir.resolve("other/store-0/log/0000000000000001.log"));

            stores.stop(0);
            Stores.put(dir.resolve("right/log"), stores.folder(0).resolve("log"));
            stores.start(0);
            assertThat(stores.awaitProblem(0)).contains("state/db is of another cluster");

            stores.stop(0, 1);
            Stores.put(stores.folder(1), stores.folder(0));
            stores.start(0, 1);
            assertThat(stores.awaitProblem(0)).contains("of another replica");
            stores.assertKept("meanwhile", 5);
            stores.awaitReady(1);

            // The operator's way to say that such a copy is meant, here with the third folder empty.
            stores.stop(0, 1, 2);
            Folders.delete(stores.folder(0));
            Folders.delete(stores.folder(2));
            stores.start(0, 1, 2);
            assertThat(stores.awaitProblem(0)).contains("most data folders");
            stores.stop(0, 1, 2);
            Stores.put(stores.folder(1), stores.folder(0));
            Files.delete(stores.folder(0).resolve("log/identity"));
            new Startup(stores.control()).up();
            assertThat(cluster.balance("shopper:ada")).isEqualTo(opening + 25);
        }
    }

    /** The labels cannot tell these apart: cluster, shard and seat are the same. */
    @Test
    void aFolderFromAnotherLifeOfTheShardIsRefused() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("own"), "tiny")) {
            Stores stores = new Stores(cluster);
            stores.topUp("common", 10);
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Folders.copy(stores.folder(i), dir.resolve("copy-" + i));
            }
            Path controlData = stores.control()
                    .folder()
                    .list(dir.resolve("own"), "control-*")
                    .getFirst();
            stores.control().kill(stores.control().layout().members());
            Folders.copy(controlData, dir.resolve("copy-control"));
            new Startup(stores.control()).start(stores.control().layout().members());
            stores.start(0, 1, 2);
            stores.topUp("abandoned", 200);
            stores.stop(0, 1, 2);
            Folders.copy(stores.folder(2), dir.resolve("earlier-life"));
            for (int i = 0; i < 3; i++) {
                Stores.put(dir.resolve("copy-" + i), stores.folder(i));
                // Or the shard would know that it has gone back, and begin no second life.
                Files.deleteIfExists(dir.resolve("own/seats/store-" + i + ".watermark"));
            }
            stores.control().kill(stores.control().layout().members());
            Stores.put(dir.resolve("copy-control"), controlData);
            new Startup(stores.control()).start(stores.control().layout().members());
            stores.restartCallers();
            stores.start(0, 1, 2);
            stores.topUp("own", 10);
            stores.stop(0, 1, 2);

            Stores.put(dir.resolve("earlier-life"), stores.folder(2));
            assertThatThrownBy(new Startup(stores.control())::up)
                    .hasMessageContainingAll("store-2: refuses", "another history");
            stores.assertKept("own", 10);

            stores.stop(2);
            Folders.delete(stores.folder(2));
            new Startup(stores.control()).up();
            stores.assertKept("common", 10);

            stores.stop(2);
            Stores.put(dir.resolve("earlier-life"), stores.folder(2));
            Shell.tallowpay("replace", "--dir", dir.resolve("own"), "store-2").ok();
            assertThat(stores.control()
                            .folder()
                            .list(dir.resolve("own/store-2"), "refused-*")
                            .getFirst()
                            .resolve("log"))
                    .isNotEmptyDirectory();
        }
    }

    @Test
    void aShardWhoseFoldersAreEmptyDoesNotBeginAgain() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("own"), "small")) {
            Stores stores = new Stores(cluster);
            stores.topUp("own", 30);
            stores.control().down();
            for (int i = 0; i < 3; i++) {
                Files.move(stores.folder(i), dir.resolve("mount-" + i));
            }
            Stores.put(stores.folder(3), stores.folder(0));

            assertThatThrownBy(new Startup(stores.control())::up)
                    .hasMessageContainingAll("of another shard", "folders of shard 0", "begins empty once only");
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Folders.delete(stores.folder(i));
            }
            assertThatThrownBy(new Startup(stores.control())::up).hasMessageContaining("begins empty once only");

            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Stores.put(dir.resolve("mount-" + i), stores.folder(i));
            }
            new Startup(stores.control()).up();
            stores.assertKept("own", 30);
        }
    }

    @Test
    void anUpgradeLabelsTheFoldersThatAgreeAndRefusesTheThird() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("own"), "tiny");
                FileSystem old = FileSystems.newFileSystem(Path.of("src/test/resources/format-1.zip"));
                FileSystem foreign = FileSystems.newFileSystem(Path.of("src/test/resources/format-1-other.zip"))) {
            Stores stores = new Stores(cluster);
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Folders.delete(stores.folder(i));
                FormatSample.copyFiles((i == 0 ? foreign : old).getPath("store-" + i), stores.folder(i));
            }

            assertThatThrownBy(new Startup(stores.control())::up)
                    .hasMessageContainingAll("store-0: refuses", "another history");
            StoredFormatTest.assertSameAnswers(cluster, old);
            assertThat(stores.folder(0).resolve("log/identity")).doesNotExist();
            for (int i : List.of(1, 2)) {
                assertThat(stores.folder(i).resolve("log/identity")).content().contains("replica " + i);
            }

            stores.stop(0);
            Folders.delete(stores.folder(0));
            FormatSample.copyFiles(old.getPath("store-0"), stores.folder(0));
            new Startup(stores.control()).up();
        }
    }
}
