package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.state.records.HeadRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * A checkpoint, opened only to be read. This is all that backups and the trial balance know of the stored format. A
 * balance is an owner's total 0. Memory does not grow with the data. Use it on the thread that opened it.
 */
public final class SavedState implements AutoCloseable {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(64 << 20);

    private final Database database;
    private final Arena memory;
    private final List<Feed> outgoing;
    private final Links links;
    private final Archive archive;
    private final Accounts accounts;

    private SavedState(Path folder, Database database, Arena memory, ShardId id) throws IOException {
        this.database = database;
        this.memory = memory;
        Table table = new Table(database, memory);
        ShardRecord record = Format.check(table, id);
        ShardFeeds feeds = new ShardFeeds(table);
        outgoing = IntStream.range(0, id.shards())
                .mapToObj(destination -> feeds.open(StorageKeys.outbox(destination)))
                .toList();
        links = new Links(id, table, outgoing, record);
        archive = Archive.open(folder, record.getArchive(), IndexBlock.HASH_BITS, memory);
        accounts = new Accounts(Storage.of(record, table, archive, MEMORY, memory));
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    public static SavedState open(Path checkpoint, int shard, int shards) throws IOException {
        Database database = Database.openReadOnly(checkpoint, MEMORY);
        Arena memory = Arena.ofConfined();
        try {
            return new SavedState(checkpoint, database, memory, new ShardId(shard, new Placement(shards)));
        } catch (IOException | StorageException e) {
            memory.close();
            database.close();
            throw e;
        }
    }

    /** What this shard has settled with another, in a form that only that shard's state can read. */
    public ByteString recollectionOf(int other) {
        return links.with(other).recollection().toByteString();
    }

    /** Whether this state has made every send that the other has received, and received all that it has let go of. */
    public boolean holds(int other, ByteString itsRecollection) {
        return links.with(other).holds(Records.parse(Recollection.parser(), itsRecollection));
    }

    /** Visits every owner whose balance has ever moved. */
    public void balances(ObjLongConsumer<String> visitor) {
        accounts.balancesSinceFormatOne(visitor);
        for (int slot = 0; slot < Placement.SLOTS; slot++) {
            database.scanUncached(StorageKeys.headsOf(slot), (key, value) -> {
                HeadRecord head = Records.parse(HeadRecord.parser(), value);
                if ((head.getTotalsPresent() & 1) != 0) {
                    String owner = StorageKeys.ownerName(key);
                    visitor.accept(owner, accounts.find(key).balance());
                }
                return true;
            });
        }
    }

    /** Visits the amounts that this shard has sent to another, and that the other does not recollect. */
    public void creditsInTransit(int destination, ByteString itsRecollection, LongConsumer visitor) {
        Mark received = Records.parse(Recollection.parser(), itsRecollection)
                .getReceivedList()
                .getLast();
        Feed feed = outgoing.get(destination);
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
