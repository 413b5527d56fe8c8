package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.Attempt.Origin;
import dev.tallowpay.overload.admission.RetryBudgetAccount.Payment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The short waits that absorb chance: of closes and other retries for the spare, and of first attempts for the ceiling. */
final class Lines {
    /** First attempts wait for the ceiling this long. A stall is noticed about as soon, so it catches few who cannot be refused in time. */
    private static final double HELD_SECONDS = 0.19;

    /** Or up to a second, if that takes in the threads of a script. Those spread over up to four servers. */
    private static final double HELD_THREADS = 64;

    /** A marked one is no retry, and finds room where unmarked ones have filled theirs. */
    private static final double MARKED_ROOM = 1.3;

    /** Slots may delay first attempts until those fill so much. */
    private static final double SLOT_ROOM = 1.2;

    /** The longest that a retry waits for the spare, if it could not outlast a stall. Any tier can then still refuse it quickly. */
    static final long BRIEF_NANOS = Duration.ofMillis(40).toNanos();

    /** Closes, and retries that could, join a line of up to this length. */
    private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

    private final RetryBudgetAccount spare;
    private final ArrayDeque<Attempt> closes = new ArrayDeque<>();
    private final ArrayDeque<Attempt> brief = new ArrayDeque<>();
    private final ArrayDeque<Attempt> patient = new ArrayDeque<>();
    private final ArrayDeque<Attempt> held = new ArrayDeque<>();

    /** Slots and chance may turn away a sixth of these, who then need the whole line. */
    private final Overflow ofMarked = new Overflow(0.2);

    /** Retries in disguise keep their line full for half a minute, and a full line only adds to everybody's wait. */
    private final Overflow ofUnmarked = new Overflow(0.02);

    Lines(RetryBudgetAccount spare) {
        this.spare = spare;
    }

    boolean isEmpty() {
        return closes.isEmpty() && brief.isEmpty() && patient.isEmpty() && held.isEmpty();
    }

    /** Pays for a retry that was told to come. It goes ahead of all who wait, except closes. */
    Payment payExpected(Attempt expected, long now) {
        return closes.isEmpty() && !crowdsOut(expected) ? spare.payExpected(now) : Payment.NONE;
    }

    /** Under the ceiling, a slot takes an unmarked first attempt's place. Where those are too few, it must not cost a marked one's. */
    private boolean crowdsOut(Attempt told) {
        boolean ofMarkedOnes = !spare.unmarkedMakeRoom() && held.size() > SLOT_ROOM * cutBy(ofMarked, heldRoom()) + 1;
        // Only those whose dates prove them new can make the line longer than this.
        return (told.population.capped() && ofMarkedOnes) || held.size() > MARKED_ROOM * heldRoom() + 1;
    }

    /** Lets an attempt that is owed wait, if it will be paid for in time. */
    boolean takes(Attempt owed, long now) {
        boolean close = owed.arrival.endsDoubt();
        AttemptKind kind = owed.waitsAs();
        boolean urgent = kind.told();
        boolean waitsLong = close || kind == AttemptKind.ROUNDED || WaitQueue.isPatient(owed.arrival);
        ArrayDeque<Attempt> line = close ? closes : waitsLong ? patient : brief;
        long remaining = owed.deadline().remainingNanos(now);
        long longest = waitsLong ? Math.min(LONG_NANOS, remaining / 2) : BRIEF_NANOS;
        int ahead = closes.size() + (close ? 0 : brief.size() + patient.size());
        // Where credit is slow, nobody could ever wait for it. So one may, if that will take no more than a third of
        // its time.
        boolean inTime = ahead == 0
                ? spare.payable(remaining / 3, urgent) >= 1
                : spare.payable((long) (kind.part() * longest), urgent) > ahead;
        boolean yields = !close && (urgent ? crowdsOut(owed) : !held.isEmpty());
        return inTime && !yields && line.add(owed);
    }

