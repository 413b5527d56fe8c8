package dev.tallowpay.cluster.start;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupTest {
    @ParameterizedTest
    @CsvSource({"/mnt/old, 8, false", "/mnt/new, 7, true"})
    void onlyANewPlaceOfTheArchiveIsAppliedBeforeTheStoreServes(String url, int days, boolean early, @TempDir Path dir)
            throws IOException {
        Founded.from(init(dir, "/mnt/old", 7));

        assertThat(new Startup(init(dir, url, days), _ -> {}).hasMovedArchive()).isEqualTo(early);
    }

    private static Cluster init(Path dir, String url, int days) throws IOException {
        Path file = Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 1100, archive: {url: %s, keep_days: %s}}"
                        .formatted(url, days));
        return Setup.init(dir.resolve("prod"), Topology.load(file.toString()));
    }
}
