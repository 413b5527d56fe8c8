package dev.tallowpay.raft;

/** A place in a log. Two logs that share a position are equal up to it. */
public record Position(long index, long term) {
    /** Before the first entry. */
    public static final Position ORIGIN = new Position(0, 0);

    /** Raft's "at least as up to date", for the logs that end at these positions. */
    public boolean covers(Position other) {
        return term != other.term ? term > other.term : index >= other.index;
    }
}
