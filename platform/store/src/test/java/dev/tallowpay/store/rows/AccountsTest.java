package dev.tallowpay.store.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import dev.tallowpay.store.table.WriteBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

/** Accounts in cells, held against a map. */
class AccountsTest {
    /** The cache has 3,072 cells. */
    private static final MemoryBudget TIGHT = new MemoryBudget(1 << 20, 0, 1 << 16, 1 << 20);

    private static final MemoryBudget ROOMY = new MemoryBudget(1 << 20, 4 << 20, 1 << 16, 1 << 20);

    private static final int CELLS = 3_072;
    private static final long OPENING_CREDIT = 1_000;

    /** Few, so that their buckets are long. */
    private static final int SLOTS = 5;

    @Property(tries = 12, seed = "7", shrinking = ShrinkingMode.OFF)
    void agreeWithAMapThroughFlushesEvictionsAndCrashes(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<byte[]> owners = Stream.generate(() -> anyOwner(random))
                .limit(random.nextInt(200, 3 * CELLS))
                .toList();
        // With the longest gap, flushes come too late, and accounts are refused cells.
        int flushGap = List.of(50, 2_000, 20_000).get(random.nextInt(3));
        try (Store store = new Store()) {
            for (int step = 0; step < 60_000; step++) {
                byte[] owner = owners.get(random.nextInt(random.nextBoolean() ? 20 : owners.size()));
                int choice = random.nextInt(1_000);
                if (choice < 800) {
                    store.post(owner, anyChange(random), random.nextInt(4) == 0 ? random.nextInt(100) : 0);
                } else if (choice < 940) {
                    store.check(owner);
                } else if (choice < 960) {
                    store.put(owner, new Balance(random.nextInt(), 0, random.nextInt(9), random.nextInt(9)));
                } else if (choice < 998) {
                    store.ship(owner, random.nextBoolean() ? null : new Balance(random.nextInt(), 0, 0, 3));
                } else {
                    store.checkScanFrom(owner);
                }
                if (random.nextInt(flushGap) == 0) {
                    store.asRows = random.nextInt(8) == 0;
                    store.takeFlushFurther();
                }
                if (random.nextInt(15_000) == 0) {
                    store.crash();
                }
                if (random.nextInt(500) == 0) {
                    store.warmup.poll();
                }
            }
            owners.forEach(store::check);
            store.flush();
            store.crash();
            owners.forEach(store::check);
        }
    }

    /** Owners are few, and none has a carry, so most flushes write pages. A start may have fewer cells than they need. */
    @Property(tries = 8, seed = "7", shrinking = ShrinkingMode.OFF)
    void agreeWithAMapThroughPagesAndCrashes(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<byte[]> owners =
                Stream.generate(() -> anyOwner(random)).limit(8_000).toList();
        int crashesWithPages = 0;
        try (Store store = new Store()) {
            for (int round = 0; round < 12; round++) {
                store.budget = ROOMY;
                store.crash();
                for (int turn = random.nextInt(3, 20); turn > 0; turn--) {
                    for (int i = random.nextInt(200, 3_000); i > 0; i--) {
                        byte[] owner = owners.get(random.nextInt(random.nextBoolean() ? 20 : owners.size()));
                        store.post(owner, random.nextInt(-50, 100), random.nextInt(2));
                    }
                    if (random.nextInt(15) == 0) {
                        store.ship(owners.get(random.nextInt(20)), null);
                    }
                    store.checkScanFrom(owners.get(turn));
                    store.asRows = random.nextInt(8) == 0;
                    store.takeFlushFurther();
                }
                store.budget = random.nextBoolean() ? TIGHT : ROOMY;
                store.crash();
                crashesWithPages += store.rows.hasPages() ? 1 : 0;
                owners.forEach(store::check);
                store.checkScanFrom(owners.get(round));
                if (random.nextBoolean()) {
                    store.asRows = true;
                    store.flush();
                }
            }
        }
        assertThat(crashesWithPages).isPositive();
    }

    @Example
    void noPageIsWrittenBeforeItsFormat() throws IOException {
        try (Store store = new Store()) {
            store.asRows = false;
            for (int format : List.of(KnownCommands.PAGES_FORMAT - 1, KnownCommands.PAGES_FORMAT)) {
                store.record.setFormat(format);
                uuidShoppers(100).forEach(owner -> store.post(owner, 1, 0));
                store.flush();
                assertThat(store.rows.hasPages()).isEqualTo(format == KnownCommands.PAGES_FORMAT);
            }
        }
    }