    /** Lets a first attempt wait for the ceiling, if there is room. */
    boolean holds(Attempt first, long now) {
        if (first.date.proves() && held.size() < MARKED_ROOM * heldRoom() + 2 * spare.provenRoom(first)) {
            // Those ahead of it may be retries, so it goes past them rather than run out of time.
            return outlastsHeld(first, now) ? held.offerLast(first) : held.offerFirst(first);
        }
        boolean repeat = first.kind == AttemptKind.REPEAT;
        boolean marked = first.arrival.number() > 0;
        Overflow overflow = marked ? ofMarked : ofUnmarked;
        double room = cutBy(overflow, repeat ? roomAt(spare.repeatsPerSecond()) - 2 : heldRoom());
        if (held.size() < room * (marked ? MARKED_ROOM : 1)) {
            tookIn(first);
            return outlastsHeld(first, now) && held.add(first);
        }
        if (!repeat && !WaitQueue.isPatient(first.arrival)) {
            overflow.turnedAway(roomAt(spare.tokenRate()));
        }
        return false;
    }

    private double cutBy(Overflow overflow, double room) {
        double perSecond = spare.tokenRate();
        return spare.underCeiling() && overflow.lasts(roomAt(perSecond))
                ? Math.min(room, 1 + perSecond * BRIEF_NANOS / 1e9)
                : room;
    }

    /** A first attempt was sent as it came, or found room. */
    void tookIn(Attempt first) {
        if (first.needsToken() || !spare.underCeiling()) {
            ofMarked.tookIn();
            ofUnmarked.tookIn();
        }
    }

    double heldRoom() {
        return roomAt(spare.tokensPerSecond());
    }

    private double roomAt(double perSecond) {
        return Math.max(
                HELD_SECONDS * perSecond,
                Math.min(HELD_THREADS * Math.max(0.25, spare.part()), 2 + Math.floor(perSecond)));
    }

    /** Those whom a ceiling held must not leave in a bunch when it ends. So each newcomer's send goes to the oldest. */
    boolean changesPlaces(Attempt first, long now) {
        Attempt oldest = held.peekFirst();
        if (oldest == null || oldest.needsToken() || first.needsToken() || !outlastsHeld(first, now)) {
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
        boolean sentAll = send(closes, true, now) && send(brief, true, now) && send(patient, true, now);
        while (!brief.isEmpty() && now - brief.getFirst().takenAt >= BRIEF_NANOS) {
            brief.removeFirst().refuse(Reason.RETRY_BUDGET);
        }
        return sentAll;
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
        if (next.needsToken()) {
            return spare.payToken(now);
        }
        // One whose own ceiling has ended must not wait for credit ahead of those who wait for tokens.
        if (next.kind == AttemptKind.FIRST && spare.underCeiling()) {
            return spare.payLeftOver(now);
        }
        if (!mayUseSpare) {
            return Payment.NONE;
        }
        if (next.arrival.endsDoubt()) {
            return spare.payClose(now);
        }
        if (next.kind == AttemptKind.UNBOOKED) {
            return spare.payFromTheRest(false, now);
        }
        Payment payment = switch (next.kind) {
            case BOOKED, INVITED -> payExpected(next, now);
            case ROUNDED -> spare.payRounded(now);
            default -> Payment.NONE;
        };
        return payment == Payment.NONE ? spare.payOwed(next.kind.told(), next.kind.unseen(), now) : payment;
    }

    /** Looks only at those who can still be refused quickly. They are the newest of each line. */
    List<Attempt> removeRefusable(Predicate<Attempt> leaves, long now) {
        List<Attempt> removed = new ArrayList<>();
        for (ArrayDeque<Attempt> line : List.of(closes, brief, patient, held)) {
            ArrayDeque<Attempt> newest = new ArrayDeque<>();
            while (!line.isEmpty() && now - line.getLast().takenAt < Scheduler.QUICK_NANOS) {
                newest.addFirst(line.removeLast());
            }
            for (Attempt attempt : newest) {
                boolean goes = now - attempt.arrivedAt() < Scheduler.QUICK_NANOS && leaves.test(attempt);
                (goes ? removed : line).add(attempt);
            }
        }
        return removed;
    }

    List<Attempt> removeIf(Predicate<Attempt> leaves) {
        List<Attempt> removed = new ArrayList<>();
        for (ArrayDeque<Attempt> line : List.of(closes, brief, patient, held)) {
            line.removeIf(attempt -> leaves.test(attempt) && removed.add(attempt));
        }
        return removed;
    }
}
