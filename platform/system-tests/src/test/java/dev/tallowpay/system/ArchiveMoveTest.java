package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ArchiveMoveTest extends CommandTest {
    @Test
    void aCopyFromBeforeTheMoveIsSentToTheNewPlace() throws IOException {
        Path folder = dir.resolve("d");
        Path old = Files.createDirectory(dir.resolve("old"));
        Path moved = dir.resolve("moved");
        int basePort = freeBasePort();
        try (TestCluster cluster =
                TestCluster.up(folder, topology(old, basePort).toString())) {
            cluster.write("merchant:m", "PUT /v1/products/tea", "price", "{\"price\": 1}");
            Eventually.until("a cut", () -> hasCutAfter(old, Instant.EPOCH));
            tallowpay("down", "--dir", folder).ok();
            copy(folder, dir.resolve("snapshot"));
            copy(old, moved);
            new Startup(cluster.control()).up();

            Path edited = topology(moved, basePort);
            tallowpay("apply", "--dir", folder, "--topology", edited).ok();
            Instant applied = Instant.now();
            Eventually.until("a cut in the new place", () -> hasCutAfter(moved, applied));
            assertThat(buy(cluster).replayed()).isFalse();
            Instant paid = Instant.now();
            tallowpay("down", "--dir", folder).ok();

            assertThat(hasCutAfter(moved, paid))
                    .as("'down' has waited for the last upload")
                    .isTrue();
            assertRefused("moved its archive to " + moved, "restore", "--from", old, "--dir", dir.resolve("new"));

            Folders.delete(folder);
            Files.move(dir.resolve("snapshot"), folder);
            assertThat(tallowpay("up", "--dir", folder).err()).contains("Store group 0 has lost history");
            assertThat(tallowpay("accept-loss", "--dir", folder, 0).err()).contains("to " + moved);
            tallowpay("down", "--dir", folder).ok();
            assertThat(tallowpay("up", "--dir", folder, "--topology", edited).err())
                    .contains("lost history");
            assertThat(tallowpay("accept-loss", "--dir", folder, 0).ok()).contains("none is given up");
            assertThat(buy(cluster).replayed()).isTrue();
        }
    }

    private static TestCluster.Answer buy(TestCluster cluster) {
        TestCluster.Answer answer = cluster.write("shopper:ann", "POST /v1/checkouts", "paid", """
                {"merchant": "m", "expected_total": 1, "items": [{"sku": "tea", "quantity": 1}]}""");
        assertThat(answer.status()).as("%s", answer).isEqualTo(201);
        return answer;
    }

    private static boolean hasCutAfter(Path archive, Instant time) {
        try (ArchiveCut cut = ArchiveCut.open(ArchiveLocation.of(archive), Optional.empty(), Optional.empty(), false)) {
            return !cut.time().isBefore(time);
        } catch (IOException | InputException noneYet) {
            return false;
        }
    }

    private Path topology(Path archive, int basePort) throws IOException {
        return Files.writeString(
                dir.resolve(archive.getFileName() + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 100, base_port: %s, archive: '%s'}"
                        .formatted(basePort, archive));
    }
}