    @Example
    void aFlushWritesEachAccountOnceAndPostingsFillNoBuffer() throws IOException {
        try (Store store = new Store()) {
            List<byte[]> owners = uuidShoppers(CELLS / 3);
            for (int round = 0; round < 50; round++) {
                owners.forEach(owner -> store.post(owner, -1, 0));
            }
            assertThat(store.table.bufferedBytes()).as("only their hashes").isLessThan(5 * owners.size());
            assertThat(store.rows.fullness()).as("each has one cell").isEqualTo(1);
            store.flush();
            assertThat(store.rows.fullness()).isZero();
            assertThat(owners).noneMatch(store.rows::mayBeOnDisk);
        }
    }

    /** A cell that a flush has left behind must be used again, or in time the cache would hold nothing. */
    @Example
    void changesDuringFlushesLoseNoRoom() throws IOException {
        try (Store store = new Store()) {
            List<byte[]> busy = IntStream.range(0, 200)
                    .mapToObj(i -> StorageKeys.owner("merchant:" + "m".repeat(i) + i))
                    .toList();
            for (int round = 0; round < 60; round++) {
                busy.forEach(owner -> store.post(owner, 1, 0));
                store.takeFlushFurther();
            }
            store.flush();
            List<byte[]> others = uuidShoppers(CELLS);
            others.forEach(owner -> store.post(owner, 1, 0));

            assertThat(others).noneMatch(store.rows::mayBeOnDisk);
        }
    }

    @Example
    void ownersWhoseHashesAllCollideStayApart() throws IOException {
        try (Store store = new Store()) {
            List<byte[]> owners = colliding(1 << 10);
            assertThat(owners.stream().map(StorageKeys::hash).distinct()).hasSize(1);
            for (int round = 0; round < 4; round++) {
                for (int i = 0; i < owners.size(); i++) {
                    store.post(owners.get(i), i, 0);
                }
                store.ship(owners.get(round), null);
                store.takeFlushFurther();
            }
            owners.forEach(store::check);
        }
    }

    @Example
    void aLoadedRowNeverUndoesAChangeThatHasNoCell() throws IOException {
        try (Store store = new Store()) {
            AccountCells cache = store.rows.accountCells();
            byte[] owner = StorageKeys.owner("operator:rich");
            long hash = StorageKeys.hash(owner);
            cache.keep(owner, hash, rowOf(new Balance(1, 1, 0, 2)));

            cache.offer(List.of(owner), List.of(rowOf(new Balance(1, 0, 0, 1))));

            assertThat(cache.index().find(owner, hash)).isEqualTo(Cells.NONE);
        }
    }

    @Example
    void theHintsTellColdAccountsFromWarmAndNewOnes() throws IOException {
        try (Store store = new Store()) {
            List<byte[]> owners = uuidShoppers(2 * CELLS + 100);
            for (byte[] owner : owners.subList(0, 2 * CELLS)) {
                store.post(owner, 1, 0);
                if (store.rows.fullness() >= 1) {
                    store.flush();
                }
            }
            long[] hashes = owners.stream().mapToLong(StorageKeys::hash).toArray();
            boolean[] cold = new boolean[hashes.length];
            store.accounts.mayBeOnDisk(hashes, hashes.length, cold);

            assertThat(IntStream.range(0, hashes.length))
                    .allMatch(i -> cold[i] == store.accounts.mayBeOnDisk(hashes[i]))
                    .allMatch(i -> cold[i] == (i < CELLS));
        }
    }

