package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Root backs up a service user's cluster, as from cron. */
class BackupByRootTest {
    @Test
    void rootLeavesNothingInTheFolderThatItsOwnerCouldNotOpen(@TempDir Path dir) throws IOException {
        assumeTrue(new UnixSystem().getUid() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null, "needs root");
        Path folder = dir.resolve("d");
        try (TestCluster running = TestCluster.up(folder, "tiny")) {
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\":7}");
            Shell.run("chown", "65534", folder, folder.resolve("cluster.id")).ok();
            List<Path> before = entries(folder);

            Shell.tallowpay("backup", "--dir", folder, "--out", dir.resolve("nightly"))
                    .ok();

            assertThat(entries(folder)).containsExactlyInAnyOrderElementsOf(before);
        }
    }

    private static List<Path> entries(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        }
    }
}
