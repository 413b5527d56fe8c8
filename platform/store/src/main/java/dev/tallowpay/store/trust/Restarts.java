package dev.tallowpay.store.trust;

import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Clearance;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Start;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The starts of a group's replicas since its history was last known to be whole. A disk can have been exchanged only then,
 * and a group makes up for one seat's by itself. No replica votes before it has made itself known to the others, so a new
 * leader has heard of every start that matters to its election. A replica passes its doubt on with every message, so that no
 * restart forgets it, and a leader without any ends it.
 *
 * <p>A leader whose own doubt ends names the starts that it has cleared. That is passed on too, so a replica that missed it
 * cannot bring the same doubt back. Each start has a random name, so no clearance covers a later one.
 */
final class Restarts {
    /** Bounds the messages of a group that restarts again and again while in doubt. */
    private static final int MOST_STARTS = 64;

    private final Start own;
    private final Set<Start> starts = new HashSet<>();

    /** For each seat, the term in which this replica last heard it start. */
    private final Map<Integer, Long> termBySeat = new HashMap<>();

    /** A doubt whose starts are not all known by name, which no clearance ends. */
    private boolean namelessDoubt;

    private Clearance clearance = Clearance.getDefaultInstance();

    /** @param name of this start: random, and not 0 */
    Restarts(int self, long name) {
        own = startOf(self, name);
        starts.add(own);
    }

    private static Start startOf(int replica, long name) {
        return Start.newBuilder()
                .setSeat(SeatPlacement.seat(replica))
                .setName(name)
                .build();
    }

    boolean mayHaveLostWrites() {
        return namelessDoubt
                || (starts.size() > 1
                        && starts.stream().map(Start::getSeat).distinct().count() > 1);
    }

    Set<Start> uncleared() {
        return Set.copyOf(starts);
    }

    /**
     * A leader without doubt has the whole history for as long as it runs, so the starts that it has outlasted are
     * harmless. One that has yet to catch up makes itself known again as soon as it has no leader.
     *
     * @param term this replica's
     * @param caughtUp whether this replica has rejoined
     */
    void hear(int from, Message message, long term, boolean caughtUp) {
        if (message.hasClearance()) {
            adopt(message.getClearance());
        }
        if (message.getDoubt()) {
            namelessDoubt |= message.getDoubtedCount() == 0;
            message.getDoubtedList().forEach(this::note);
        }
        if (message.hasInquiry() || isOfAStart(message)) {
            termBySeat.put(SeatPlacement.seat(from), Math.max(term, message.getTerm()));
            note(startOf(from, message.getStart()));
        } else if (message.hasAppend()
                && !message.getDoubt()
                && caughtUp
                && message.getTerm() >= term
                && message.getTerm() > termBySeat.getOrDefault(SeatPlacement.seat(from), 0L)) {
            forget();
        }
    }

    private void note(Start start) {
        if (starts.contains(start) || clearance.getStartsList().contains(start)) {
            return;
        }
        if (starts.size() < MOST_STARTS) {
            starts.add(start);
        } else {
            namelessDoubt = true;
        }
    }

    /** Whether it is the report of a replica that is itself waiting for reports. */
    static boolean isOfAStart(Message message) {
        return message.getReport().hasAncestry() && !message.getReport().getAdmitted();
    }

    /** For a leader that has committed its opening, and whose history has been found whole after these starts. */
    void clear(Set<Start> harmless, Position logEnd) {
        adopt(Clearance.newBuilder()
                .setTerm(logEnd.term())
                .setIndex(logEnd.index())
                .addAllStarts(
                        harmless.stream().filter(start -> start.getName() != 0).toList())
                .build());
    }

    private void adopt(Clearance heard) {
        heard.getStartsList().forEach(starts::remove);
        if (heard.getStartsCount() > 0
                && new Position(heard.getIndex(), heard.getTerm())
                        .covers(new Position(clearance.getIndex(), clearance.getTerm()))) {
            clearance = heard;
        }
    }

    /** Returns the same message if there is nothing to add. */
    Message annotate(Message message, boolean doubt) {
        boolean ofAStart = message.hasInquiry() || message.hasReport();
        boolean cleared = carriesClearance(message);
        if (!doubt && !ofAStart && !cleared) {
            return message;
        }
        Message.Builder annotated = message.toBuilder().setDoubt(doubt);
        if (doubt && !namelessDoubt) {
            annotated.addAllDoubted(starts);
        }
        if (ofAStart) {
            annotated.setStart(own.getName());
        }
        if (cleared) {
            annotated.setClearance(clearance);
        }
        return annotated.build();
    }

    /** Whoever takes the next entry has it, and tells any candidate. So once that entry commits, every later leader does. */
    private boolean carriesClearance(Message message) {
        return clearance.getStartsCount() > 0
                && !message.hasAppendReply()
                && (!message.hasAppend() || message.getAppend().getPreviousIndex() <= clearance.getIndex());
    }

    void forget() {
        starts.clear();
        termBySeat.clear();
        namelessDoubt = false;
    }
}
