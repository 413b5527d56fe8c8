package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayDeque;

/** The changes of membership in a log. One is in force as soon as it is there, and is undone if it is overwritten. */
final class Memberships {
    private final ArrayDeque<Membership> uncommitted = new ArrayDeque<>();
    private Membership committed;

    Memberships(Storage log, Membership founders) {
        committed = founders;
        for (long index : log.changes()) {
            appended(log.read(index, index, 1).getFirst());
        }
    }

    /** What was kept beside the state may be ahead of the log. */
    Membership latest() {
        return uncommitted.isEmpty() ? committed : committed.orLater(uncommitted.getLast());
    }

    Membership committed() {
        return committed;
    }

    void appended(Entry entry) {
        if (Membership.isChange(entry.getPayload())) {
            uncommitted.addLast(Membership.of(
                    InPlace.parse(Batch.parser(), entry.getPayload()).getMembers()));
        }
    }

    void forgetAfter(long index) {
        uncommitted.removeIf(change -> change.at().index() > index);
    }

    /** Returns whether that commits a change. */
    boolean commitTo(long index) {
        boolean changed = false;
        while (!uncommitted.isEmpty() && uncommitted.getFirst().at().index() <= index) {
            changed |= learn(uncommitted.removeFirst());
        }
        return changed;
    }

    /** Takes a membership that is known to be committed, and returns whether it is news. */
    boolean learn(Membership known) {
        boolean news = !committed.at().covers(known.at());
        committed = committed.orLater(known);
        return news;
    }
}
