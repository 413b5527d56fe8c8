package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/** Tells retries from first attempts as they come in, and books their return as they go out. Not thread-safe. */
public final class Reception {
    /** Whether an attempt goes on. */
    public enum Entry {
        ADMITTED,
        /** A retry outside the budget. It travels as a probe, or the budgets further down would turn it back. */
        AS_PROBE,
        REFUSED
    }

    /** Assumed of a caller who does not say. */
    private static final long USUAL_PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();
    private static final long SHORTEST_HINT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LEAST_HINT_SPREAD_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final IntentionSet unanswered;
    private final TicketOffice tickets;
    private final SurgeHold unmarkedHold;
    private final SurgeHold markedHold;
    private final Arrears arrears;

    /** With no first attempts there is no budget, yet the callers who are left must be able to finish. */
    private final Trickle whenDeserted;

    public Reception(Clock clock, IntentionSet unanswered, SurgeHold unmarkedHold, SurgeHold markedHold) {
        this.clock = clock;
        this.unanswered = unanswered;
        this.tickets = new TicketOffice(clock);
        this.unmarkedHold = unmarkedHold;
        this.markedHold = markedHold;
        this.arrears = new Arrears(clock);
        this.whenDeserted = new Trickle(4, 16, clock.nanos());
    }

    public Visit recognise(Arrival attempt) {
        if (attempt.number() == 0 && attempt.endsDoubt()) {
            return Visit.FIRST;
        }
        if (attempt.ticket() != null) {
            return tickets.redeem(attempt.ticket(), attempt.intention()) ? Visit.BOOKED : Visit.WALK_IN;
        }
        // The same read may well be asked twice, so there a caller's word that it is new is taken.
        boolean newRead = attempt.number() == 1 && !attempt.keyed();
        if (attempt.number() > 1 || (!newRead && unanswered.contains(attempt.intention()))) {
            return Visit.WALK_IN;
        }
        boolean late = arrears.isLate(attempt.arrivedAt());
        if (clock.nanos() - attempt.arrivedAt() > STALE_NANOS) {
            // It is about to be dropped, and must not take a live caller's share of a hold with it.
            return Visit.FIRST;
        }
        boolean surge = (attempt.number() == 0 ? unmarkedHold : markedHold).isSurge();
        return late || surge ? Visit.WALK_IN : Visit.FIRST;
    }

    /** A first attempt funds its path's budget, and a retry spends it. */
    public Entry admit(Visit visit, RetryPath path) {
        if (visit == Visit.FIRST) {
            path.fund();
            return Entry.ADMITTED;
        }
        if (path.admits(visit)) {
            return Entry.ADMITTED;
        }
        return path.deserted() && whenDeserted.tryTake(clock.nanos()) ? Entry.AS_PROBE : Entry.REFUSED;
    }

    public void answered(Arrival attempt, Visit visit) {
        if (visit != Visit.FIRST) {
            unanswered.remove(attempt.intention());
        }
    }

    /** For an attempt that ends without an answer. */
    public Hint seeOff(Arrival attempt, Visit visit, RetryPath path) {
        if (attempt.number() == 0 && attempt.endsDoubt()) {
            return new Hint(SHORTEST_HINT_NANOS, null);
        }
        // One slot for each intention over the whole edge: a caller who comes back early cannot fill the book.
        boolean holdsSlot = visit == Visit.WALK_IN && unanswered.contains(attempt.intention());
        if (attempt.keyed() || attempt.number() == 0) {
            unanswered.add(attempt.intention());
        }
        if (visit == Visit.WALK_IN && !holdsSlot && attempt.number() == 1) {
            // Part of a surge: it was held up on the way, beside others whose callers have timed out.
            return afterOwnSilence(attempt);
        }
        OptionalLong wait = holdsSlot ? OptionalLong.empty() : path.book(patienceLeft(attempt));
        return hint(attempt, wait, path.backlogNanos());
    }

    /**
     * For an attempt that expired before this process could read it. Most such callers have timed out
     * and chosen a time of their own; those who are still listening are spread in the same way, since
     * booking them on top would fill the same seconds twice.
     */
    public Hint afterOwnSilence(Arrival attempt) {
        if (attempt.number() == 0) {
            unanswered.add(attempt.intention());
        }
        long patience = attempt.patienceNanos() > 0
                ? attempt.patienceNanos() - attempt.deadline().remainingNanos(attempt.arrivedAt())
                : USUAL_PATIENCE_NANOS;
        OptionalLong wait = RetryPlan.afterSilence(patience, ThreadLocalRandom.current());
        return hint(attempt, wait, 0);
    }

    private long patienceLeft(Arrival attempt) {
        long patience = attempt.patienceNanos() > 0 ? attempt.patienceNanos() : USUAL_PATIENCE_NANOS;
        return patience - (clock.nanos() - attempt.arrivedAt());
    }

    private Hint hint(Arrival attempt, OptionalLong wait, long backlogNanos) {
        if (wait.isEmpty()) {
            long spread = Math.max(LEAST_HINT_SPREAD_NANOS, Math.min(backlogNanos, USUAL_PATIENCE_NANOS));
            return new Hint(SHORTEST_HINT_NANOS + ThreadLocalRandom.current().nextLong(spread), null);
        }
        return new Hint(wait.getAsLong(), tickets.issue(attempt.intention(), wait.getAsLong()));
    }
}
