package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.LocalS3;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.system.Shoppers.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupTest extends CommandTest {
    private static final String BALANCED = "The books balance.";

    @Test
    void aClusterThatIsBackedUpUnderLoadAndDestroyedComesBackWhole() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 2, store: 9, opening_credit: 1000000}");
        List<Order> promised;
        byte[] tokenKey;
        try (TestCluster cluster = TestCluster.up(d, topology.toString());
                Shoppers shoppers = new Shoppers(cluster)) {
            tokenKey = cluster.control().tokenKey();
            shoppers.awaitMore(300);
            tallowpay("backup", "--dir", d, "--out", b).ok();
            assertThat(tallowpay("books", "--dir", d).ok()).contains(BALANCED);

            flipABit(largestBlob(b));
            cluster.control().kill(List.of(cluster.leader(1)));
            promised = shoppers.acknowledged();
            Matcher sizes = Pattern.compile("([0-9,]+) bytes, of which ([0-9,]+) were fetched")
                    .matcher(tallowpay("backup", "--dir", d, "--out", b).ok());
            assertThat(sizes.find()).isTrue();
            assertThat(sizes.group(2)).as("only part is fetched again").isNotEqualTo(sizes.group(1));
            shoppers.awaitMore(50);
        }
        Folders.delete(d);
        assertThat(mode(b)).isEqualTo("rwx------");

        aDamagedBackupGivesNoCluster(b, d);
        assertThat(tallowpay("restore", "--from", b, "--dir", d).ok()).contains("Later writes are forgotten");
        try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
            assertThat(cluster.control().tokenKey()).isNotEqualTo(tokenKey);
            assertRestored(cluster, promised);
            assertRefused("restore into a new folder", "restore", "--from", b, "--dir", d);
            assertRefused("backup of another cluster", "backup", "--dir", d, "--out", b);
            assertRefused("neither empty nor a backup", "backup", "--dir", d, "--out", dir);
        }
    }

    /** A group that has restarted refuses to take part until the control group has confirmed its position. */
    @Test
    void aBackupWaitsForALeaderThatRefuses() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            control.kill(List.of(control.daemon("control-0")));
            Stores stores = new Stores(cluster);
            stores.stop(0, 1);
            stores.start(0);
            stores.start(1);

            Process backup =
                    Shell.tallowpayInBackground("backup", "--dir", control.dir(), "--out", dir.resolve("backup"));
            assertThat(backup.waitFor(Duration.ofSeconds(20)))
                    .as("it has ended")
                    .isFalse();
            new Startup(control).start(List.of(control.daemon("control-0")));

            assertThat(backup.inputReader().readAllAsString()).contains("holds every write");
            assertThat(backup.waitFor()).isZero();
        }
    }

    @Test
    void aClusterThatLosesEveryMachineComesBackFromItsArchive() throws Exception {
        Path d = dir.resolve("d");
        try (LocalS3 s3 = new LocalS3(Files.createDirectory(dir.resolve("s3")))) {
            ArchiveLocation archive = s3.location();
            Path topology = Files.writeString(
                    dir.resolve("t.yaml"), """
        {gateway: 1, pricing: 1, ledger: 1, store: 6, opening_credit: 1000000,
         archive: {url: '%s', endpoint: '%s', credentials_file: '%s', keep_local_mib: 0}}
        """.formatted(archive.url(), archive.endpoint(), archive.credentialsFile()));
            List<Order> promised;
            Instant chosen;
            try (TestCluster cluster = TestCluster.up(d, topology.toString())) {
                try (Shoppers shoppers = new Shoppers(cluster)) {
                    awaitCut(archive, Instant.now());
                    new Stores(cluster).seal();
                    cluster.control().kill(List.of(cluster.leader(1)));
                    shoppers.awaitMore(100);
                    Shell.run("sh", "-c", "kill -STOP " + s3.pid()).ok();
                    shoppers.awaitMore(300);
                    Shell.run("sh", "-c", "kill -CONT " + s3.pid()).ok();
                    promised = shoppers.acknowledged();
                    chosen = Instant.now();
                    shoppers.awaitMore(50);
                }
                awaitCut(archive, chosen);
                cluster.write("shopper:ann", "POST /v1/keys/later/close", "", "");
                awaitCut(archive, Instant.now());
            }
            Folders.delete(d);

            assertThat(tallowpay(
                                    "restore",
                                    "--from",
                                    archive.url(),
                                    "--endpoint=" + archive.endpoint(),
                                    "--credentials-file=" + archive.credentialsFile(),
                                    "--dir",
                                    d,
                                    "--to",
                                    chosen)
                            .ok())
                    .contains("as of " + chosen.truncatedTo(ChronoUnit.MILLIS));
            try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
                assertRestored(cluster, promised);
                assertThat(cluster.read("shopper:ann", "/v1/keys/later")
                                .body()
                                .path("state")
                                .asText())
                        .isEqualTo("open");
                String id = cluster.control().id();
                assertThat(awaitCut(archive, Optional.of(id), Instant.now())).isEqualTo(id);
                assertThatThrownBy(() -> ArchiveCut.open(archive, Optional.empty(), Optional.empty(), false))
                        .hasMessageContainingAll(
                                "may lack payments",
                                "--cluster " + id,
                                "as of " + chosen.truncatedTo(ChronoUnit.MILLIS));
            }
        }
    }

    @Test
    void oneHostBacksUpAllAndEachRestoresItsShare() throws IOException {
        Path b = dir.resolve("backup");
        initThreeHosts(2);
        upOnHosts("a", "b", "c");
        List<Order> promised;
        try (TestCluster cluster = TestCluster.up(Cluster.open(dir.resolve("a")));
                Shoppers shoppers = new Shoppers(cluster)) {
            shoppers.awaitMore(100);
            promised = shoppers.acknowledged();
            tallowpay("backup", "--dir", dir.resolve("c"), "--out", b).ok();
        }
        killAll();
        for (String host : List.of("a", "b", "c")) {
            Folders.delete(dir.resolve(host));
        }

        initThreeHosts(2);
        for (String host : List.of("a", "b", "c")) {
            tallowpay("restore", "--from", b, "--dir", dir.resolve(host), "--host", host)
                    .ok();
        }
        assertThat(dir.resolve("a/store-1")).doesNotExist();
        upOnHosts("a", "b", "c");
        try (TestCluster cluster = TestCluster.up(Cluster.open(dir.resolve("a")))) {
            assertRestored(cluster, promised);
        }
    }

    @Test
    void booksFindMoneyFromNowhere() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.write("operator:o", "POST /v1/top-ups", "k", "{\"shopper\": \"ann\", \"amount\": 50}");
            assertThat(tallowpay("books", "--dir", d).ok()).contains(BALANCED, "100,000,050", "-50");

            // A ledger that opens one account with 7 too much.
            cluster.control().down();
            ClusterState.Builder forged = cluster.control().view().toBuilder();
            forged.setVersion(forged.getVersion() + 1_000).getSpecBuilder().setOpeningCredit(100_000_007);
            cluster.control().learn(forged.build());
            new Startup(Cluster.open(d)).up();
            cluster.write("operator:o", "POST /v1/top-ups", "l", "{\"shopper\": \"bob\", \"amount\": 50}");

            Shell.Result books = tallowpay("books", "--dir", d);
            assertThat(books.out()).containsPattern("difference +7\n").contains("DO NOT balance");
            assertThat(books.exitCode()).isEqualTo(1);
        }
    }

    /** Returns the cluster that it is of. */
    private static String awaitCut(ArchiveLocation archive, Instant after) {
        return awaitCut(archive, Optional.empty(), after);
    }

    private static String awaitCut(ArchiveLocation archive, Optional<String> cluster, Instant after) {
        return Eventually.get("a cut in the archive", () -> {
            try (ArchiveCut cut = ArchiveCut.open(archive, cluster, Optional.empty(), false)) {
                return Optional.of(cut.cluster()).filter(_ -> cut.time().isAfter(after));
            } catch (IOException | InputException notYet) {
                return Optional.empty();
            }
        });
    }

    private void aDamagedBackupGivesNoCluster(Path b, Path d) throws IOException {
        Path damaged = dir.resolve("damaged");
        for (Path file : List.of(b.resolve("backup.json"), largestBlob(b))) {
            copy(b, damaged);
            flipABit(damaged.resolve(b.relativize(file)));
            Shell.Result restore = tallowpay("restore", "--from", damaged, "--dir", d);
            assertThat(restore.err()).contains("is damaged");
            assertThat(restore.exitCode()).isEqualTo(1);
        }
        assertRefused("has not finished", "up", "--dir", d);
    }

    private static void assertRestored(TestCluster cluster, List<Order> promised) {
        assertThat(promised.parallelStream()
                        .filter(order -> !order.settle(cluster).replayed()))
                .as("acknowledged before the backup began, and gone")
                .isEmpty();
        Path d = cluster.control().dir();
        Matcher spent = Pattern.compile(
                        "shopper balances +[0-9,]+ +([0-9,]+)(?s).*less opening credit +[0-9,]+ +-([0-9,]+)")
                .matcher(tallowpay("books", "--dir", d).ok());
        assertThat(spent.find()).isTrue();
        long charged = Long.parseLong(spent.group(2).replace(",", ""))
                - Long.parseLong(spent.group(1).replace(",", ""));
        assertThat(charged).isGreaterThanOrEqualTo(promised.size());

        IntStream.range(1_000_000, 1_000_060)
                .forEach(number ->
                        assertThat(new Order(number).settle(cluster).status()).isEqualTo(201));
        Eventually.until("every charge to reach its merchant", () -> Shoppers.merchantsHave(cluster) == charged + 60);
    }

    private static Path largestBlob(Path backup) throws IOException {
        try (Stream<Path> blobs = Files.list(backup.resolve("blobs"))) {
            return blobs.max(Comparator.comparingLong(blob -> blob.toFile().length()))
                    .orElseThrow();
        }
    }

    private static void flipABit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
