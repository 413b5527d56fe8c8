package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.state.records.HeadRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/**
 * A checkpoint, opened only to be read. This is all that backups and the trial balance know of the stored format. A
 * balance is an owner's total 0. Memory does not grow with the data. Use it on the thread that opened it.
 */
public final class SavedState implements AutoCloseable {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(64 << 20);

    private final Database database;
    private final Arena memory;
    private final Table table;
    private final PerShard<Feed> outgoing;
    private final Holdings holdings;
    private final Links links;
    private final Archive archive;
    private final Accounts accounts;

    private SavedState(Path folder, Database database, Arena memory, ShardId id, int hashBits) throws IOException {
        this.database = database;
        this.memory = memory;
        table = new Table(database, memory);
        ShardRecord record = Format.check(table, id);
        ShardFeeds feeds = new ShardFeeds(table);
        outgoing = new PerShard<>(destination -> feeds.open(StorageKeys.outbox(destination)));
        holdings = new Holdings(id, table);
        links = new Links(holdings, table, outgoing, record);
        archive = Archive.open(folder, record.getArchive(), hashBits, memory);
        accounts = new Accounts(Storage.of(record, table, archive, MEMORY, memory));
    }

    public static SavedState open(Path checkpoint, int shard, int foundingShards) throws IOException {
        return open(checkpoint, new ShardId(shard, new Placement(foundingShards)), IndexBlock.HASH_BITS);
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    static SavedState open(Path checkpoint, ShardId id, int hashBits) throws IOException {
        Database database = Database.openReadOnly(checkpoint, MEMORY);
        Arena memory = Arena.ofConfined();
        try {
            return new SavedState(checkpoint, database, memory, id, hashBits);
        } catch (IOException | StorageException e) {
            memory.close();
            database.close();
            throw e;
        }
    }

    /** The shards that it has heard of. A cut that lacks any of them is none. */
    public int shards() {
        return holdings.shards();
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
    public void balances(List<ByteString> recollections, ObjLongConsumer<String> visitor) {
        Slots own = recollections.stream()
                .map(bytes -> Placement.parse(
                        Records.parse(Recollection.parser(), bytes).getPlacement()))
                .reduce(holdings.placement(), Placement::merge)
                .slotsOf(holdings.number());
        accounts.balancesSinceFormatOne((owner, balance) -> {
            if (own.contains(Placement.slotOf(owner))) {
                visitor.accept(owner, balance);
            }
        });
        database.scanUncached(own.stream().mapToObj(StorageKeys::headsOf).toList(), (key, value) -> {
            HeadRecord head = Records.parse(HeadRecord.parser(), value);
            if ((head.getTotalsPresent() & 1) != 0) {
                String owner = StorageKeys.ownerName(key);
                visitor.accept(owner, accounts.find(key).balance());
            }
            return true;
        });
    }

    /** The balance with what has been carried out of it, for an owner that {@link #balances} has visited. */
    public BigInteger whole(String owner, long balance) {
        if (balance < Transfers.LEAST_WITH_CARRY) {
            return BigInteger.valueOf(balance);
        }
        byte[] key = StorageKeys.owner(owner);
        Head head = new Head(table, key, Records.parse(HeadRecord.parser(), table, key));
        return Transfers.whole(balance, head.total(Transfers.CARRIED).orElse(0));
    }

    /** Visits the amounts that this shard has sent to another, and that the other does not recollect. */
    public void creditsInTransit(int destination, ByteString itsRecollection, LongConsumer visitor) {
        Mark received = Records.parse(Recollection.parser(), itsRecollection)
                .getReceivedList()
                .getLast();
        Feed feed = outgoing.of(destination);
        long sequence = feed.trimmedThrough();
        // After an accepted loss, the last send received may be of a history that this shard does not continue.
        if (received.getSequence() > sequence
                && feed.read(received.getSequence() - 1, 1).stream()
                        .anyMatch(send -> Records.parse(Send.parser(), send).getEpoch() == received.getEpoch())) {
            sequence = received.getSequence();
        }
        while (sequence < feed.length()) {
            for (ByteString entry : feed.read(sequence, StoreLimits.PAGE_ITEMS)) {
                sequence++;
                Send send = Records.parse(Send.parser(), entry);
                if (send.hasCredit()) {
                    visitor.accept(send.getCredit().getAmount());
                }
                send.getMutationsList().stream()
                        .filter(SavedState::changesABalance)
                        .forEach(credit -> visitor.accept(credit.getAdd().getDelta()));
            }
        }
    }

    @Override
    public void close() {
        archive.close();
        memory.close();
        database.close();
    }

    private static boolean changesABalance(Mutation mutation) {
        return mutation.getAdd().getCounter().hasTotal()
                && mutation.getAdd().getCounter().getTotal() == 0;
    }
}
