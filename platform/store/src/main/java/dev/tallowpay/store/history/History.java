package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.history.segment.SlotItems;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The sealed history of one group.
 *
 * <p><b>Questions</b> may come from any thread, and never wait for a disk. One that memory cannot answer throws {@link
 * NotInMemory}: run its fetches and ask again, which may take a few rounds. If a fetch fails, refuse the request. An answer
 * covers at least the segments that {@link #searchableBefore} named just before it, and perhaps later ones.
 *
 * <p><b>Changes</b> come from the applying thread, in the log's order. They return at once, and a thread of the history's
 * own carries them out in that order, again and again while the disk fails.
 */
public interface History extends AutoCloseable {
    /** The history after certain changes, on its way to the disk. */
    interface Save {
        /** What the group's record must hold for the history to open as it was then. */
        String name();

        /** Blocks until it is durable. Call it before that record is written, and again if it fails. */
        void await() throws IOException;

        /** Call once that record is durable. What only earlier saves needed is then deleted. */
        void commit();
    }

    /** The segments before this number are indexed. */
    long searchableBefore();

    /** False after a start, until the large filters are in memory. Meanwhile every key needs a fetch, which waits for them. */
    boolean isLoaded();

    /**
     * The places in the list of those that may be sealed: of hardly any new key, and of every sealed one. Their misses of
     * the processor's cache overlap, so ask for dozens at once.
     */
    BitSet mayHaveKeys(List<SoughtKey> keys);

    default boolean mayHaveKey(int slot, byte[] subject, byte[] serial) {
        return mayHaveKeys(List.of(new SoughtKey(slot, Span.of(subject), Span.of(serial))))
                .get(0);
    }

    /** With only its {@code key}, and without even that if the key is not sealed. */
    Recalled key(Party owner, Text key);

    /** One for each of the orders, as this party to them has it. */
    List<SealedOrder> orders(Party owner, List<OrderId> orders);

    boolean hasCredit(Party owner, CreditQuery credit);

    /** Those that are read first: at least one, and no more than fill a page. All must be in searchable segments. */
    List<Entry> entries(Party owner, EntryRange range);

    /** Whether the entry, which must be in a searchable segment, has this {@linkplain EventDigests digest}. */
    boolean hasEntry(Party owner, long sequence, long digest);

    /** For one who reads whole slots. */
    BlockSnapshot blocks();

    /** The segments that are sealed from now on are of this format, and its indexes may have what only that has. */
    default void enterFormat(int format) {}

    /**
     * Adds a segment. Their numbers must rise.
     *
     * @param ownersOfSlot gives what is good until it is asked again. It is asked on the
     *     history's thread, perhaps more than once. An order that has a key must have that key's serial
     */
    void seal(long segment, long baseMs, IntFunction<SlotItems> ownersOfSlot);

    default void seal(long segment, long baseMs, Supplier<List<OwnerHistory>> owners) {
        Map<Integer, List<OwnerHistory>> bySlot =
                owners.get().stream().collect(Collectors.groupingBy(part -> Names.slotOf(part.getOwner())));
        seal(segment, baseMs, slot -> SlotHistory.of(bySlot.getOrDefault(slot, List.of())));
    }

    /**
     * Notes when the finished segments end that have no such date yet, so that a reader can pass over them without the archive.
     *
     * @param sealedUntilMs all of the segment that was just sealed was posted earlier
     * @param untilMs and so was all of any other
     */
    default void date(long sealedUntilMs, long untilMs) {}

    /**
     * Takes a piece of another group's {@link #export}. Drop its slots before the first, and keep their order.
     *
     * @return false if it is malformed, and nothing was taken
     */
    boolean take(ByteString piece);

    /** Forgets slots that have left, or whose copy was broken off, and frees their disk. */
    void drop(Slots slots);

    void archived(Archived archived);

    /** Oldest first. Any thread may ask. */
    List<LocalSegment> localSegments();

    /** Of a segment that is archived. Each replica decides that for itself, on any thread. */
    void dropLocalCopy(int segment);

    /** Blocks any thread until the changes so far are made. */
    void awaitChanges() throws IOException;

    /** A bad file that was met since the last call. Whatever needed it has failed. */
    Optional<IOException> takeDamage();

    /** False while changes pile up, as on a full disk. Apply no more entries until it is true again. */
    boolean hasRoom();

    /** Of all changes so far. Begin no other until it is committed. */
    Save save();

    /** Begins a copy for another group. It changes nothing here, so only the leader needs to. */
    HistoryExport export(Slots slots);

    /** The files of the last committed save, which never change. Link them to make a checkpoint. */
    List<Path> files();

    /** On the local disk. */
    long sizeBytes();

    /** Abandons whatever is not saved. */
    @Override
    void close();
}
