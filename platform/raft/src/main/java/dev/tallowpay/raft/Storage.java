package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Entry;
import java.util.List;

/**
 * One replica's ballot and log. A change is visible at once, and durable after the next {@link #sync}.
 * A crash keeps some prefix of the changes. All calls, and the callback, are on the core's thread.
 */
public interface Storage {
    Ballot ballot();

    void save(Ballot ballot);

    /** The position just before the first entry. What came earlier is in the state machine. */
    Position base();

    Position last();

    /** For an index from the base to the last, both included. */
    long termAt(long index);

    /**
     * Entries from {@code from} to at most {@code to}, ending with the one that reaches {@code maxBytes}, or before one
     * that is damaged. The host then drops that part of the log, and whoever needs it gets a snapshot.
     */
    List<Entry> read(long from, long to, int maxBytes);

    /** The indexes of the entries for which {@link Membership#isChange} holds, in order. */
    List<Long> changes();

    void append(Entry entry);

    /**
     * Makes the log end at the position. If the log {@link #contains} it, what follows is dropped;
     * otherwise everything is, and the position becomes the base.
     */
    void endAt(Position position);

    /**
     * Makes all changes so far durable and then runs {@code done}, which is late, or never, if the disk
     * fails. There is one sync at a time.
     */
    void sync(Runnable done);

    default boolean contains(Position position) {
        return position.index() >= base().index()
                && position.index() <= last().index()
                && termAt(position.index()) == position.term();
    }
}
