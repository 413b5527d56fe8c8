package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.commands.OwedFees;
import dev.tallowpay.store.history.SavedBlocks;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.moves.Imports;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.settlement.Links;
import dev.tallowpay.store.settlement.PerShard;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Feed;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.ShardFeeds;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A checkpoint, opened only to be read. This is all that backups, recounts and the trial balance know of the stored format. Memory does not grow with the data. Use it on the thread that opened it.
 */
public final class SavedState implements AutoCloseable {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(64 << 20);

    private final Database database;
    private final Arena memory;
    private final Table table;
    private final PerShard<Feed> outgoing;
    private final Holdings holdings;
    private final Links links;
    private final Path checkpoint;
    private final GroupRecord record;

    private SavedState(Path checkpoint, Database database, Arena memory, ShardId id) throws IOException {
        this.checkpoint = checkpoint;
        this.database = database;
        this.memory = memory;
        table = new Table(database, memory);
        record = Format.check(table, id);
        ShardFeeds feeds = new ShardFeeds(table);
        outgoing = new PerShard<>(destination -> feeds.open(StorageKeys.outbox(destination)));
        holdings = new Holdings(id, table, new Step(record.toBuilder()));
        links = new Links(holdings, table, record.getAppliedTerm());
    }

    public static SavedState open(Path checkpoint, int shard, int foundingShards) throws IOException {
        return open(checkpoint, new ShardId(shard, new Placement(foundingShards)));
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    static SavedState open(Path checkpoint, ShardId id) throws IOException {
        Database database = Database.openReadOnly(checkpoint, MEMORY);
        Arena memory = Arena.ofConfined();
        try {
            return new SavedState(checkpoint, database, memory, id);
        } catch (IOException | StorageException e) {
            memory.close();
            database.close();
            throw e;
        }
    }

    public String historyName() {
        return record.getHistory();
    }

    /** The slots that have left and whose data is still here, with the epochs in which they were held. */
    public Map<Integer, Integer> keptEpochs() {
        return holdings.kept().stream()
                .boxed()
                .collect(Collectors.toMap(slot -> slot, holdings.keptAsOf()::epochOfSlot));
    }

    /** The group's time at its last entry. */
    public long timeMs() {
        return record.getTimeMs();
    }

    /** Of an entry that it has applied. Those of the formats before 4 have none. */
    public OptionalInt checksumOf(long index) {
        OptionalInt checksum = new EntryChecksums(table, record.getAppliedIndex()).forAQuery(index);
        return checksum.orElse(0) == 0 ? OptionalInt.empty() : checksum;
    }

    /** The other groups that it still settles with. A cut that lacks any of them is none. */
    public IntStream partners() {
        return IntStream.range(0, holdings.shards())
                .filter(other -> other != holdings.number())
                .filter(other -> !holdings.isDetachedFrom(other)
                        || outgoing.of(other).trimmedThrough()
                                < outgoing.of(other).length());
    }

    /** What this shard has settled with another, and where it knows slots to be, in a form that only a state can read. */
    public ByteString recollectionOf(int other) {
        return links.with(other).recollection().toBuilder()
                .setPlacement(holdings.news())
                .setAttempt(Imports.latestFrom(other, table).getAttempt())
                .build()
                .toByteString();
    }

    /**
     * Whether this state has made every send that the other has received, and received all that it has let go of; and
     * likewise with slots.
     */
    public boolean holds(int other, ByteString itsRecollection) {
        Recollection its = Records.parse(Recollection.parser(), itsRecollection);
        return links.with(other).holds(its)
                && holdings.fitsWith(other, Placement.parse(its.getPlacement()), its.getAttempt());
    }

    /**
     * Visits every owner whose balance has ever moved.
     *
     * @param recollections those of all shards. They tell whether a slot that is frozen here has arrived there
     */
    public void balances(List<ByteString> recollections, BiConsumer<String, Account> visitor) {
        if (!database.scanValues(StorageKeys.ACCOUNT_PAGES, _ -> false)) {
            throw new IllegalStateException(checkpoint + " is no checkpoint, and its accounts' rows are out of date");
        }
        database.scanUncached(
                own(recollections).stream()
                        .mapToObj(slot -> StorageKeys.bucketOf(slot, RowKind.ACCOUNT))
                        .toList(),
                (key, value) -> {
                    visitor.accept(StorageKeys.subject(key).text(), Records.parse(Account.parser(), value));
                    return true;
                });
    }

    /** Visits the rows of products, until the visitor returns false. */
    public void products(BiPredicate<byte[], ProductRecord> visitor) {
        database.scanUncached(
                holdings.held().stream()
                        .mapToObj(slot -> StorageKeys.bucketOf(slot, RowKind.PRODUCT))
                        .toList(),
                (key, value) -> visitor.test(key, Records.parse(ProductRecord.parser(), value)));
    }

    /**
     * Visits every entry of that time or later, and some earlier ones, each with its owner's subject. A serial that follows
     * from the key may be left out.
     */
    public void entriesSince(
            long timeMs,
            List<ByteString> recollections,
            SavedBlocks.Segments segments,
            BiConsumer<String, Entry> visitor)
            throws IOException {
        SavedBlocks.since(timeMs, own(recollections), checkpoint, historyName(), segments, block -> {
            for (OwnerHistory owner : block.getOwnersList()) {
                String subject = Names.subject(owner.getOwner());
                owner.getEntriesList()
                        .forEach(entry -> visitor.accept(
                                subject,
                                entry.toBuilder()
                                        .setTimeMs(block.getBaseMs() + entry.getTimeMs())
                                        .build()));
            }
        });
        // The open segment has nothing of a slot that is frozen or has left.
        for (String part : record.getOpenPartsList()) {
            PartFiles.entries(checkpoint.resolve(part), visitor);
        }
    }

    private Slots own(List<ByteString> recollections) {
        return recollections.stream()
                .map(bytes -> Placement.parse(
                        Records.parse(Recollection.parser(), bytes).getPlacement()))
                .reduce(holdings.placement(), Placement::merge)
                .slotsOf(holdings.number());
    }

    /** Visits the amounts that this shard has sent to another, and that the other does not recollect. */
    public void creditsInTransit(int destination, ByteString itsRecollection, LongConsumer visitor) {
        noticesInTransit(destination, itsRecollection, notice -> visitor.accept(moneyIn(notice.getEntry())));
    }

    /** Visits what merchants have paid in fees, or got back, and has yet to be sent to their operators. */
    public void feesOwed(List<ByteString> recollections, LongConsumer visitor) {
        Slots own = own(recollections);
        OwedFees.stored(database, record, (row, sum) -> {
            if (own.contains(StorageKeys.slot(row))) {
                visitor.accept(sum.getFees());
            }
        });
    }

    private static long moneyIn(Entry credit) {
        return credit.getChange() + credit.getHeldChange() + credit.getFeeChange();
    }

    /** Visits the entries that are on their way to any other shard, each with its owner's subject. */
    public void entriesInTransit(List<ByteString> recollections, BiConsumer<String, Entry> visitor) {
        partners()
                .forEach(other -> noticesInTransit(
                        other,
                        recollections.get(other),
                        notice -> visitor.accept(Names.subject(notice.getTo()), notice.getEntry())));
    }

    private void noticesInTransit(int destination, ByteString itsRecollection, Consumer<Notice> visitor) {
        Mark received = Records.parse(Recollection.parser(), itsRecollection)
                .getReceivedList()
                .getLast();
        Feed feed = outgoing.of(destination);
        long sequence = feed.trimmedThrough();
        // After an accepted loss, the last send received may be of a history that this shard does not continue.
        if (received.getSequence() > sequence
                && feed.read(received.getSequence() - 1, 1).stream()
                        .anyMatch(send -> Records.parse(Notice.parser(), send).getEpoch() == received.getEpoch())) {
            sequence = received.getSequence();
        }
        while (sequence < feed.length()) {
            for (ByteString entry : feed.read(sequence, StoreLimits.PAGE_ITEMS)) {
                sequence++;
                Notice notice = Records.parse(Notice.parser(), entry);
                if (notice.hasEntry()) {
                    visitor.accept(notice);
                }
            }
        }
    }

    @Override
    public void close() {
        memory.close();
        database.close();
    }
}
