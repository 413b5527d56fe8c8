package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.OverdueCalls;
import dev.tallowpay.overload.Trickle;
import java.time.Duration;

/**
 * The one owner of a class's spare. It pays for sends, and says how fast slots may be given.
 *
 * <p>A first attempt earns credit only while somebody waits for it, so none is saved up for the first second of trouble.
 * Where the last window's spare is unused and unbooked, a little is lent at once. That serves light traffic, where
 * earning takes long.
 */
final class SpareAccount {
    /** How a send is paid for. */
    enum Payment {
        /** By a first attempt: its own, or that of one who took its place in a queue. */
        FIRST_ATTEMPT,
        /** The same, under the ceiling. */
        TOKEN,
        CREDIT,
        LOAN,
        /** There are no first attempts to amplify. */
        IDLE,
        /** The operator lets a queue leave outside the bound. */
        CAPACITY,
        NONE
    }

    /** Times the retry share: 0.18 by default. The rest of the fifth absorbs chance and jitter. */
    private static final double EARNED = 1.08;

    /** Slots come a little slower than credit, so that the line for it stays short. */
    private static final double BOOKED = 1.02;

    /** Times a window's retry share: the most that is lent. */
    private static final double LENT = 1.02;

    /** A server may lend this part of what is left in one tick, divided by the servers. */
    private static final double LENT_AT_ONCE = 1.0 / 5;

    /** Calls that are overdue may all land in one window. They, and loans, cost this much, since they are seen late. */
    private static final double OVERDUE_COST = 1.2;

    /** For the whole fleet. With the credit it fits into the smallest window. */
    private static final double OVERDRAFT = 16;

    /** A fleet with fewer first attempts a second is no danger to anybody. */
    private static final double QUIET_RATE = 10;

    /** The retries a second that an idle or quiet fleet takes, so that its last callers can finish. */
    private static final double IDLE_RATE = 4;

    /** After so many ticks without a first attempt the fleet is idle, if it is quiet or has missed that many. */
    private static final int IDLE_TICKS = 5;

    private static final double IDLE_MISSING = 8;
    private static final long ABANDONED_TICKS = Duration.ofMinutes(1).toNanos() / Fleet.TICK_NANOS;

    private final Population marked;
    private final Population unmarked;
    private final Fleet fleet;
    private final Ceiling ceiling;
    private final SlidingWindow window = new SlidingWindow();
    private final SlidingWindow allClasses;
    private final OverdueCalls overdue;
    private final Trickle whenIdle;
    private final double ownShare;
    private double share;
    private double credit = Double.NaN;
    private double overdueShare;
    private double repaidShare;
    private double ownRate;
    private int inFlight;
    private int loansLeft;
    private int urgentLoansLeft;
    private long idleTicks;

    SpareAccount(
            Population marked, Population unmarked, Fleet fleet, SlidingWindow allClasses, double share, long now) {
        this.marked = marked;
        this.unmarked = unmarked;
        this.fleet = fleet;
        this.allClasses = allClasses;
        this.ownShare = share;
        this.share = share;
        this.ceiling = new Ceiling(marked, unmarked, now);
        this.overdue = new OverdueCalls(now);
        this.whenIdle = new Trickle(IDLE_RATE, 4 * IDLE_RATE, now);
    }

    /** The least retry share of this server and the services below. */
    double share() {
        return share;
    }

    /** Only an answer has been down the whole path; a refusal can but lower what is known. */
    void allowed(double reported, boolean wholePath) {
        share = Math.min(wholePath ? ownShare : share, reported);
    }

    /** This server's first attempts a second. */
    double ownRate() {
        return ownRate;
    }

    /**
     * Counts a first attempt, whether or not it is sent.
     *
     * @param wanted whether somebody waits for credit
     */
    void earn(Population population, boolean wanted, long waitedNanos, long now) {
        idleTicks = 0;
        if (overdue.countDue(now)) {
            overdue.count(now, inFlight, waitedNanos, ownRate / 1e9);
        }
        double ownWindow = Math.max(SlidingWindow.LEAST_CALLS / fleet.servers(), ownRate);
        overdueShare = OVERDUE_COST * overdue.most(waitedNanos, ownRate / 1e9) / ownWindow;
        if (credit() < (wanted ? 1 : 0)) {
            credit += Math.max(0, shareOf(population) - taken());
        }
    }

    private double credit() {
        credit = Double.isNaN(credit) ? fleet.phase() : credit;
        return credit;
    }

    private double taken() {
        return overdueShare + repaidShare;
    }

    /** What passed for a first attempt was a copy. It took a retry's place, and earned nothing. */
    void chargeCopy() {
        credit = Math.max(Math.min(-1, credit()), credit - 1 - EARNED * share);
    }

    /** Pays for a first attempt. */
    Payment payFirst(Population population, long now) {
        if (!population.capped()) {
            return Payment.FIRST_ATTEMPT;
        }
        return hasToken(now) ? take(Payment.TOKEN, 1) : Payment.NONE;
    }

    /**
     * Pays for one that is owed.
     *
     * @param urgent whether it may borrow what those who hold a slot will need
     * @param unlimitedIfIdle whether it is no retry of a write, and so cannot multiply
     */
    Payment payOwed(boolean urgent, boolean unlimitedIfIdle, long now) {
        if (!hasToken(now)) {
            return Payment.NONE;
        }
        if (credit() >= 1) {
            return take(Payment.CREDIT, 1);
        }
        if (loans(urgent) > 0) {
            return take(Payment.LOAN, 1);
        }
        boolean free = idle() && (unlimitedIfIdle || idleTicks > ABANDONED_TICKS || whenIdle.tryTake(now));
        return free ? take(Payment.IDLE, 1) : Payment.NONE;
    }

