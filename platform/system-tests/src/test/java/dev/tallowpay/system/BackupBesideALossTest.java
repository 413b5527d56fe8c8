package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group has lost history, and the archive has none of its log. The other group's writes must still be backed up. */
class BackupBesideALossTest extends CommandTest {
    private static final int BEHIND = 0;

    @Test
    void aClusterThatWasRestoredWithAGroupBehindCanBeRestoredFromItsOwnArchive() throws IOException {
        Path first = Files.createDirectory(dir.resolve("first"));
        Path second = Files.createDirectory(dir.resolve("second"));
        try (TestCluster old =
                TestCluster.up(dir.resolve("old"), topology(first).toString())) {
            old.write(merchantOn(BEHIND), "PUT /v1/products/a", "k", "{\"price\": 1}");
            awaitCut(first, 0);
            old.control()
                    .stop(old.control().slots(Tier.STORE).stream()
                            .filter(store -> store.group() == BEHIND)
                            .toList());
            awaitCut(first, 1);
        }

        try (TestCluster restored = restore(first, "restored", second)) {
            restored.write(merchantOn(1 - BEHIND), "PUT /v1/products/a", "k", "{\"price\": 2}");
            awaitCut(second, 1);
        }

        try (TestCluster last = restore(second, "last", second)) {
            tallowpay("accept-loss", "--dir", last.control().dir(), BEHIND).ok();
            assertThat(IntStream.of(BEHIND, 1 - BEHIND))
                    .map(group -> last.read(merchantOn(group), "/v1/products/a")
                            .body()
                            .path("price")
                            .asInt())
                    .containsExactly(1, 2);
            awaitCut(second, 0);
        }
    }

    private TestCluster restore(Path from, String name, Path archive) throws IOException {
        Path folder = dir.resolve(name);
        tallowpay("init", "--dir", folder, "--topology", topology(archive)).ok();
        assertThat(tallowpay("restore", "--from", from, "--dir", folder).ok()).contains("accept-loss");
        assertThat(tallowpay("up", "--dir", folder).err())
                .contains("Store group %s has lost history".formatted(BEHIND));
        return new TestCluster(Cluster.open(folder));
    }

    private static void awaitCut(Path archive, int groupsBehind) {
        Instant now = Instant.now();
        Eventually.until("a cut with %s groups behind".formatted(groupsBehind), () -> {
            try (var cut = ArchiveCut.open(ArchiveLocation.of(archive), Optional.empty(), Optional.empty(), false)) {
                return cut.time().isAfter(now) && cut.behind().size() == groupsBehind;
            } catch (IOException | InputException noneYet) {
                return false;
            }
        });
    }

    private static String merchantOn(int group) {
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "merchant:m" + n)
                .filter(merchant -> new Placement(2).shardOf(merchant) == group)
                .findFirst()
                .orElseThrow();
    }

    private Path topology(Path archive) throws IOException {
        return Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: 6, base_port: %s, archive: '%s'}"
                        .formatted(freeBasePort(), archive));
    }
}
