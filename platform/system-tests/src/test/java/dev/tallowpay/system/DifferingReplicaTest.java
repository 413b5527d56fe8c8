package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DifferingReplicaTest {
    private static final String KEY = "closed-for-good";

    /** Every checksum holds, so only a comparison can tell. */
    @Test
    void aReplicaThatHasForgottenAKeyIsFoundRebuiltAndReportedUnderLoad(@TempDir Path dir) throws IOException {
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

    /** The open segment finds a key by its serial, and each of its files ends with a CRC-32C. */
    private static void forgetKey(Path folder) throws IOException {
        String serial = Names.serial(Names.text(KEY)).toString(StandardCharsets.ISO_8859_1);
        int changed = 0;
        try (DirectoryStream<Path> parts = Files.newDirectoryStream(folder, "*" + PartFiles.SUFFIX)) {
            for (Path part : parts) {
                byte[] bytes = Files.readAllBytes(part);
                int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(serial);
                if (at >= 0) {
                    bytes[at] ^= 1;
                    CRC32C checksum = new CRC32C();
                    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
                    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
                    Files.write(part, bytes);
                    changed++;
                }
            }
        }
        assertThat(changed).isOne();
    }
}