    @Example
    void aPostingToAnAccountInMemoryAllocatesNothing() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[][] owners = {StorageKeys.owner("shopper:ann"), StorageKeys.owner("merchant:" + "m".repeat(200))};
        long[] hashes = Stream.of(owners).mapToLong(StorageKeys::hash).toArray();
        try (Store store = new Store()) {
            Stream.of(owners).forEach(owner -> store.post(owner, 1, 0));
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 1_000_000; i++) {
                store.accounts.prefetch(hashes, hashes.length);
                store.accounts.seek(owners[i % 2], hashes[i % 2], 0);
                store.accounts.post(1, 0);
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1_000_000);
        }
    }

    /** Of any length, in one of a few slots. */
    private static byte[] anyOwner(Random random) {
        String role =
                List.of("shopper:", "shopper:", "merchant:", "shopper", "").get(random.nextInt(5));
        int length = random.nextInt(1, random.nextInt(4) == 0 ? 256 - role.length() : 44);
        // Names that differ in a single byte, anywhere.
        char[] id = "n".repeat(length).toCharArray();
        id[random.nextInt(length)] = (char) random.nextInt('0', 'z');
        byte[] owner = StorageKeys.owner(role + new String(id));
        owner[0] = 0;
        owner[1] = (byte) random.nextInt(SLOTS);
        return owner;
    }

    /** Now and then so large that it makes or ends a carry. */
    private static long anyChange(Random random) {
        return random.nextInt(300) == 0 ? (random.nextBoolean() ? 1L : -1L) << 62 : random.nextInt(-50, 100);
    }

    private static List<byte[]> uuidShoppers(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> StorageKeys.owner(
                        "shopper:" + UUID.nameUUIDFromBytes(("" + i).getBytes(StandardCharsets.UTF_8))))
                .toList();
    }

    /** Adding a multiple of a CRC's polynomial to a message leaves the CRC as it is. */
    private static List<byte[]> colliding(int count) {
        long polynomial = 0x105EC76F1L;
        return IntStream.range(0, count)
                .mapToObj(number -> {
                    long multiple = 0;
                    for (int bit = 0; number >> bit != 0; bit++) {
                        multiple ^= (((number >> bit) & 1) * polynomial) << bit;
                    }
                    byte[] owner = StorageKeys.owner("shopper:12345678");
                    for (int i = 0; i < Long.BYTES; i++) {
                        owner[owner.length - Long.BYTES + i] ^= (byte) (multiple >>> (Byte.SIZE * i));
                    }
                    return owner;
                })
                .toList();
    }

    private static Balance after(Balance before, long change, long heldChange) {
        BigInteger sum = BigInteger.valueOf(before.amount()).add(BigInteger.valueOf(change));
        int carries = sum.bitLength() > 63 ? 1 : 0;
        if (before.carried() > 0 && sum.compareTo(BigInteger.ONE.shiftLeft(62)) < 0) {
            carries = -1;
        }
        return new Balance(
                sum.subtract(BigInteger.valueOf(carries).shiftLeft(62)).longValueExact(),
                before.carried() + carries,
                before.held() + heldChange,
                before.sequence() + 1);
    }

    private static byte[] rowOf(Balance balance) {
        return balance.toRow(new FieldWriter());
    }

    /** The table and its accounts, beside what they should hold. */
    private static final class Store implements AutoCloseable {
        private final Path folder = Files.createTempDirectory("accounts");
        private final Database database = Database.open(folder, TIGHT);
        private NavigableMap<byte[], Balance> expected = new TreeMap<>(Arrays::compareUnsigned);
        private NavigableMap<byte[], Balance> onDisk = new TreeMap<>(expected);
        private NavigableMap<byte[], Balance> setAside = onDisk;

        /** What a move would have been told since the last scan, by every other one. */
        private final Map<ByteString, Balance> told = new HashMap<>();

        private MemoryBudget budget = TIGHT;
        private boolean asRows = true;
        private GroupRecord.Builder record;
        private Table table;
        private Rows rows;
        private Accounts accounts;
        private Warmup warmup;
        private @Nullable WriteBuffer flushing;
        private @Nullable CompletableFuture<?> writing;

        Store() throws IOException {
            start();
        }

        private void start() {
            table = new Table(database, Arena.ofAuto());
            record = Records.parse(GroupRecord.parser(), table, StorageKeys.SHARD).toBuilder();
            record.setFormat(KnownCommands.NEWEST_FORMAT);
            rows = new Rows(table, record, budget, Arena.ofAuto());
            accounts = new Accounts(rows);
            warmup = new Warmup(database, rows, record.getRowHashes());
        }

        void post(byte[] owner, long change, long heldChange) {
            Balance before = expectedOf(owner);
            // No command takes an account below its least.
            long allowed = before.amount() < -(1L << 61) ? Math.abs(change) : change;
            accounts.seek(owner, StorageKeys.hash(owner), OPENING_CREDIT);
            assertCurrentIs(before);
            accounts.post(allowed, heldChange);
            Balance after = after(before, allowed, heldChange);
            assertCurrentIs(after);
            expected.put(owner, after);
            if (table.isWatched()) {
                assertThat(told.remove(ByteString.copyFrom(owner))).isEqualTo(after);
            }
        }

        void put(byte[] owner, Balance balance) {
            accounts.put(owner, balance);
            expected.put(owner, balance);
        }

        /** As a move stores or discards it. */
        void ship(byte[] owner, @Nullable Balance balance) {
            if (balance == null) {
                rows.delete(owner);
                expected.remove(owner);
            } else {
                rows.put(owner, balance.toAccount().toByteArray());
                expected.put(owner, balance);
            }
        }

        void check(byte[] owner) {
            assertThat(accounts.get(owner, OPENING_CREDIT)).isEqualTo(expectedOf(owner));
        }

        void checkScanFrom(byte[] from) {
            byte[] bucket = StorageKeys.bucketOf(StorageKeys.slot(from), RowKind.ACCOUNT);
            List<Map.Entry<ByteString, Account>> seen = new ArrayList<>();
            table.scan(
                    bucket,
                    from,
                    (key, value) ->
                            seen.add(Map.entry(ByteString.copyFrom(key), Records.parse(Account.parser(), value))));
            assertThat(seen)
                    .isEqualTo(expected.subMap(from, StorageKeys.endOf(bucket)).entrySet().stream()
                            .map(row -> Map.entry(
                                    ByteString.copyFrom(row.getKey()),
                                    row.getValue().toAccount()))
                            .toList());
            told.clear();
            table.watch(
                    table.isWatched()
                            ? null
                            : (key, value) -> {
                                if (value != null && StorageKeys.slot(key) < SLOTS) {
                                    told.put(ByteString.copyFrom(key), Balance.ofRow(value));
                                }
                            });
        }

        /** It begins, is written by another thread while changes go on, and ends. */
        void takeFlushFurther() {
            WriteBuffer writes = flushing;
            if (writes == null) {
                rows.save(asRows);
                table.put(StorageKeys.SHARD, record.build().toByteArray());
                flushing = table.beginFlush();
                setAside = new TreeMap<>(expected);
            } else if (writing == null) {
                writing = CompletableFuture.runAsync(() -> add(writes));
            } else {
                awaitWriting();
                table.endFlush();
            }
        }

        void flush() {
            while (flushing != null) {
                takeFlushFurther();
            }
            do {
                takeFlushFurther();
            } while (flushing != null);
        }

        void crash() {
            awaitWriting();
            warmup.close();
            expected = new TreeMap<>(onDisk);
            start();
        }

        private void add(WriteBuffer writes) {
            try {
                database.add(writes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void awaitWriting() {
            if (writing != null) {
                writing.join();
                onDisk = setAside;
                if (!rows.hasPages()) {
                    checkRowsOnDisk();
                }
            }
            writing = null;
            flushing = null;
        }

        /** As whoever reads a checkpoint finds them. */
        private void checkRowsOnDisk() {
            NavigableMap<byte[], Balance> found = new TreeMap<>(Arrays::compareUnsigned);
            database.scanUncached(
                    StorageKeys.bucketsOf(RowKind.ACCOUNT),
                    (key, value) -> found.put(key, Balance.ofRow(value)) == null);
            assertThat(found.equals(onDisk)).as("each account has its row").isTrue();
            assertThat(database.scanValues(StorageKeys.ACCOUNT_PAGES, _ -> false))
                    .as("no page is left")
                    .isTrue();
        }

        private Balance expectedOf(byte[] owner) {
            boolean shopper = StorageKeys.subject(owner).text().startsWith("shopper:");
            return expected.getOrDefault(owner, new Balance(shopper ? OPENING_CREDIT : 0, 0, 0, 0));
        }

        private void assertCurrentIs(Balance balance) {
            assertThat(new Balance(accounts.amount(), balance.carried(), accounts.held(), accounts.sequence()))
                    .isEqualTo(balance);
        }

        @Override
        public void close() throws IOException {
            awaitWriting();
            warmup.close();
            database.close();
            Folders.delete(folder);
        }
    }
}
