package dev.tallowpay.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.index.IndexHashes;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.HistoryPiece;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.table.Records;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A history in files that never change, in a folder that it may share with others. */
public final class FileHistory implements History {
    private static final long CACHE_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);
    private static final Duration QUIET_BEFORE_TIDYING = Duration.ofSeconds(5);

    private static final long MOST_WAITING_BYTES = 32 << 20;

    /** A seal counts as so many. Its entries are the caller's, who bounds those. */
    private static final long SEAL_BYTES = 1 << 20;

    private final Path folder;
    private final HistoryWriter writer;
    private final ChangeQueue queue = new ChangeQueue(this::maintain);
    private final Published published;
    private final BlockReader reader;
    private final Answers answers;
    private final BlockSnapshot.Source blocks;
    private final Upkeep upkeep;
    private final SavedFiles savedFiles;
    private final AtomicLong waitingBytes = new AtomicLong();

    /** How many changes were given, and how many the writer has made. */
    private long changesGiven;

    private long changesMade;

    /** The applying thread's. A seal takes it along, since all replicas must write a segment alike. */
    private int format;

    private volatile long lastSeal;
    private volatile long sizeBytes;
    private volatile boolean inUse;
    private volatile boolean busy;
    private volatile boolean closed;
    private volatile Saving committed;

    private FileHistory(
            Path folder, String name, long memoryBytes, SectionSource archive, LongSupplier seeds, Duration quiet)
            throws IOException {
        this.folder = folder;
        HistoryManifest stored = HistoryFiles.readManifest(folder, name);
        Set<String> names = HistoryFiles.namesIn(stored);
        for (String file : names) {
            if (Files.notExists(folder.resolve(file))) {
                throw new BadFileException(folder.resolve(file), "is missing");
            }
        }
        if (!name.isEmpty()) {
            names.add(HistoryFiles.manifestFile(folder, name).toFile().getName());
        }
        savedFiles = new SavedFiles(folder, names);
        writer = new HistoryWriter(folder, stored, memoryBytes, seeds);
        published = new Published(writer.contents(0), () -> queue.await(queue.add(this::publish)));
        publish();
        reader = new BlockReader(folder);
        answers = new Answers(reader, published, archive, CACHE_BYTES);
        blocks = new BlockSnapshot.Source(reader, published, archive, CACHE_BYTES / 2);
        upkeep = new Upkeep(folder, writer, queue, this::publish, published::failed, quiet);
        committed = new Saving(name, 0);
        committed.saved = published.contents().indexes();
        committed.names = names;
    }

    /**
     * It changes no file until it is changed or saved itself, so it can also open a checkpoint.
     *
     * @param name of a save, or empty to begin a history
     * @param memoryBytes for the filters of keys, outside the heap. They take 2 to 3.5 bytes for each key until that is reached
     */
    public static FileHistory open(Path folder, String name, long memoryBytes, SectionSource archive)
            throws IOException {
        return open(folder, name, memoryBytes, archive, new SecureRandom()::nextLong, QUIET_BEFORE_TIDYING);
    }

    static FileHistory open(
            Path folder, String name, long memoryBytes, SectionSource archive, LongSupplier seeds, Duration quiet)
            throws IOException {
        FileHistory history = new FileHistory(folder, name, memoryBytes, archive, seeds, quiet);
        history.upkeep.load();
        history.queue.start();
        return history;
    }

    @Override
    public long searchableBefore() {
        return published.contents().sealedBefore();
    }

    @Override
    public boolean isLoaded() {
        return !upkeep.isLoading();
    }

    @Override
    public BitSet mayHaveKeys(List<SoughtKey> keys) {
        Contents now = published.contents();
        BitSet passed = new BitSet(keys.size());
        long[] hashes = new long[keys.size()];
        int[] slots = new int[keys.size()];
        for (int i = 0; i < hashes.length; i++) {
            SoughtKey key = keys.get(i);
            slots[i] = key.slot();
            long seed = now.seeds()[key.slot()];
            hashes[i] = IndexHashes.key(seed, IndexHashes.owner(seed, key.subject()), key.serial());
            if (!published.covers(now.changes(), key.slot())) {
                passed.set(i);
            }
        }
        now.indexes().markPossibleKeys(slots, hashes, passed);
        return passed;
    }

    @Override
    public Recalled key(Party owner, Text key) {
        byte[] subject = Names.subject(owner).getBytes(UTF_8);
        return mayHaveKey(Placement.slotOf(subject), subject, Names.serial(key).toByteArray())
                ? answers.to(new Question.OfKey(owner, key))
                : Recalled.getDefaultInstance();
    }

    @Override
    public List<SealedOrder> orders(Party owner, List<OrderId> orders) {
        return orders.isEmpty()
                ? List.of()
                : Question.OfOrders.unpack(answers.to(new Question.OfOrders(owner, orders)));
    }

    @Override
    public boolean hasCredit(Party owner, CreditQuery credit) {
        return answers.to(new Question.OfCredit(owner, credit));
    }

    @Override
    public List<Entry> entries(Party owner, EntryRange range) {
        return Records.parse(OwnerHistory.parser(), answers.to(new Question.OfEntries(owner, range)))
                .getEntriesList();
    }

    @Override
    public boolean hasEntry(Party owner, long sequence, long digest) {
        return answers.to(new Question.OfDigest(owner, sequence, digest));
    }

    @Override
    public BlockSnapshot blocks() {
        return new BlockSnapshot(blocks);
    }

    @Override
    public void enterFormat(int format) {
        this.format = format;
        writer.enterFormat(format);
    }

    @Override
    public void seal(long segment, long baseMs, IntFunction<SlotItems> ownersOfSlot) {
        lastSeal = changesGiven + 1;
        int formatOfSegment = format;
        change(SEAL_BYTES, () -> writer.seal(segment, baseMs, formatOfSegment, ownersOfSlot));
        queue.add(this::publish);
    }

    @Override
    public void date(long sealedUntilMs, long untilMs) {
        change(0, () -> writer.date(sealedUntilMs, untilMs));
        queue.add(this::publish);
    }

    @Override
    public boolean take(ByteString bytes) {
        HistoryPiece piece = Pieces.parse(bytes);
        if (piece != null) {
            piece.getSlotsList().forEach(part -> published.moved(part.getSlot(), changesGiven + 1));
            change(bytes.size(), () -> writer.take(piece));
        }
        return piece != null;
    }

    @Override
    public void drop(Slots slots) {
        slots.stream().forEach(slot -> published.moved(slot, changesGiven + 1));
        change(0, () -> {
            writer.drop(slots);
            upkeep.slotsDropped();
        });
        queue.add(this::publish);
    }

    @Override
    public void archived(Archived archived) {
        change(0, () -> writer.archived(archived));
        queue.add(this::publish);
    }

    @Override
    public boolean hasRoom() {
        queue.check();
        return waitingBytes.get() <= MOST_WAITING_BYTES;
    }

    @Override
    public Save save() {
        inUse = true;
        Saving last = committed;
        if (last.changes == changesGiven && published.contents().indexes().equals(last.saved)) {
            return last;
        }
        Saving next = new Saving(UUID.randomUUID().toString(), changesGiven);
        next.written = queue.add(next::write);
        return next;
    }

    @Override
    public HistoryExport export(Slots slots) {
        return new FileExport(reader, published, slots, () -> lastSeal, () -> closed);
    }

    @Override
    public List<Path> files() {
        return committed.names.stream().map(folder::resolve).toList();
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }

    @Override
    public Optional<IOException> takeDamage() {
        return Optional.ofNullable(published.takeDamage());
    }

    @Override
    public List<LocalSegment> localSegments() {
        Contents now = published.contents();
        return IntStream.range(0, now.segments().size())
                .filter(id -> id != now.receiving() && now.segments().get(id).hasLocal())
                .mapToObj(id -> new LocalSegment(id, folder, now.segments().get(id), slot -> now.needs(slot, id)))
                .toList();
    }

    @Override
    public void dropLocalCopy(int segment) {
        queue.add(() -> {
            writer.replaceCopy(segment, null, true);
            publish();
        });
    }

    @Override
    public void awaitChanges() throws IOException {
        queue.await(queue.add(() -> {}));
    }

    @Override
    public void close() {
        closed = true;
        queue.close();
        upkeep.close();
        writer.close();
        reader.close();
    }

    /** Returns once every change so far is made, and nothing is left to merge or tidy. */
    Contents settle() throws IOException {
        upkeep.hurry(true);
        do {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            queue.await(queue.add(this::maintain));
        } while (busy);
        upkeep.hurry(false);
        return published.contents();
    }

    private void change(long bytes, ChangeQueue.Change change) {
        inUse = true;
        long number = ++changesGiven;
        waitingBytes.addAndGet(bytes);
        queue.add(() -> {
            change.run();
            changesMade = number;
            waitingBytes.addAndGet(-bytes);
        });
    }

    private void publish() throws IOException {
        Contents contents = writer.contents(changesMade);
        published.set(contents);
        writer.runs().published();
        savedFiles.used(HistoryFiles.namesIn(contents.indexes().toManifest().build()));
        sizeBytes = contents.indexes().fileBytes()
                + contents.segments().stream()
                        .mapToLong(segment -> segment.getLocal().getBytes())
                        .sum();
    }

    /** Between a change and its publication, the contents would not say rightly which blocks are needed. */
    private void maintain() {
        if (inUse && published.contents().changes() == changesMade) {
            upkeep.startDue(published.contents());
        }
        busy = upkeep.isBusy();
    }

    private final class Saving implements Save {
        private final String name;
        private final long changes;
        private volatile long written;

        /** Each publication has indexes of its own, so these tell whether there was another. */
        private volatile @Nullable Indexes saved;

        private volatile Set<String> names = Set.of();

        Saving(String name, long changes) {
            this.name = name;
            this.changes = changes;
        }

        void write() throws IOException {
            publish();
            HistoryManifest manifest = published.contents().toManifest();
            Set<String> files = HistoryFiles.namesIn(manifest);
            files.add(HistoryFiles.writeManifest(folder, name, manifest));
            savedFiles.saved(files);
            names = files;
            saved = published.contents().indexes();
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public void await() throws IOException {
            queue.await(written);
        }

        @Override
        public void commit() {
            committed = this;
            queue.add(() -> {
                savedFiles.committed(names);
                savedFiles.sweep(writer.fileNames(), upkeep::mayHaveWritten);
                reader.release();
            });
        }
    }
}
