package dev.tallowpay.overload;

import dev.tallowpay.overload.SurgeHold.Rank;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.SplittableRandom;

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
    private final SurgeHold hold;
    private final Vacancies vacancies;
    private final Witnesses witnesses = new Witnesses();

    /** With no first attempts there is no budget, yet the callers who are left must be able to finish. */
    private final Trickle whenDeserted;

    /** For an edge of one server. */
    public Reception(Clock clock, IntentionSet unanswered, SurgeHold hold) {
        this(clock, unanswered, hold, 1);
    }

    public Reception(Clock clock, IntentionSet unanswered, SurgeHold hold, int servers) {
        this.clock = clock;
        this.unanswered = unanswered;
        this.tickets = new TicketOffice(clock);
        this.hold = hold;
        this.vacancies = new Vacancies(clock, servers);
        this.whenDeserted = new Trickle(4, 16, clock.nanos());
    }

    /** Call it for every attempt, also for one that has expired. */
    public Visit recognise(Arrival attempt, RetryPath path) {
        Visit visit = kindOf(attempt);
        boolean believed = believed(attempt, visit);
        if (attempt.patienceNanos() > 0 && believed) {
            visit = countAgainstVacancies(attempt, visit);
        }
        if (visit == Visit.FIRST) {
            path.note(attempt, account -> account.firstAttempt(hold.ownPart()));
        } else if (visit == Visit.WALK_IN
                && believed
                && attempt.number() > 1
                && hold.mayHaveLostCallers()
                && !unanswered.contains(attempt.intention())) {
            // An intention that the edge remembers is in the book of the server that turned it away, or has no slot.
            path.note(attempt, ReturnAccount::unbookedReturn);
        }
        return visit;
    }

    /** Anybody can claim to retry, so one caller's word must not take everybody's slots. */
    private boolean believed(Arrival attempt, Visit visit) {
        return !onlyItsWord(attempt, visit) || witnesses.believes(attempt.caller(), clock.nanos());
    }

    private static boolean onlyItsWord(Arrival attempt, Visit visit) {
        return visit == Visit.WALK_IN && (attempt.number() > 1 || attempt.ticket() != null);
    }

    /** Counts an attempt that is refused unread. It did come, so it is not missing, and its gateway was not silent. */
    public void dismissed(long arrivedAt) {
        hold.arrived(arrivedAt, true);
    }

    /**
     * Whether a caller who met silence may come now. If so, a place is kept for it.
     *
     * @param source a well-mixed hash of the address that asks; 0 if that is unknown
     */
    public boolean promiseRoom(long source) {
        return hold.hasRoom() && vacancies.promise(source);
    }

    /** Only callers who state their patience, as ours do, ask for room, and only their own kind earns it. */
    private Visit countAgainstVacancies(Arrival attempt, Visit visit) {
        if (attempt.number() <= 1) {
            // A backlog earns nothing: its callers' seconds are over.
            if (visit == Visit.FIRST && !stale(attempt)) {
                vacancies.firstAttempt(clock.nanos() - attempt.arrivedAt(), hold.invitingPart());
            }
        } else if (attempt.ticket() == null && vacancies.claim()) {
            return Visit.BOOKED;
        } else {
            vacancies.retryUnasked();
        }
        return visit;
    }

    private Visit kindOf(Arrival attempt) {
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
        hold.arrived(attempt.arrivedAt(), stale(attempt));
        // A stale attempt is about to be dropped, and must not take a live caller's part of a hold with it.
        return stale(attempt) || hold.admits(rank(attempt)) ? Visit.FIRST : Visit.WALK_IN;
    }

    private boolean stale(Arrival attempt) {
        return clock.nanos() - attempt.arrivedAt() > STALE_NANOS;
    }

    private static Rank rank(Arrival first) {
        return first.number() == 0 ? Rank.UNMARKED_FIRST : Rank.MARKED_FIRST;
    }

    /** A first attempt funds its path's budget, and a retry spends it. */
    public Entry admit(Arrival attempt, Visit visit, RetryPath path) {
        if (visit == Visit.FIRST) {
            path.fund(hold.fundingPart());
            return !stale(attempt) || hold.admits(rank(attempt)) ? Entry.ADMITTED : Entry.REFUSED;
        }
        if (path.admits(visit, clock.nanos() - attempt.arrivedAt()) && hold.admits(Rank.RETRY)) {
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
        // Nothing will fund a deserted flow's retries, so there an intention must in the end be forgotten.
        if ((attempt.keyed() || attempt.number() == 0) && !(holdsSlot && path.deserted())) {
            unanswered.add(attempt.intention());
        }
        if (visit == Visit.FIRST) {
            path.note(attempt, ReturnAccount::leftUnanswered);
        }
        // A caller who has timed out has chosen a time of its own.
        boolean gone = attempt.deadline().expiredAt(clock.nanos() - RetryPlan.ANSWER_GRACE.toNanos());
        boolean unfounded = onlyItsWord(attempt, visit) && !(hold.mayHaveLostCallers() && believed(attempt, visit));
        OptionalLong wait = holdsSlot || gone || unfounded
                ? OptionalLong.empty()
                : path.book(attempt, hold.invitingPart(), patienceLeft(attempt));
        return hint(attempt, wait, path.backlogNanos());
    }

    private long patienceLeft(Arrival attempt) {
        long patience = attempt.patienceNanos() > 0 ? attempt.patienceNanos() : USUAL_PATIENCE_NANOS;
        return patience - (clock.nanos() - attempt.arrivedAt());
    }

    private Hint hint(Arrival attempt, OptionalLong wait, long backlogNanos) {
        if (wait.isEmpty()) {
            long spread = Math.max(LEAST_HINT_SPREAD_NANOS, Math.min(backlogNanos, USUAL_PATIENCE_NANOS));
            return new Hint(
                    SHORTEST_HINT_NANOS + new SplittableRandom(attempt.intention() ^ clock.nanos()).nextLong(spread),
                    null);
        }
        return new Hint(wait.getAsLong(), tickets.issue(attempt.intention(), wait.getAsLong()));
    }
}