    /** Pays for an attempt that cannot wait. In place of a line, a small overdraft absorbs chance. */
    Payment payAtOnce(AttemptKind kind, Population population, long now) {
        if (kind == AttemptKind.FIRST && !population.capped()) {
            return Payment.FIRST_ATTEMPT;
        }
        double overdraft = kind == AttemptKind.FIRST || kind == AttemptKind.BOOKED ? OVERDRAFT / fleet.servers() : 0;
        if (!ceiling.hasToken(now, EARNED * share, taken(), overdraft)) {
            return Payment.NONE;
        }
        if (kind == AttemptKind.FIRST || credit() >= -overdraft) {
            return take(kind == AttemptKind.FIRST ? Payment.TOKEN : Payment.CREDIT, 1);
        }
        return payOwed(false, false, now);
    }

    /** Pays for a call that only finds out whether a closed path has opened. Nothing is lent for that. */
    Payment payTrial(long now) {
        if (!hasToken(now) || !(credit() >= 1 || idle())) {
            return Payment.NONE;
        }
        return take(credit >= 1 ? Payment.CREDIT : Payment.IDLE, 1);
    }

    /** The send never left this server. */
    void refund(Payment payment) {
        take(payment, -1);
        credit = Math.min(credit(), 1 + EARNED * share);
    }

    private boolean hasToken(long now) {
        return ceiling.hasToken(now, EARNED * share, taken(), 0);
    }

    private Payment take(Payment payment, int count) {
        ceiling.take(payment == Payment.FIRST_ATTEMPT || payment == Payment.CAPACITY ? 0 : count);
        if (payment == Payment.CREDIT) {
            credit -= count;
            marked.count(Stat.OWED, count);
        } else if (payment == Payment.LOAN) {
            loansLeft -= count;
            urgentLoansLeft -= count;
            marked.count(Stat.OWED, count);
            marked.count(Stat.LENT, count);
        }
        return payment;
    }

    private int loans(boolean urgent) {
        return ceiling.on() ? 0 : Math.max(0, urgent ? urgentLoansLeft : loansLeft);
    }

    /** Whether first attempts have stopped in the whole fleet, and with them the income. */
    boolean idle() {
        double baseline = marked.baseline() + unmarked.baseline();
        return idleTicks >= IDLE_TICKS
                && (baseline < QUIET_RATE || baseline * idleTicks * Fleet.TICK_NANOS / 1e9 > IDLE_MISSING);
    }

    /** Whether nothing but its own first attempts could pay for those who wait at this server. */
    boolean unfunded() {
        return !idle() && !ceiling.on() && loansLeft <= 0;
    }

    /** How many that are owed can be paid for within so long. */
    double payable(long nanos, boolean urgent) {
        double earned = (shareOf(marked) * ownRate(marked) + shareOf(unmarked) * ownRate(unmarked)) - taken() * ownRate;
        double loans = loans(urgent) * Math.min(1 / LENT_AT_ONCE, 1 + (double) nanos / Fleet.TICK_NANOS / 2);
        return (idle() ? IDLE_RATE : Math.max(0, earned)) * nanos / 1e9 + loans;
    }

    private double shareOf(Population population) {
        return population.capped() ? Math.min(EARNED * share, ceiling.share()) : EARNED * share;
    }

    private static double ownRate(Population population) {
        return Math.max(population.demand(), population.baseline() * population.part());
    }

    /** How many slots a second this server may give to a population, for about that time. */
    double slotsPerSecond(Population population, long then) {
        double each = population.cappedAt(then) ? shareOf(population) * BOOKED / EARNED : BOOKED * share;
        return population.part() * (population.steady() < QUIET_RATE ? IDLE_RATE : each * population.steady());
    }

    void sent() {
        inFlight++;
    }

    void ended() {
        inFlight--;
    }

    /** See {@link OverdueCalls#landed}. */
    void answered(long readyAt, long sentAt, long landedAt, long now) {
        overdue.landed(readyAt, sentAt, landedAt);
        overdue.answered(now - readyAt);
    }

    /** @param wanted whether somebody waits for credit; if not, what was refunded is not kept */
    void tick(long now, boolean wanted) {
        credit = wanted || credit() < 1 ? credit : credit - 1;
        ceiling.tick(fleet.informed());
        double first = counted(Stat.FIRST);
        idleTicks = first + counted(Stat.LATE) > 0 ? 0 : idleTicks + 1;
        ownRate = ownRate(marked) + ownRate(unmarked);
        window.tick(now, first, counted(Stat.OWED), counted(Stat.LENT));
        double ownClass = Math.max(SlidingWindow.LEAST_CALLS, marked.fleetDemand() + unmarked.fleetDemand());
        repaidShare = OVERDUE_COST * Math.max(window.toRepay(), allClasses.toRepay()) / ownClass;

        double unused =
                (LENT * share - overdueShare) * SlidingWindow.LEAST_CALLS - Math.max(window.owed(), allClasses.owed());
        urgentLoansLeft = ownPart(unused);
        loansLeft = ownPart(unused - marked.slots(now) - unmarked.slots(now));
    }

    private double counted(Stat stat) {
        return fleet.counts().get(marked.index, stat) + fleet.counts().get(unmarked.index, stat);
    }

    private int ownPart(double lendable) {
        return (int) (lendable * LENT_AT_ONCE / fleet.servers() + fleet.rotatingPhase());
    }
}
