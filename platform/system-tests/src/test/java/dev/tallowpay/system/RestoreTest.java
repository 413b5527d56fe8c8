package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestoreTest extends CommandTest {
    private static final long SAMPLE_CREDIT = 100_000_000;
    private static final String CHECKOUT = """
            {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": 100}""";

    /** The sample has two groups and 40 checkouts. A leader was stopped during its cut, so one lineage is ahead of its data. */
    @Test
    void aBackupOfTheLastReleaseRestoresWholeAndOutlivesARestart() throws IOException {
        Path d = dir.resolve("d");
        tallowpay("restore", "--from", sample(), "--dir", d).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
            cluster.control().down();
            cluster.control().up();

            for (int i = 0; i < 40; i++) {
                TestCluster.Answer replay = cluster.write("shopper:s" + i, "POST /v1/checkouts", "k", CHECKOUT);
                assertThat(replay.status()).isEqualTo(201);
                assertThat(replay.replayed()).isTrue();
            }
            assertThat(cluster.balance("merchant:m1")).isEqualTo(4_000);
            assertThat(tallowpay("books", "--dir", d).ok()).contains("The books balance.");
        }
    }

    @Test
    void aHalfRestoredFolderIsGivenNoTopology() throws IOException {
        Path d = Files.createDirectory(dir.resolve("d"));
        Files.createFile(d.resolve("restoring"));

        assertRefused("has not finished", "up", "--dir", d, "--topology", "tiny");
        assertRefused("has not finished", "init", "--dir", d);

        tallowpay("restore", "--from", sample(), "--dir", d).ok();
        assertThat(Cluster.open(d).topology().shards()).isEqualTo(2);
    }

    @Test
    void aRestoreAcceptsTheTokenKeysThatTheClusterLastDid() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        Path generation = dir.resolve("generation");
        TokenKeyFiles latest;
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            tallowpay("rotate", "--dir", d, "token").ok();
            tallowpay("backup", "--dir", d, "--out", b).ok();
            Shell.run("cp", "-al", b, generation).ok();
            TokenKeyFiles both = TokenKeyFiles.of(cluster.control());
            assertThat(both.byName()).hasSize(2);
            assertThat(restoredKeys(b, "during")).isEqualTo(both);

            tallowpay("rotate", "--dir", d, "token", "--retire").ok();
            latest = TokenKeyFiles.of(cluster.control());
            assertThat(latest.byName()).hasSize(1);
        }
        Path away = Files.move(b, dir.resolve("away"));
        assertThat(restoredKeys(generation, "by-the-folder")).isEqualTo(latest);
        Folders.delete(d);
        assertThat(restoredKeys(away, "by-itself")).isEqualTo(latest);
        Files.move(away, b);
        assertThat(restoredKeys(generation, "by-the-backup")).isEqualTo(latest);
    }

    @Test
    void aRotationOnARestoredClusterIsTheOperatorsChoiceUntilTheOriginalTakesABackup() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            TokenKeyFiles original = TokenKeyFiles.of(cluster.control());
            asUser("ann", "backup", "--dir", d, "--out", b);
            asUser("ann", "restore", "--from", b, "--dir", dir.resolve("heir"));
            TokenKeyFiles latest = rotated("ann", "heir");
            Folders.delete(dir.resolve("heir"));

            assertThat(chosenKeys("bob", b, "d", "after-a-trial")).isEqualTo(original);
            assertThat(chosenKeys("bob", b, "heir", "again")).isEqualTo(latest);
            TokenKeyFiles later = rotated("bob", "again");
            assertThat(chosenKeys("eve", b, "again", "third")).isEqualTo(later);

            asUser("ann", "backup", "--dir", d, "--out", b);
            assertThat(restoredKeys("ann", b, "after-trials")).isEqualTo(original);
        }
    }

    @Test
    void aHostThatWasGivenTheOtherChoiceOfKeysDoesNotPassForOneThatMissedARotation() throws IOException {
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            asUser("ann", "backup", "--dir", cluster.control().dir(), "--out", b);
        }
        String original = restoredKeys("ann", b, "trial").inUse();
        rotated("ann", "trial");
        String chosen = chosenKeys("ann", b, "trial", "new").inUse();
        rotated("ann", "new");

        var replaced = Cluster.open(dir.resolve("new")).replacedTokenKeys();
        assertThat(replaced.read()).containsExactly(original, chosen);
        assertThat(replaced.undisputed()).containsExactly(chosen);
    }

    @Test
    void aRotationInACopyOfTheFolderNeverReplacesTheOriginalsKey() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            TokenKeyFiles original = TokenKeyFiles.of(cluster.control());
            asUser("ann", "backup", "--dir", d, "--out", b);
            cluster.control().down();
            copy(d, dir.resolve("clone"));
            TokenKeyFiles clones = rotated("ann", "clone");
            Folders.delete(dir.resolve("clone"));

            assertThat(chosenKeys("ann", b, "d", "original")).isEqualTo(original);
            assertThat(chosenKeys("ann", b, "clone", "moved")).isEqualTo(clones);

            cluster.control().up();
            asUser("ann", "backup", "--dir", d, "--out", b);
            assertThat(restoredKeys("ann", b, "later")).isEqualTo(original);
        }
    }

    /** The same folder, seen with another network card, is what a clone of the machine's disk has. */
    @Test
    void aRotationOnACloneOfTheMachineNeverReplacesTheOriginalsKey() throws IOException {
        Shell.require("unshare");
        assumeTrue(
                System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null
                        || onClone("true").exitCode() == 0,
                "needs a mount namespace");
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            asUser("ann", "backup", "--dir", cluster.control().dir(), "--out", b);
        }
        TokenKeyFiles original = TokenKeyFiles.of(Cluster.open(d));
        onClone("./tallowpay", "rotate", "--dir", d, "token").ok();
        onClone("./tallowpay", "rotate", "--dir", d, "token", "--retire").ok();
        Folders.delete(d);

        assertThat(chosenKeys("eve", b, "d", "new")).isEqualTo(original);
    }

    private static Shell.Result onClone(Object... command) {
        String anotherCard = """
                mount -t tmpfs none /sys/class/net
                mkdir -p /sys/class/net/eth0/device
                echo 00:00:5e:00:53:02 > /sys/class/net/eth0/address
                exec "$@"
                """;
        Stream<Object> prefix = Stream.of("unshare", "--map-root-user", "--mount", "sh", "-ec", anotherCard, "sh");
        return Shell.run(Stream.concat(prefix, Stream.of(command)).toArray());
    }

    /** Each host's folder is put at the one path in turn. */
    @Test
    void aHostWithTheSamePathDoesNotEraseWordOfARetirement() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            asUser("ann", "backup", "--dir", cluster.control().dir(), "--out", b);
        }
        asUser("ann", "rotate", "--dir", d, "token");
        copy(d, dir.resolve("other"));
        asUser("ann", "rotate", "--dir", d, "token", "--retire");
        TokenKeyFiles latest = TokenKeyFiles.of(Cluster.open(d));
        Files.move(d, dir.resolve("first"));
        Files.move(dir.resolve("other"), d);
        assertThat(runAs("bob", "rotate", "--dir", d, "token").err()).contains("--retire first");

        assertThat(restoredKeys("eve", b, "new")).isEqualTo(latest);
    }

    @Test
    void aRetirementReachesTheBackupsOfAllForebears() throws IOException {
        Path first = sample();
        asUser("ann", "restore", "--from", first, "--dir", dir.resolve("heir"));
        try (TestCluster heir = TestCluster.up(Cluster.open(dir.resolve("heir")))) {
            asUser("ann", "backup", "--dir", heir.control().dir(), "--out", dir.resolve("second"));
        }
        asUser("bob", "restore", "--from", dir.resolve("second"), "--dir", dir.resolve("grandchild"));
        TokenKeyFiles latest = rotated("bob", "grandchild");

        assertThat(chosenKeys("eve", first, "grandchild", "again")).isEqualTo(latest);
    }

    @Test
    void anOldCopyThatNamesNoFolderThatIsLeftRevivesNoKey() throws IOException {
        Path b = sample();
        Path old = dir.resolve("old");
        copy(b, old);
        TokenKeyFiles leaked = restoredKeys("ann", b, "d");
        TokenKeyFiles latest = rotated("ann", "d");
        Folders.delete(b);
        assertThat(chosenKeys("ann", old, "d", "by-the-folder")).isEqualTo(latest);

        Folders.delete(dir.resolve("d"));
        assertThat(chosenKeys("ann", old, "d", "by-itself").fingerprints())
                .hasSize(1)
                .doesNotContainAnyElementsOf(leaked.fingerprints());
    }

    @Test
    void aKeyThatWasWaitingAtTheBackupIsRestoredIfItIsTheOneInUse() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        Path old = dir.resolve("old");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            Files.writeString(d.resolve("token.key.next"), "n".repeat(32));
            asUser("ann", "backup", "--dir", cluster.control().dir(), "--out", b);
        }
        Files.move(b, old);
        TokenKeyFiles waiting = rotated("ann", "d");
        Path away = Files.move(d, dir.resolve("away"));
        assertThat(restoredKeys("ann", old, "new")).isEqualTo(waiting);

        // As on a host that missed the key's retirement, and was then given the newest key.
        Files.move(away, d);
        Files.move(d.resolve("token.key"), d.resolve("token.key.next"));
        Files.writeString(d.resolve("token.key"), "m".repeat(32));
        assertThat(runAs("ann", "rotate", "--dir", d, "token", "--retire").err())
                .contains("not in use yet");
        Folders.delete(d);
        assertThat(restoredKeys("ann", old, "later").fingerprints())
                .hasSize(1)
                .doesNotContainAnyElementsOf(waiting.fingerprints());
    }

    @Test
    void aNextKeyIsLeftOutOnlyIfOtherHostsHaveRetiredIt() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path c = dir.resolve("c");
        Path b = dir.resolve("backup");
        TokenKeyFiles inUse = TokenKeyFiles.of(Cluster.open(c));
        String next = "n".repeat(64);
        Files.writeString(c.resolve("token.key.next"), next);
        asUser("ann", "backup", "--dir", c, "--out", b);
        assertThat(restoredKeys("ann", b, "waiting").byName()).containsKey("token.key.next");

        Files.writeString(dir.resolve("a/token.key.previous"), next);
        asUser("bob", "rotate", "--dir", dir.resolve("a"), "token", "--retire");
        asUser("ann", "backup", "--dir", c, "--out", b);
        assertThat(restoredKeys("ann", b, "retired")).isEqualTo(inUse);

        assertThat(runAs("ann", "rotate", "--dir", c, "token", "--retire").err())
                .contains("not in use yet");
        assertThat(restoredKeys("ann", b, "after-more-news")).isEqualTo(inUse);
    }

    @Test
    void aRestoreThatIsRepeatedAfterARetirementDropsTheKeyOfItsFirstTry() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        Path old = dir.resolve("old");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            asUser("ann", "backup", "--dir", cluster.control().dir(), "--out", b);
        }
        copy(b, old);
        TokenKeyFiles leaked = restoredKeys("ann", old, "new");
        Files.createFile(dir.resolve("new/restoring"));
        rotated("ann", "d");
        Folders.delete(b);
        Folders.delete(d);

        assertThat(restoredKeys("ann", old, "new").fingerprints())
                .hasSize(1)
                .doesNotContainAnyElementsOf(leaked.fingerprints());
        assertThat(dir.resolve("new/replaced-token-keys"))
                .as("for a gateway whose host was restored without word of it")
                .content()
                .contains(leaked.fingerprints());
    }

    @Test
    void aBackupFromAHostThatMissedARotationRevivesNoKey() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        String retired = "r".repeat(64);
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            // Running nodes keep their key.
            Files.writeString(d.resolve("token.key"), retired);
            Shell.Result backup = tallowpay("backup", "--dir", cluster.control().dir(), "--out", b);

            assertThat(backup.err()).contains("lacks the token key that the gateways use");
            assertThat(backup.exitCode()).isEqualTo(1);
        }
        asUser("bob", "restore", "--from", b, "--dir", dir.resolve("new"));

        assertThat(dir.resolve("new/token.key")).content().isNotEqualTo(retired);
    }

    @Test
    void aFolderThatWentBackToAnOldCopyDoesNotOutrankTheBackup() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        TokenKeyFiles latest;
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().down();
            copy(d, dir.resolve("snapshot"));
            latest = rotated("ann", "d");
            cluster.control().up();
            asUser("ann", "backup", "--dir", d, "--out", b);
        }
        Folders.delete(d);
        Files.move(dir.resolve("snapshot"), d);

        assertThat(restoredKeys("bob", b, "new")).isEqualTo(latest);
    }

    @Test
    void aFolderThatWasRestoredForAHostWithoutReplicasBeginsNoShard() throws IOException {
        Path app = dir.resolve("app");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 6, opening_credit: %s, base_port: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(SAMPLE_CREDIT, freeBasePort()));
        tallowpay("init", "--dir", app, "--topology", topology).ok();

        String said = tallowpay("restore", "--from", sample(), "--dir", app, "--host", "app")
                .ok();

        copy(app, dir.resolve("db"));
        Cluster db = Cluster.open(dir.resolve("db")).onHost("db");
        db.start(db.localSlots());
        assertThatThrownBy(() -> db.awaitReady(Duration.ofSeconds(90))).hasMessageContaining("are empty");
        assertThat(said).contains("0 of the 6 store nodes");
    }

    @Test
    void aBackupNeedsNoRoomInTheClustersFolder() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            // Nothing can be made under a file, as on a full disk.
            Files.createFile(d.resolve("known-backups"));
            Files.createFile(d.resolve("token-key-notes"));

            Shell.Result backup = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(backup.ok()).contains("holds every write");
            assertThat(backup.err()).contains("will not update this one");
            assertThat(restoredKeys(b, "new")).isEqualTo(TokenKeyFiles.of(cluster.control()));
        }
    }

    /** With one group, nothing else knows of the rollback. */
    @Test
    void aBackupIsNotReplacedByOlderData() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().down();
            copy(d, dir.resolve("old"));
            cluster.control().up();
            for (int i = 0; i < 50; i++) {
                cluster.write("shopper:ann", "POST /v1/keys/k" + i + "/close", "", "");
            }
            tallowpay("backup", "--dir", d, "--out", b).ok();
            cluster.control().down();
            Folders.delete(d);
            Files.move(dir.resolve("old"), d);
            cluster.control().up();

            Shell.Result backup = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(backup.err()).contains("store group 0 has older data");
            assertThat(backup.exitCode()).isEqualTo(1);

            for (int i = 0; i < 100; i++) {
                cluster.write("shopper:bob", "POST /v1/keys/k" + i + "/close", "", "");
            }
            String[] blobs = b.resolve("blobs").toFile().list();
            Shell.Result later = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(later.err()).contains("store group 0 has gone another way");
            assertThat(later.exitCode()).isEqualTo(1);
            assertThat(b.resolve("blobs").toFile().list())
                    .as("what the failed backup fetched is freed")
                    .containsExactlyInAnyOrder(blobs);
        }
    }

    private TokenKeyFiles restoredKeys(Path backup, String name) throws IOException {
        tallowpay("restore", "--from", backup, "--dir", dir.resolve(name)).ok();
        return TokenKeyFiles.of(Cluster.open(dir.resolve(name)));
    }

    private TokenKeyFiles restoredKeys(String user, Path backup, String name) throws IOException {
        asUser(user, "restore", "--from", backup, "--dir", dir.resolve(name));
        return TokenKeyFiles.of(Cluster.open(dir.resolve(name)));
    }

    private TokenKeyFiles rotated(String user, String name) throws IOException {
        asUser(user, "rotate", "--dir", dir.resolve(name), "token");
        asUser(user, "rotate", "--dir", dir.resolve(name), "token", "--retire");
        return TokenKeyFiles.of(Cluster.open(dir.resolve(name)));
    }

    /** The restore must refuse at first. It is then given the option that it offers for the keys of that folder. */
    private TokenKeyFiles chosenKeys(String user, Path backup, String folder, String name) throws IOException {
        Shell.Result refused = runAs(user, "restore", "--from", backup, "--dir", dir.resolve(name));
        assertThat(refused.exitCode()).isEqualTo(2);
        assertThat(dir.resolve(name)).doesNotExist();
        Matcher offer = Pattern.compile("--token-keys (\\w+) +" + Pattern.quote(dir.resolve(folder) + ","))
                .matcher(refused.err());
        assertThat(offer.find()).as(refused.err()).isTrue();
        asUser(user, "restore", "--from", backup, "--dir", dir.resolve(name), "--token-keys", offer.group(1));
        return TokenKeyFiles.of(Cluster.open(dir.resolve(name)));
    }

    private void asUser(String user, Object... arguments) {
        runAs(user, arguments).ok();
    }

    /** Each user has a state folder of its own, as if on another machine. */
    private Shell.Result runAs(String user, Object... arguments) {
        Stream<Object> command = Stream.of("env", "XDG_STATE_HOME=" + dir.resolve("state-of-" + user), "./tallowpay");
        return Shell.run(Stream.concat(command, Stream.of(arguments)).toArray());
    }

    private Path sample() throws IOException {
        Path backup = dir.resolve("sample");
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/backup-0.4.0.zip"))) {
            FormatSample.copyFiles(zip.getPath("backup"), backup);
        }
        return backup;
    }
}
