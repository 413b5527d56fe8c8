package dev.tallowpay.overload;

import dev.tallowpay.overload.SurgeHold.Rank;
import dev.tallowpay.overload.TicketOffice.Standing;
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

    /** A key in doubt is to be closed within 15 s of a fault's end, and its first slot may be lost. */
    private static final long URGENT_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private final Clock clock;
    private final RefusedKeys refused;
    private final Doubts doubts;
    private final EarlyCalls early;
    private final TicketOffice tickets;
    private final SurgeHold hold;
    private final Witnesses witnesses = new Witnesses();

    /** With no first attempts there is no budget, yet the callers who are left must be able to finish. */
    private final Trickle whenDeserted;

    private int servers;
    private RetryPermits permits;

    /** For one of so many servers that callers move between. */
    public Reception(Clock clock, RefusedKeys refused, TicketOffice tickets, SurgeHold hold, int servers) {
        this.clock = clock;
        this.refused = refused;
        this.doubts = new Doubts(refused);
        this.early = new EarlyCalls(clock, refused);
        this.tickets = tickets;
        this.hold = hold;
        this.servers = servers;
        this.permits = new RetryPermits(clock, servers);
        this.whenDeserted = new Trickle(4, 16, clock.nanos());
    }

    /** Servers may have been added or removed. */
    public void resize(int servers) {
        if (servers != this.servers) {
            this.servers = servers;
            permits = new RetryPermits(clock, servers);
        }
    }

    /** Call it for every attempt, also for one that has expired. */
    public Visit recognise(Arrival attempt, TrafficClass traffic) {
        Visit visit = kindOf(attempt, traffic);
        boolean believed = believed(attempt, visit);
        // A gateway that leaves may cut off many calls of one caller.
        if (attempt.patienceNanos() > 0 && (believed || hold.anotherJustLeft())) {
            visit = countAgainstPermits(attempt, visit);
        }
        if (visit == Visit.BOOKED && !attempt.endsDoubt()) {
            traffic.slotKept();
        }
        if (visit == Visit.FIRST) {
            traffic.account(attempt).firstAttempt(hold.ownPart());
            if (unmarkedRead(attempt)) {
                traffic.unmarkedReadArrived();
            }
        } else if (visit == Visit.WALK_IN
                && believed
                && attempt.number() > 1
                && hold.mayHaveLostCallers()
                && !refused.contains(attempt.intention())) {
            // An intention that the edge remembers is in the book of the server that turned it away, or has no slot.
            traffic.account(attempt).unbookedReturn();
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
    public void dismissed(long arrivedAt, int kind) {
        hold.arrived(arrivedAt, true, 0, kind);
    }

    /**
     * Whether a caller who met silence may come now. If so, a place is kept for it.
     *
     * @param source a well-mixed hash of the address that asks; 0 if that is unknown
     */
    public boolean promiseRoom(long source) {
        return hold.hasRoom() && (permits.promise(source) || (hold.anotherJustLeft() && permits.promiseAdvance()));
    }

    /** Only callers who state their patience, as ours do, ask for room, and only their own kind earns it. */
    private Visit countAgainstPermits(Arrival attempt, Visit visit) {
        if (attempt.number() <= 1) {
            // A backlog earns nothing: its callers' seconds are over.
            if (visit == Visit.FIRST && !stale(attempt)) {
                permits.firstAttempt(hold.invitingPart());
            }
        } else if (attempt.ticket() == null && (permits.claim() || (hold.anotherJustLeft() && permits.advance()))) {
            return Visit.BOOKED;
        } else {
            permits.retryUnasked();
        }
        return visit;
    }

    private Visit kindOf(Arrival attempt, TrafficClass traffic) {
        if (attempt.endsDoubt() && refused.contains(attempt.intention())) {
            return keepsAppointment(attempt, traffic) || doubts.urgent(attempt) ? Visit.BOOKED : Visit.WALK_IN;
        }
        if (attempt.number() == 0 && attempt.endsDoubt()) {
            return Visit.FIRST;
        }
        if (attempt.number() > 1
                || attempt.ticket() != null
                || (remembers(attempt) && refused.contains(attempt.intention()))) {
            return keepsAppointment(attempt, traffic) ? Visit.BOOKED : Visit.WALK_IN;
        }
        if (isPoll(attempt) && !traffic.polls().isNew(clock.nanos())) {
            return Visit.WALK_IN;
        }
        boolean watched = hold.arrived(attempt.arrivedAt(), stale(attempt), attempt.caller(), attempt.kind());
        // A stale attempt is about to be dropped, and must not take a live caller's part of a hold with it.
        return !watched || stale(attempt) || hold.admits(rank(attempt)) ? Visit.FIRST : Visit.WALK_IN;
    }

    /** The same read may well be asked twice, so there a caller's word that it is new is taken. */
    private static boolean remembers(Arrival attempt) {
        return attempt.keyed() || attempt.endsDoubt() || attempt.number() == 0;
    }

    private static boolean unmarkedRead(Arrival attempt) {
        return !attempt.keyed() && attempt.number() == 0 && !attempt.endsDoubt();
    }

    /** A read that comes again after it was answered. Its refusal is not remembered, or all its repeats would be retries. */
    private boolean isPoll(Arrival attempt) {
        return unmarkedRead(attempt) && refused.latelyAnswered(attempt.intention());
    }

    /** A caller who comes when it was told needs no ticket. */
    private boolean keepsAppointment(Arrival retry, TrafficClass traffic) {
        String ticket = retry.ticket();
        Standing standing = ticket == null ? Standing.VOID : tickets.redeem(ticket, retry.intention());
        if (standing == Standing.FROM_BEFORE_START) {
            traffic.account(retry).unbookedReturn();
        }
        OptionalLong slot = remembers(retry) ? refused.slot(retry.intention()) : OptionalLong.empty();
        boolean onTime = standing != Standing.VOID || (slot.isPresent() && onTime(slot.getAsLong(), traffic));
        if (ticket == null && (onTime || retry.number() <= 1)) {
            refused.reliedOn(retry.intention());
        }
        if (onTime && remembers(retry)) {
            refused.vacate(retry.intention());
        }
        return onTime;
    }

    /** Callers who ignore hints come in waves, and a wave would take up all the slots of the last seconds at once. */
    private static boolean onTime(long slotInNanos, TrafficClass traffic) {
        return traffic.sparse() ? AppointmentBook.isPunctual(slotInNanos) : AppointmentBook.isDue(slotInNanos);
    }

    private boolean stale(Arrival attempt) {
        return clock.nanos() - attempt.arrivedAt() > STALE_NANOS;
    }

    private static Rank rank(Arrival first) {
        return first.number() == 0 ? Rank.UNMARKED_FIRST : Rank.MARKED_FIRST;
    }

    /**
     * A first attempt funds its class's pacer, and a retry spends from it.
     *
     * @param inFlight the calls of this class that have been passed on and have not ended
     */
    public Entry admit(Arrival attempt, Visit visit, TrafficClass traffic, int inFlight) {
        if (visit == Visit.FIRST) {
            long waited = Math.min(STALE_NANOS, clock.nanos() - attempt.arrivedAt());
            traffic.fund(hold.fundingPart(), waited, inFlight);
            return !stale(attempt) || hold.admits(rank(attempt)) ? Entry.ADMITTED : Entry.REFUSED;
        }
        boolean outsideBooks = visit == Visit.BOOKED && early.takeFreeReturn(attempt.intention());
        if (outsideBooks && !early.failing() && hold.admits(Rank.BOOKED)) {
            return Entry.AS_PROBE;
        }
        if ((visit == Visit.BOOKED && !outsideBooks)
                ? traffic.pacer().releasesBooked() && hold.admits(Rank.BOOKED)
                : releasesSpare(traffic)) {
            return Entry.ADMITTED;
        }
        return traffic.abandoned()
                        || (traffic.deserted() && (doubts.urgent(attempt) || whenDeserted.tryTake(clock.nanos())))
                ? Entry.AS_PROBE
                : Entry.REFUSED;
    }

    /** Whether one more call may go on that no first attempt and no booking has paid for. If so, it is counted. */
    public boolean releasesSpare(TrafficClass traffic) {
        return !traffic.spareIsPromised() && traffic.pacer().releasesSpare() && hold.admits(Rank.RETRY);
    }

    /** Whether a request that is stuck in a queue may go on without waiting for the end of the books. If so, it is counted. */
    public boolean releasesStuck(TrafficClass traffic) {
        return traffic.releasesBesideBooks() && hold.admits(Rank.RETRY);
    }

    /** Whether a call that has an advance from the {@link Headroom} may go on. If so, it is counted. */
    public boolean releasesAdvanced() {
        return hold.admits(Rank.RETRY);
    }

    /** Whether it is a close whose caller may not know its key's fate. */
    public boolean isUrgent(Arrival attempt) {
        return doubts.urgent(attempt);
    }

    /** If so, the spare that they earn is spent at the other servers, and none is left for this one. */
    public boolean callersMoved() {
        return hold.callersMoved();
    }

    public void answered(Arrival attempt, Visit visit, TrafficClass traffic) {
        if (visit != Visit.FIRST) {
            refused.remove(attempt.intention());
            early.retryAnswered(attempt.intention());
        }
        if (unmarkedRead(attempt)) {
            refused.noteAnswer(attempt.intention());
            if (visit != Visit.FIRST) {
                traffic.polls().retryAnswered();
            }
        }
    }

    /** Notes an attempt that met trouble. Traffic that grows in trouble does not count as usual. */
    public void troubled(Arrival attempt, Visit visit, TrafficClass traffic) {
        if (visit == Visit.FIRST) {
            traffic.account(attempt).leftUnanswered();
        }
    }

    /** For a write that may yet take effect. */
    public void leftInDoubt(Arrival write) {
        doubts.note(write, bringsTickets(write));
    }

    private static boolean bringsTickets(Arrival attempt) {
        return attempt.number() > 0 && attempt.patienceNanos() > 0;
    }

    /** For an attempt that ends without an answer. */
    public Hint seeOff(Arrival attempt, Visit visit, TrafficClass traffic) {
        long intention = attempt.intention();
        if (attempt.number() == 0 && attempt.endsDoubt()) {
            refused.add(intention, OptionalLong.empty());
            return unbooked(intention, 0);
        }
        if (unmarkedRead(attempt)) {
            traffic.polls().leftUnanswered(visit == Visit.FIRST, clock.nanos());
        }
        if (isPoll(attempt)) {
            troubled(attempt, visit, traffic);
            return unbooked(intention, 0);
        }
        // One slot for each intention over the whole edge: a caller who comes back early cannot fill the book.
        long heldSlot = visit != Visit.FIRST && remembers(attempt)
                ? refused.slot(intention).orElse(0)
                : 0;
        if (heldSlot > 0) {
            return heldSlot < patienceLeft(attempt) ? booked(intention, heldSlot) : new Hint(heldSlot, null);
        }
        troubled(attempt, visit, traffic);
        // A caller who has timed out has chosen a time of its own.
        boolean gone = attempt.deadline().expiredAt(clock.nanos() - RetryPlan.ANSWER_GRACE.toNanos());
        boolean metSilence = attempt.number() > 1 && attempt.ticket() == null && !refused.contains(intention);
        if (attempt.keyed() && (gone || metSilence)) {
            leftInDoubt(attempt);
        }
        boolean unfounded = onlyItsWord(attempt, visit) && !(hold.mayHaveLostCallers() && believed(attempt, visit));
        OptionalLong slot = gone || unfounded
                ? OptionalLong.empty()
                : traffic.book(attempt, visit, hold.invitingPart(), patienceLeft(attempt));
        if (remembers(attempt)) {
            refused.add(intention, slot, bringsTickets(attempt));
        }
        return slot.isPresent()
                ? booked(intention, slot.getAsLong())
                : unbooked(
                        intention,
                        doubts.urgent(attempt) ? 0 : traffic.account(attempt).backlogNanos());
    }

    /** For a write that came before something which it needs, and which takes under a second when all is well. */
    public Hint seeOffEarly(Arrival write, Visit visit, TrafficClass traffic) {
        if (!early.tooEarly(write.intention(), visit)) {
            return seeOff(write, visit, traffic);
        }
        refused.add(write.intention(), OptionalLong.of(EarlyCalls.WAIT_NANOS), bringsTickets(write));
        return booked(write.intention(), EarlyCalls.WAIT_NANOS);
    }

    private long patienceLeft(Arrival attempt) {
        long patience = attempt.patienceNanos() > 0 ? attempt.patienceNanos() : USUAL_PATIENCE_NANOS;
        return (doubts.urgent(attempt) ? Math.min(patience, URGENT_PATIENCE_NANOS) : patience)
                - (clock.nanos() - attempt.arrivedAt());
    }

    private Hint booked(long intention, long waitNanos) {
        return new Hint(waitNanos, tickets.issue(intention, waitNanos));
    }

    /** There is no room before the book's end, and as many again may be waiting for that. */
    private Hint unbooked(long intention, long bookedAheadNanos) {
        long from = Math.max(SHORTEST_HINT_NANOS, Math.min(bookedAheadNanos, USUAL_PATIENCE_NANOS));
        return new Hint(new SplittableRandom(intention ^ clock.nanos()).nextLong(from, 2 * from), null);
    }
}
