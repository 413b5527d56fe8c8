package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.admission.Attempt.Origin;
import dev.tallowpay.overload.admission.SpareAccount.Payment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The short waits that absorb chance: of closes and other retries for the spare, and of first attempts for the ceiling. */
final class Lines {
    /** First attempts wait for the ceiling this long. */
    private static final double HELD_SECONDS = 0.25;

    /** Or up to a second, if that takes in the threads of a script. */
    private static final double HELD_THREADS = 64;

    private final SpareAccount spare;
    private final ArrayDeque<Attempt> closes = new ArrayDeque<>();
    private final ArrayDeque<Attempt> retries = new ArrayDeque<>();
    private final ArrayDeque<Attempt> held = new ArrayDeque<>();

    Lines(SpareAccount spare) {
        this.spare = spare;
    }

    boolean isEmpty() {
        return closes.isEmpty() && retries.isEmpty() && held.isEmpty();
    }

    /** Lets an attempt that is owed wait, if it will be paid for in time. */
    boolean takes(Attempt owed, long now) {
        boolean close = owed.arrival.endsDoubt();
        AttemptKind kind = close ? AttemptKind.BOOKED : owed.kind;
        long wait = kind.longestWaitNanos(owed.deadline().remainingNanos(now));
        int ahead = closes.size() + (close ? 0 : retries.size());
        if ((kind != AttemptKind.BOOKED && !held.isEmpty()) || ahead >= Math.max(1, spare.payable(wait, close))) {
            return false;
        }
        (close ? closes : retries).addLast(owed);
        return true;
    }

    /** Lets a first attempt wait for the ceiling, if there is room. */
    boolean holds(Attempt first, long now) {
        return outlastsHeld(first, now) && held.size() < heldRoom() && held.add(first);
    }

    double heldRoom() {
        return Math.max(HELD_SECONDS * spare.ownRate(), Math.min(HELD_THREADS, 2 + spare.ownRate()));
    }

    /** Those whom a ceiling held must not leave in a bunch when it ends. So each newcomer's send goes to the oldest. */
    boolean changesPlaces(Attempt first, long now) {
        Attempt oldest = held.peekFirst();
        if (oldest == null || oldest.population.capped() || first.population.capped() || !outlastsHeld(first, now)) {
            return false;
        }
        held.addLast(first);
        held.removeFirst().send(Origin.LINE, Payment.FIRST_ATTEMPT, now);
        return true;
    }

    private boolean outlastsHeld(Attempt first, long now) {
        Attempt oldest = held.peekFirst();
        return oldest == null || first.deadline().remainingNanos(now) > 2 * (now - oldest.arrivedAt());
    }

    /** Says whether none is left. */
    boolean sendRetries(long now) {
        return send(closes, true, now) && send(retries, true, now);
    }

    /** Says whether none is left. */
    boolean sendHeld(boolean mayUseSpare, long now) {
        return send(held, mayUseSpare, now);
    }

    private boolean send(ArrayDeque<Attempt> line, boolean mayUseSpare, long now) {
        for (Attempt next = line.peekFirst(); next != null; next = line.peekFirst()) {
            if (next.overAt(now)) {
                line.removeFirst().refuse(Reason.EXPIRED);
                continue;
            }
            Payment payment = pay(next, mayUseSpare, now);
            if (payment == Payment.NONE) {
                return false;
            }
            line.removeFirst().send(Origin.LINE, payment, now);
        }
        return true;
    }

    private Payment pay(Attempt next, boolean mayUseSpare, long now) {
        if (next.kind == AttemptKind.FIRST && next.population.capped()) {
            return spare.payFirst(next.population, now);
        }
        boolean close = next.arrival.endsDoubt();
        return mayUseSpare ? spare.payOwed(close, close || next.kind.unseen(), now) : Payment.NONE;
    }

    /** Refuses those who would be over by then. */
    void expire(long by) {
        List<Attempt> over = new ArrayList<>();
        for (ArrayDeque<Attempt> line : List.of(closes, retries, held)) {
            line.removeIf(attempt -> attempt.overAt(by) && over.add(attempt));
        }
        over.forEach(attempt -> attempt.refuse(Reason.EXPIRED));
    }
}
