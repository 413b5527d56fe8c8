package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.digest.Scan;
import dev.tallowpay.store.digest.Sums;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.state.records.ArchiveRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads back all that a flush has left on disk, for its digests. It has a checkpoint of the table and its own handles on
 * the indexes. The journal only grows, so it reads the state's own files up to the length that they had.
 */
final class ContentsScan implements Scan {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(32 << 20);
    private static final int JOURNAL_STEP_BYTES = 256 << 10;

    /** A run that is only read from end to end needs no table of contents. */
    private static final int UNSEARCHED = 1;

    private final ShardId id;
    private final Path checkpoint;
    private final JournalFiles journalFiles;
    private final Hasher hasher;
    private final List<Run> accountRuns = new ArrayList<>();
    private final List<Run> keyRuns = new ArrayList<>();

    private ContentsScan(ShardId id, Path checkpoint, Archive archive) {
        this.id = id;
        this.checkpoint = checkpoint;
        this.journalFiles = archive.journal().files();
        this.hasher = archive.hasher();
    }

    /** On the flushing thread, between the flush that wrote this record and the next. */
    static ContentsScan hold(
            ShardId id, Database database, Archive archive, ArchiveRecord flushed, Path live, Path checkpoint)
            throws IOException {
        ContentsScan scan = new ContentsScan(id, checkpoint, archive);
        try {
            Folders.create(checkpoint.resolve("..").normalize());
            database.checkpoint(checkpoint);
            for (String run : flushed.getAccountRunsList()) {
                scan.accountRuns.add(Run.open(live.resolve(run), UNSEARCHED));
            }
            for (String run : flushed.getKeyRunsList()) {
                scan.keyRuns.add(Run.open(live.resolve(run), UNSEARCHED));
            }
            return scan;
        } catch (IOException e) {
            scan.close();
            throw e;
        }
    }

    @Override
    public List<Digest> run(Runnable step) throws IOException {
        step.run();
        Sums sums = new Sums();
        try (Arena memory = Arena.ofConfined()) {
            ShardRecord record;
            Origins origins;
            Journal journal;
            try (Database database = Database.openReadOnly(checkpoint, MEMORY)) {
                Table table = new Table(database, memory);
                record = Format.check(table, id);
                origins = new Origins(table, record);
                journal = new Journal(
                        journalFiles,
                        record.getArchive().getJournalBytes(),
                        new FileAccess(),
                        Archive.newFetchCache(),
                        memory);
                Contents contents = new Contents(sums, origins, hasher);
                addSettlement(sums, table, record, step);
                database.scanUncached(ownersBuckets(), (key, value) -> {
                    step.run();
                    contents.addStored(table, key, value);
                    return true;
                });
                RunCursor.merge(accountRuns, true, (hash, position) -> {
                    step.run();
                    contents.addBalance(table, hash, position, journal.read(position));
                });
            }
            Contents contents = new Contents(sums, origins, hasher);
            RunCursor.merge(keyRuns, false, (hash, position) -> {
                step.run();
                contents.addIndexedKey(hash, position);
            });
            // The journal takes longest by far, and meanwhile these would keep what merges have replaced.
            close();
            for (long from = 0; from < journal.length(); ) {
                from = journal.scan(from, Math.min(journal.length(), from + JOURNAL_STEP_BYTES), (fact, position) -> {
                    step.run();
                    contents.addFact(fact, position);
                });
            }
            return sums.at(record.getAppliedIndex(), record.getAppliedTerm());
        }
    }

    @Override
    public void close() throws IOException {
        accountRuns.forEach(Run::close);
        keyRuns.forEach(Run::close);
        Folders.delete(checkpoint);
    }

    private static List<byte[]> ownersBuckets() {
        return IntStream.range(0, Placement.SLOTS)
                .mapToObj(StorageKeys::bucketsOf)
                .flatMap(List::stream)
                .toList();
    }

    private void addSettlement(Sums sums, Table table, ShardRecord record, Runnable step) {
        Digest.Part part = Digest.Part.SETTLEMENT;
        Holdings holdings = new Holdings(id, table);
        ShardFeeds feeds = new ShardFeeds(table);
        PerShard<Feed> outgoing = new PerShard<>(destination -> feeds.open(StorageKeys.outbox(destination)));
        Links links = new Links(holdings, table, outgoing, record);
        sums.add(part, StorageKeys.SHARD, record.getAppliedTimeMillis());
        sums.add(part, StorageKeys.CHANGES, feeds.open(StorageKeys.CHANGES).length());
        sums.add(
                part,
                StorageKeys.HOLDINGS,
                holdings.attempt(),
                holdings.describe().toByteString(),
                holdings.leaving().toBytes());
        for (int other = 0; other < holdings.shards(); other++) {
            Link link = links.with(other);
            sums.add(
                    part,
                    StorageKeys.link(other),
                    link.sent().sequence(),
                    link.recollection().toByteString(),
                    Imports.latestFrom(other, table).toByteString());
            Feed outbox = outgoing.of(other);
            for (long sequence = outbox.trimmedThrough(); sequence < outbox.length(); ) {
                List<ByteString> sends = outbox.read(sequence, StoreLimits.PAGE_ITEMS);
                for (ByteString send : sends) {
                    step.run();
                    sums.add(part, StorageKeys.outbox(other), ++sequence, send);
                }
                if (sends.isEmpty()) {
                    break;
                }
            }
        }
    }
}
