package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.system.FormatSample.Exchange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** If this fails, the change would strand existing data. It needs a new format version, not a new sample. */
class StoredFormatTest {
    @Test
    void dataFoldersInFormatOneGiveTheAnswersTheyGaveWhenWritten(@TempDir Path dir) throws IOException {
        Cluster control = Cluster.init(dir, Topology.load("tiny"));
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-1.zip"))) {
            for (Slot store : control.slots(Tier.STORE)) {
                FormatSample.copyFiles(zip.getPath(store.name()), control.dataDir(store));
            }
            try (TestCluster cluster = TestCluster.up(control)) {
                assertSameAnswers(cluster, zip);
            }
        }
    }

    static void assertSameAnswers(TestCluster cluster, FileSystem sample) throws IOException {
        Exchange[] exchanges = new ObjectMapper()
                .readValue(Files.readAllBytes(sample.getPath(FormatSample.EXCHANGES)), Exchange[].class);
        assertThat(exchanges).hasSizeGreaterThan(100);
        for (Exchange then : exchanges) {
            TestCluster.Answer now = cluster.write(then.subject(), then.request(), then.key(), then.body());
            assertThat(now.status()).as("%s", then).isEqualTo(then.status());
            assertThat(now.replayed()).as("%s", then).isEqualTo(!then.key().isEmpty());
            // Later versions may add fields.
            assertThat(now.body().properties()).containsAll(then.answer().properties());
        }
    }
}
