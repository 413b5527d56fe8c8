package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Posting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments on disk: through flushes and merges, crashes and damage. */
class ArchiveTest {
    /** A flush every few entries, and room for few of the accounts. */
    private static final MemoryBudget TIGHT = new MemoryBudget(64 << 10, 0, 1 << 16, 1 << 20);

    private static final int PAYERS = 10_000;
    private static final int PER_ENTRY = 100;
    private static final String PAYEE = "merchant:m1";

    @TempDir
    Path root;

    @Test
    void mergesKeepTheRunsFewAndEveryKeyAccountAndPosting() throws IOException {
        try (Replica replica = open("live")) {
            pay(replica, 400);
            replica.state().checkpoint(root.resolve("checkpoint"));
            pay(replica, 400);
            assertHoldsAll(replica);
            await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> {
                pay(replica, 5);
                return files("live", Run.SUFFIX).size() < 30;
            });

            replica.state().restore(root.resolve("checkpoint"), () -> false);
            assertThat(replica.state().appliedIndex()).isEqualTo(400);
            assertHoldsAll(replica);
        }
    }

    @Test
    void checkpointsNeverChangeAndLeaveFewFiles() throws IOException {
        Map<Path, Long> sizes = new HashMap<>();
        try (Replica replica = open("live")) {
            for (int i = 0; i < 20; i++) {
                pay(replica, 30);
                replica.state()
                        .checkpoint(
                                Files.createDirectory(root.resolve("copy" + i)).resolve("db"));
                files("copy" + i, JournalFiles.SUFFIX)
                        .forEach(file -> sizes.put(file, file.toFile().length()));
            }
        }

        assertThat(files("live", JournalFiles.SUFFIX)).hasSize(2);
        assertThat(sizes).allSatisfy((file, size) -> assertThat(file).hasSize(size));
        try (Replica copy = open("copy3")) {
            assertHoldsAll(copy);
        }
    }

    /** The archive's files are written first, so a crash can leave them ahead of the table, and torn. */
    @Test
    void whatAFlushWroteBeforeItTookEffectIsDropped() throws IOException {
        try (Replica replica = open("live")) {
            pay(replica, 20);
        }
        Path journal = files("live", JournalFiles.SUFFIX).getLast();
        Files.write(journal, new byte[5_000], StandardOpenOption.APPEND);
        Path unlisted = Files.write(journal.resolveSibling("keys-0" + Run.SUFFIX), new byte[100]);

        try (Replica replica = open("live")) {
            pay(replica, 20);
            assertHoldsAll(replica);
            StateFiles.verify(journal);
            replica.state().checkpoint(root.resolve("checkpoint"));
        }
        assertThat(unlisted).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {JournalFiles.SUFFIX, "keys-", "accounts-", "references-"})
    void aDamagedShortOrMissingFileIsAnErrorAndNeverAnAnswer(String kind) throws IOException {
        try (Replica replica = new Replica(root.resolve("live"), 0, 1)) {
            pay(replica, 20);
        }
        Path file = files("live", kind).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        StateFiles.verify(file);

        bytes[bytes.length / 3] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> StateFiles.verify(file)).matches(StateFiles::isDamage);
        try (Replica replica = open("live")) {
            assertThatThrownBy(() -> assertHoldsAll(replica)).matches(StateFiles::isDamage);
        }

        bytes[bytes.length / 3] ^= 1;
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
        assertThatThrownBy(() -> open("live")).matches(StateFiles::isDamage);
        Files.delete(file);
        assertThatThrownBy(() -> open("live")).matches(StateFiles::isDamage);
    }

    /** Without the files, only the cache can answer. */
    @Test
    void aStartFillsTheCacheOfAccounts() throws IOException {
        try (Replica replica = new Replica(root.resolve("live"), 0, 1)) {
            pay(replica, 150);
            replica.reopen();
            await().pollInSameThread().until(() -> replica.gauge("tallowpay_store_caches_warming") == 0);
            for (Path file : files("live", JournalFiles.SUFFIX)) {
                Files.write(file, new byte[0]);
            }
            assertThat(replica.balance(PAYEE))
                    .isEqualTo(LongStream.range(0, 15_000).sum());
            for (int n = 0; n < PAYERS; n++) {
                assertThat(replica.balance(payer(n))).isEqualTo(n < 5_000 ? -2L * n - PAYERS : -n);
            }
        }
    }

    @Test
    void paymentsMadeWhileACacheIsFilledAreNotUndone() throws IOException {
        try (Replica replica = open("live")) {
            pay(replica, 100);
            for (int start = 0; start < 5; start++) {
                replica.reopen();
                pay(replica, 70);
            }
            assertHoldsAll(replica);
        }
    }

    private static void pay(Replica replica, int entries) {
        for (int i = 0; i < entries; i++) {
            replica.applyEntry(IntStream.range(payments(replica), payments(replica) + PER_ENTRY)
                    .mapToObj(n -> transfer(payer(n), once("k" + n), PAYEE, n))
                    .toList());
            while (!replica.state().maintain()) {
                LockSupport.parkNanos(100_000);
            }
        }
    }

    private static void assertHoldsAll(Replica replica) {
        int payments = payments(replica);
        long[] balances = new long[PAYERS];
        for (int n = 0; n < payments; n++) {
            balances[n % PAYERS] -= n;
            assertThat(replica.decide(lookUpKey(payer(n), "k" + n)).getState()).isEqualTo(Decision.State.APPLIED);
            Counter credit = Counter.newBuilder()
                    .setRow("none")
                    .setInitialCredit("k" + n)
                    .setInitial(-1)
                    .build();
            assertThat(replica.find(PAYEE, count(credit)).getNumber()).isEqualTo(n);
        }
        assertThat(IntStream.range(0, PAYERS)
                        .mapToLong(n -> replica.balance(payer(n)))
                        .toArray())
                .isEqualTo(balances);
        LongStream.Builder changes = LongStream.builder();
        for (int after = 0; after < payments; after += 77) {
            replica.find(PAYEE, page(0, after, 77))
                    .getEntriesList()
                    .forEach(entry ->
                            changes.add(Records.parse(Posting.parser(), entry).getChange()));
        }
        assertThat(changes.build().toArray())
                .isEqualTo(LongStream.range(0, payments).toArray());
    }

    private static int payments(Replica replica) {
        return Math.toIntExact(replica.state().appliedIndex() * PER_ENTRY);
    }

    private static String payer(int payment) {
        return "shopper:s" + payment % PAYERS;
    }

    private List<Path> files(String state, String kind) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(state).resolve("db"))) {
            return files.filter(file -> file.getFileName().toString().contains(kind))
                    .sorted()
                    .toList();
        }
    }

    private Replica open(String name) throws IOException {
        return new Replica(root.resolve(name), 0, 1, TIGHT);
    }
}
