package dev.tallowpay.store.state;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.state.records.ArchiveRecord;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@link Journal} and its three indexes, in files beside RocksDB's. They are flushed with the table, and first: the
 * {@link ArchiveRecord} that lists them takes effect with the table's file, so a crash leaves both as of one entry.
 */
final class Archive implements AutoCloseable {
    /** Part of a flush, for the flushing thread. It may be run again after a failure. */
    interface Write {
        void run() throws IOException;
    }

    /** Each cache has two generations, and there are three caches: under a tenth of the heap, and at most 48 MiB. */
    private static final long FETCHED_BYTES =
            Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 64);

    private final FileAccess access = new FileAccess();
    private final Path folder;
    private final Hasher hasher;
    private final Journal journal;
    private final HashIndex keys;
    private final HashIndex accounts;
    private final HashIndex references;
    private final List<HashIndex> indexes;
    private final IndexUpkeep upkeep = new IndexUpkeep();

    /** As on disk, and as it will be once the flush under way has ended. */
    private ArchiveRecord durable;

    private ArchiveRecord next;

    /** Files that no later record lists. Those that were so when a flush began can go once it has ended. */
    private final List<String> unused = new ArrayList<>();

    private int unusedAtFlush;

    private Archive(Path folder, ArchiveRecord stored, int hashBits, Arena memory) {
        this.folder = folder;
        hasher = new Hasher(stored.getHashSeed(), hashBits);
        journal = new Journal(
                new JournalFiles(folder, stored.getJournalFilesList()),
                stored.getJournalBytes(),
                access,
                newFetchCache(),
                memory);
        FetchCache<HashIndex.Search, long[]> searches = newFetchCache();
        keys = new HashIndex(folder, "keys", false, journal, access, searches, memory);
        accounts = new HashIndex(folder, "accounts", true, journal, access, searches, memory);
        references = new HashIndex(folder, "references", false, journal, access, searches, memory);
        indexes = List.of(keys, accounts, references);
        durable = stored;
        next = stored;
    }

    static Archive open(Path folder, ArchiveRecord stored, int hashBits, Arena memory) throws IOException {
        Archive archive = new Archive(folder, stored, hashBits, memory);
        try (DirectoryStream<Path> present =
                Files.newDirectoryStream(folder, "*{" + JournalFiles.SUFFIX + "," + Run.SUFFIX + "}")) {
            archive.journal.files().open(stored.getJournalBytes());
            archive.keys.open(stored.getKeyRunsList());
            archive.accounts.open(stored.getAccountRunsList());
            archive.references.open(stored.getReferenceRunsList());
            present.forEach(file -> archive.unused.add(file.getFileName().toString()));
            archive.unused.removeAll(Set.copyOf(namesIn(stored)));
            return archive;
        } catch (IOException e) {
            archive.close();
            throw e instanceof NoSuchFileException missing
                    ? new DamageException(Path.of(missing.getFile()), "is missing")
                    : e;
        }
    }

    static <K, V> FetchCache<K, V> newFetchCache() {
        return new FetchCache<>(FETCHED_BYTES);
    }

    FileAccess access() {
        return access;
    }

    Hasher hasher() {
        return hasher;
    }

    Journal journal() {
        return journal;
    }

    /** Of the payments that were debited here, by their once-keys. */
    HashIndex keys() {
        return keys;
    }

    /** Of each account's latest fact. */
    HashIndex accounts() {
        return accounts;
    }

    /** Of credits by their references, and of every so many entries of each feed. */
    HashIndex references() {
        return references;
    }

    /** Adds the stored keys and accounts to a filter, in the background. */
    void load(ShardKeyFilter filter) {
        List<Run> runs =
                Stream.concat(accounts.runs().stream(), keys.runs().stream()).toList();
        upkeep.load(runs, filter::addIndexed, filter::markLoaded);
    }

    int bufferedBytes() {
        return journal.bufferedBytes() + keys.bufferedBytes() + accounts.bufferedBytes() + references.bufferedBytes();
    }

    /** Sets everything so far aside, and returns the work of writing it. {@link #record} then describes the outcome. */
    Write beginFlush() {
        upkeep.collect(unused::add);
        unusedAtFlush = unused.size();
        ArchiveRecord.Builder record =
                ArchiveRecord.newBuilder().setHashSeed(hasher.seed()).setJournalBytes(journal.length());
        // What has worked is not done again: after a failed flush of the table, it may be listed on disk all the same.
        ArrayDeque<Write> left = new ArrayDeque<>(List.of(
                journal.beginFlush(),
                keys.beginFlush(record::addKeyRuns),
                accounts.beginFlush(record::addAccountRuns),
                references.beginFlush(record::addReferenceRuns)));
        next = record.addAllJournalFiles(journal.files().names()).build();
        if (!next.equals(durable)) {
            left.add(() -> Folders.sync(folder));
        }
        return () -> {
            for (; !left.isEmpty(); left.removeFirst()) {
                left.getFirst().run();
            }
        };
    }

    ArchiveRecord record() {
        return next;
    }

    /** Call once the table's file has taken effect. */
    void endFlush() {
        durable = next;
        journal.endFlush();
        List<String> spent = unused.subList(0, unusedAtFlush);
        spent.forEach(name -> upkeep.delete(folder.resolve(name)));
        spent.clear();
        upkeep.collect(unused::add);
        for (HashIndex index : indexes) {
            index.endFlush();
            upkeep.startDue(index);
        }
    }

    /** As of the last flush. */
    List<Path> files() {
        return namesIn(durable).stream().map(folder::resolve).toList();
    }

    /** What the last flush left in one of the journal's files. */
    long journalBytesIn(Path file) {
        Map<String, Long> journalBytes = JournalFiles.bytesOf(durable.getJournalFilesList(), durable.getJournalBytes());
        return journalBytes.getOrDefault(file.toFile().getName(), 0L);
    }

    long sizeBytes() {
        return durable.getJournalBytes()
                + indexes.stream()
                        .flatMap(index -> index.runs().stream())
                        .mapToLong(Run::bytes)
                        .sum();
    }

    /** Links the files into a checkpoint of the table. No flush may be under way. */
    void checkpoint(Path target) throws IOException {
        journal.files().checkpoint(target);
        for (String run : runsIn(durable)) {
            Files.createLink(target.resolve(run), folder.resolve(run));
        }
        Folders.sync(target);
    }

    @Override
    public void close() {
        upkeep.close();
        indexes.forEach(HashIndex::close);
        journal.close();
    }

    private static List<String> namesIn(ArchiveRecord record) {
        return Stream.concat(record.getJournalFilesList().stream(), runsIn(record).stream())
                .toList();
    }

    private static List<String> runsIn(ArchiveRecord record) {
        return Stream.of(record.getKeyRunsList(), record.getAccountRunsList(), record.getReferenceRunsList())
                .flatMap(List::stream)
                .toList();
    }
}
