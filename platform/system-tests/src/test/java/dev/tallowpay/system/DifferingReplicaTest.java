package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.AdminClient;
import dev.tallowpay.store.state.StateFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

class DifferingReplicaTest {
    private static final String KEY = "closed-for-good";
    private static final int LEVELS = 64;

    /** Every checksum holds, so only a comparison can tell. */
    @Test
    void aReplicaThatHasForgottenAKeyIsFoundRebuiltAndReportedUnderLoad(@TempDir Path dir) throws RocksDBException {
        try (TestCluster cluster = TestCluster.up(dir, "tiny")) {
            Stores stores = new Stores(cluster);
            cluster.write("shopper:ada", "POST /v1/keys/" + KEY + "/close", "", "");
            Shoppers shoppers = new Shoppers(cluster);
            try (shoppers) {
                shoppers.awaitMore(50);
                stores.assertAgree();
                int odd = cluster.leader(0).index();
                stores.stop(odd);
                forgetKey(StateFiles.live(stores.folder(odd).resolve("state")));
                stores.start(odd);
                stores.awaitReady(odd);

                stores.compare();

                Eventually.until(
                        "the old state to be kept",
                        stores.folder(odd).resolve("outvoted/first").toFile()::exists);
                stores.awaitReady(odd);
                stores.assertAgree();
                assertThat(AdminClient.get(stores.get(odd), "/metrics").orElseThrow())
                        .contains("tallowpay_store_outvoted 1");
                for (int index = 0; index < 3; index++) {
                    assertThat(stores.status(index).facts().has("outvoted")).isEqualTo(index == odd);
                }
            }
            Eventually.until(
                    "every credit",
                    () -> Shoppers.merchantsHave(cluster)
                            == shoppers.acknowledged().size());
            assertThat(cluster.read("shopper:ada", "/v1/keys/" + KEY)
                            .body()
                            .required("state")
                            .asText())
                    .isEqualTo("not_applied");
        }
    }

    private static void forgetKey(Path folder) throws RocksDBException {
        RocksDB.loadLibrary();
        try (Options options = new Options();
                FlushOptions flush = new FlushOptions()) {
            options.setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setNumLevels(LEVELS)
                    .setDisableAutoCompactions(true);
            try (RocksDB db = RocksDB.open(options, folder.toString());
                    RocksIterator rows = db.newIterator()) {
                for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                    if (new String(rows.key(), StandardCharsets.ISO_8859_1).endsWith(KEY)) {
                        db.delete(rows.key());
                    }
                }
                db.flush(flush);
            }
        }
    }
}
