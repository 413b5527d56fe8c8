package dev.tallowpay.raft;

/** The latest term that a replica knows, and the replica that has its vote in that term. */
public record Ballot(long term, int votedFor) {
    public static final int NOBODY = -1;

    /** The vote may have been given and forgotten. */
    public static final int SPENT = -2;

    public static final Ballot FIRST = new Ballot(0, NOBODY);
}
