package dev.tallowpay.system;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica stays dead for longer than its group waits. */
class VotedOutTest {
    @Test
    void theSurvivorsRestartWithoutItOnAnyDiskAndTakeItBack(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = new Stores(cluster);
            stores.topUp("early", 10);
            stores.stop(1);
            Folders.copy(stores.folder(1), dir.resolve("old"));
            stores.start(1);
            stores.awaitReady(1);

            kill(stores, 0);
            Eventually.until("a vote-out", () -> voters(stores, 1) == 2 && voters(stores, 2) == 2);
            stores.topUp("late", 100);

            kill(stores, 2);
            stores.start(2);
            stores.topUp("restarted", 10);
            stores.awaitReady(2);

            // This disk still takes the dead replica for a voter.
            kill(stores, 1);
            Stores.put(dir.resolve("old"), stores.folder(1));
            stores.start(1);
            stores.topUp("rolled-back", 10);

            stores.start(0);
            stores.awaitReady(0, 1);
            kill(stores, 2);
            stores.assertKept("early", 10);
            stores.assertKept("late", 100);
            stores.assertKept("restarted", 10);
            stores.assertKept("rolled-back", 10);
        }
    }

    private static void kill(Stores stores, int index) {
        stores.control().kill(List.of(stores.get(index)));
    }

    private static int voters(Stores stores, int index) {
        return stores.status(index).facts().path("voters").size();
    }
}
