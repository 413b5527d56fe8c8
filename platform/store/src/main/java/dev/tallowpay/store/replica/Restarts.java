package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Holders;
import dev.tallowpay.raft.wire.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * The seats of a group whose holders have started since its history was last known to be whole. A disk can have been
 * exchanged only then, and a group makes up for one by itself. No replica votes before it has made itself known to the
 * others, so a new leader has heard of every start that matters to its election.
 */
final class Restarts {
    /** For each, the term in which this replica heard of it. */
    private final Map<Integer, Long> termBySeat = new HashMap<>();

    Restarts(int self) {
        termBySeat.put(Holders.seat(self), 0L);
    }

    boolean mayHaveLostWrites() {
        return termBySeat.size() > 1;
    }

    boolean any() {
        return !termBySeat.isEmpty();
    }

    void started(int holder, long term) {
        termBySeat.put(Holders.seat(holder), term);
    }

    /**
     * For a message of a term in which the history was found whole. That term's leader has all of it for as long as it
     * runs, so the starts that it has outlasted are harmless.
     */
    void heardInSoundTerm(int from, Message message, boolean leading) {
        boolean leaderRuns = leading
                ? message.hasAppendReply()
                : message.hasAppend() && message.getTerm() > termBySeat.getOrDefault(Holders.seat(from), 0L);
        if (leaderRuns) {
            termBySeat.clear();
        }
    }
}
