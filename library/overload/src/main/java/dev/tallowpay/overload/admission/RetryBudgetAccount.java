package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Trickle;
import java.time.Duration;

/**
 * The one owner of a class's retry budget, its spare. It pays for sends, and says how fast slots may be given.
 *
 * <p>A first attempt earns credit only while somebody waits for it, so none is saved up for the first second of trouble.
 * A retry that comes when told may overdraw it, and where earning takes long there are {@link Loans}.
 */
final class RetryBudgetAccount {
    /** How a send is paid for. */
    enum Payment {
        /** By a first attempt: its own, or that of one who took its place in a queue. */
        FIRST_ATTEMPT,
        /** The same, under the ceiling. */
        TOKEN,
        /** A retry that was told to come takes a first attempt's place under the ceiling. */
        SLOT,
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

    /** Calls that are overdue may all land in one window. They, and loans, cost this much, since they are seen late. */
    static final double OVERDUE_COST = 1.2;

    /** With the credit it fits into the smallest window. */
    private static final double OVERDRAFT = 16;

    /** The same for the ceiling, whose tokens come several times as fast as slots. */
    private static final double TOKEN_OVERDRAFT = 3;

    /** In heavy traffic, an account may be overdrawn by the first attempts of so many seconds. */
    private static final double OVERDRAFT_SECONDS = 0.008;

    /** Slots leave at least this part of the usual earnings unbooked. */
    private static final double UNBOOKED = 0.03;

    private static final double USUAL_TICKS = 50;
    private static final double LONGEST_HICCUP_TICKS = 30;

    /** In sends a second. */
    private static final double SLOW_EARNINGS = 4;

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
    private final RefusedReads reads;
    private final Fleet fleet;
    private final Ceiling ceiling;
    private final Loans loans;
    private final Answers answers;
    private final OverdueCalls overdue;
    private final Trickle whenIdle;
    private final double ownShare;
    private double share;
    private double credit = Double.NaN;
    private double forSecondCalls;
    private double overdueShare;
    private double ownRate;

    /** How many of a window's calls are this account's. */
    private double ownWindow = SlidingWindow.LEAST_CALLS;

    /** How low the credit may go in this tick. */
    private double floor;

    /** What could still be sent in this tick if first attempts earned in full, as they do without a ceiling. */
    private double forSlots;

    /** What the accounts of all servers and classes would be overdrawn by if they were one. */
    private double jointOverdraft;

    /** What overdue calls and copies take of each first attempt's earnings in calm times. */
    private double alwaysOverdue;

    private double usuallyCopied;

    private int copies;

    private long idleTicks;

    /** A first attempt here counts as one. */
    private long ticksSinceTrial;

    RetryBudgetAccount(
            Population marked,
            Population unmarked,
            RefusedReads reads,
            Answers answers,
            Fleet fleet,
            SlidingWindow allClasses,
            double share,
            long now) {
        this.marked = marked;
        this.unmarked = unmarked;
        this.fleet = fleet;
        this.loans = new Loans(marked, unmarked, fleet, allClasses);
        this.ownShare = share;
        this.share = share;
        this.ceiling = new Ceiling(marked, unmarked, reads, now);
        this.reads = reads;
        this.answers = answers;
        this.overdue = answers.overdue();
        this.whenIdle = new Trickle(IDLE_RATE, 2, now);
    }

    /** The least retry share of this server and the services below. */
    double share() {
        return share;
    }

    /** Only an answer has been down the whole path; a refusal can but lower what is known. */
    void allowed(double reported, boolean wholePath) {
        share = Math.min(wholePath ? ownShare : share, reported);
    }

    /** How many of this server's first attempts a second the ceiling lets pass, about. */
    double tokensPerSecond() {
        return ownRate * Math.max(0, 1 - taken());
    }

    /** The same, exactly and just now. It is far less in a surge, and lags when traffic moves here. */
    double tokenRate() {
        return ceiling.rate(EARNED * share, taken());
    }

    /**
     * Counts a first attempt, whether or not it is sent.
     *
     * @param wanted whether somebody waits for credit
     */
    void earn(Population population, Dates.Finding date, boolean wanted, long waitedNanos, long now) {
        idleTicks = 0;
        ticksSinceTrial = 0;
        // The ceiling spreads a bunch that lay unread, so it does not land at once.
        countOverdue(population.capped() && date != Dates.Finding.NEW ? 0 : waitedNanos, now);
        if (date.proves() && population.capped()) {
            ceiling.prove(population, date == Dates.Finding.NEW, now, EARNED * share, taken());
        }
        forSlots += Math.max(0, EARNED * share - taken());
        if (credit() < (wanted ? 1 : 0)) {
            credit += Math.max(0, shareOf(population) - taken());
        }
    }

    /** How many more may wait for the ceiling, if its date proves it new. */
    double provenRoom(Attempt first) {
        return first.date.proves() ? ceiling.slack(first.population) : 0;
    }

    /** A backlog that is being read earns nothing, but the traffic has not stopped. */
    void notIdle() {
        idleTicks = 0;
    }

    private void countOverdue(long waitedNanos, long now) {
        if (overdue.countDue(now)) {
            overdue.count(now, answers.inFlight(), waitedNanos, ownRate / 1e9);
        }
        overdueShare = OVERDUE_COST * overdue.most(waitedNanos, ownRate / 1e9) / ownWindow;
    }

    private double credit() {
        credit = Double.isNaN(credit) ? fleet.phase() : credit;
        return credit;
    }

    private double taken() {
        return overdueShare + loans.repaidShare();
    }

    /** What passed for a first attempt was a copy. It took a retry's place, and earned nothing. */
    void chargeCopy() {
        copies++;
        ceiling.take(1);
        credit = Math.max(-mostOverdrawn() - 1, credit() - 1 - EARNED * share);
    }

    /** Second calls have a spare of their own, which first calls cannot use. Beyond it, each costs what its send did. */
    void chargeSecondCall(Payment ofSend) {
        if (ofSend == Payment.FIRST_ATTEMPT || ofSend == Payment.TOKEN) {
            forSecondCalls = Math.min(OVERDRAFT / fleet.servers() + 1, forSecondCalls + EARNED * share);
        } else if (forSecondCalls >= 1) {
            forSecondCalls--;
        } else {
            take(ofSend, 1);
        }
    }

    /** Pays for an attempt that answers to the ceiling. */
    Payment payToken(long now) {
        return hasToken(now, 0) ? take(Payment.TOKEN, 1) : Payment.NONE;
    }

    /** Pays for one whose own ceiling has ended before the other. It comes on top of the new ones, so the spare is charged too. */
    Payment payLeftOver(long now) {
        return hasToken(now, 0) ? take(Payment.SLOT, 1) : Payment.NONE;
    }

    /**
     * Pays for one that is owed.
     *
     * @param urgent whether it is a close or holds a slot, and so may borrow what is kept for those
     * @param unlimitedIfIdle whether it is no retry of a write, and so cannot multiply
     */
    Payment payOwed(boolean urgent, boolean unlimitedIfIdle, long now) {
        if (!hasToken(now, 0) && (ceiling.on() || !urgent)) {
            return Payment.NONE;
        }
        if (credit() >= 1 && !loans.lentOut()) {
            return take(Payment.CREDIT, 1);
        }
        if (!ceiling.on() && loans.left(urgent) > 0) {
            return take(Payment.LOAN, 1);
        }
        boolean free = idle() && (unlimitedIfIdle || idleTicks > ABANDONED_TICKS || whenIdle.tryTake(now));
        return free ? take(Payment.IDLE, 1) : Payment.NONE;
    }

    /** A queue, or callers who ignore hints, take all that is left for half a minute. So they go only as fast as slots come. */
    Payment payFromTheRest(boolean unlimitedIfIdle, long now) {
        Payment payment = loans.keptForCloses() ? Payment.NONE : payOwed(false, unlimitedIfIdle, now);
        credit -= payment == Payment.CREDIT ? EARNED - 1 : 0;
        return payment;
    }

    /** Pays for an attempt that cannot wait. In place of a line, a small overdraft absorbs chance. */
    Payment payAtOnce(Attempt attempt, long now) {
        AttemptKind kind = attempt.kind;
        if (kind == AttemptKind.FIRST && !attempt.needsToken()) {
            return Payment.FIRST_ATTEMPT;
        }
        double overdraft = kind.part() * Math.max(1, OVERDRAFT / fleet.servers());
        if (!hasToken(now, overdraft + provenRoom(attempt))) {
            return Payment.NONE;
        }
        if (kind == AttemptKind.FIRST || kind == AttemptKind.REPEAT) {
            return take(Payment.TOKEN, 1);
        }
        return credit() >= -overdraft ? take(Payment.CREDIT, 1) : payOwed(kind.told(), kind.unseen(), now);
    }

    /**
     * Pays for a retry that was told to come now. Those come more slowly than credit, so an overdraft absorbs their chance, and
     * they need no line. Under a ceiling less is earned than was booked, so first attempts make room for them.
     */
    Payment payExpected(long now) {
        boolean passesCeiling = hasToken(now, TOKEN_OVERDRAFT) || !ceiling.on();
        if (!passesCeiling || loans.lentOut()) {
            return Payment.NONE;
        }
        if (ceiling.on() && forSlots > 0) {
            return take(Payment.SLOT, 1);
        }
        return credit() > floor ? take(Payment.CREDIT, 1) : Payment.NONE;
    }

    /** The same for one that may be part of a bunch, which must leave the others half of the overdraft. */
    Payment payRounded(long now) {
        return credit() > -OVERDRAFT_SECONDS * ownWindow / 2 ? payExpected(now) : Payment.NONE;
    }

    /** Pays for a close, which need not wait until an overdraft has been repaid. */
    Payment payClose(long now) {
        return credit() - 1 >= floor && !loans.lentOut() && hasToken(now, TOKEN_OVERDRAFT + 1)
                ? take(Payment.CREDIT, 1)
                : payOwed(true, true, now);
    }

    boolean underCeiling() {
        return ceiling.on();
    }

    /** Whether the ceiling holds enough unmarked first attempts for every slot to take the place of one. */
    boolean unmarkedMakeRoom() {
        return unmarked.capped() && unmarked.baseline() >= EARNED * share * marked.baseline();
    }

    private boolean earnsSlowly() {
        return EARNED * share * ownRate < SLOW_EARNINGS;
    }

    /** This server's usual part of the traffic. */
    double part() {
        return Math.max(marked.part(), unmarked.part());
    }

    double repeatsPerSecond() {
        return ceiling.unmarkedRate(EARNED * share, taken());
    }

    /** Pays for a call that only finds out whether a closed path has opened. It is lent only now and then, where nobody earns. */
    Payment payTrial(long now) {
        if (credit() < 1 && !idle() && ticksSinceTrial < IDLE_TICKS) {
            return Payment.NONE;
        }
        Payment payment = payOwed(true, true, now);
        ticksSinceTrial = payment == Payment.NONE ? ticksSinceTrial : 0;
        return payment;
    }

    /** The send never left this server. */
    void refund(Payment payment) {
        take(payment, -1);
        credit = Math.min(credit(), 1 + EARNED * share);
    }

    private boolean hasToken(long now, double overdraft) {
        return ceiling.hasToken(now, EARNED * share, taken(), overdraft);
    }

    private Payment take(Payment payment, int count) {
        ceiling.take(payment == Payment.FIRST_ATTEMPT || payment == Payment.CAPACITY ? 0 : count);
        if (payment == Payment.CREDIT) {
            credit -= count;
            forSlots -= count;
            marked.count(Stat.OWED, count);
        } else if (payment == Payment.SLOT) {
            // Queues wait for it, but closes keep half of the overdraft.
            credit -= credit() > -mostOverdrawn() / 2 ? count : 0;
            forSlots -= count;
            marked.count(Stat.OWED, count);
        } else if (payment == Payment.LOAN) {
            marked.count(Stat.OWED, count);
            marked.count(Stat.LENT, count);
        }
        return payment;
    }

    /** Whether first attempts have stopped in the whole fleet, and with them the income. */
    boolean idle() {
        double baseline = marked.baseline() + unmarked.baseline();
        return idleTicks >= IDLE_TICKS
                && (baseline < QUIET_RATE || baseline * idleTicks * Fleet.TICK_NANOS / 1e9 > IDLE_MISSING);
    }

    /** Whether nothing but its own first attempts could pay for those who wait at this server. */
    boolean unfunded() {
        return !idle() && !ceiling.on() && !loans.lendsToAll();
    }

    /** How many that are owed can be paid for within so long. */
    double payable(long nanos, boolean urgent) {
        double earned = (shareOf(marked) * ownRate(marked) + shareOf(unmarked) * ownRate(unmarked)) - taken() * ownRate;
        double lent = ceiling.on() ? 0 : loans.within(nanos, urgent);
        return (idle() ? IDLE_RATE : Math.max(0, earned)) * nanos / 1e9 + lent;
    }

    private double shareOf(Population population) {
        return population.capped() ? Math.min(EARNED * share, ceiling.share()) : EARNED * share;
    }

    private static double ownRate(Population population) {
        return Math.max(population.demand(), population.baseline() * population.part());
    }

    /** How many slots a second this server may give to a population, for about that time. They come slower than credit usually does. */
    double slotsPerSecond(Population population, long then) {
        double each = population.cappedAt(then) ? shareOf(population) / EARNED : share;
        each = Math.min(each, Math.max(share / 2, (1 - UNBOOKED) * (EARNED * share - usuallyCopied - alwaysOverdue)));
        return population.part() * (population.steady() < QUIET_RATE ? IDLE_RATE : each * population.steady());
    }

    /** @param wanted whether somebody waits for credit; if not, what was refunded is not kept */
    void tick(long now, boolean wanted) {
        credit = wanted || credit() < 1 ? credit : credit - 1;
        ceiling.tick(fleet.informed());
        double first = marked.arrived() + unmarked.arrived();
        idleTicks = first > 0 ? 0 : idleTicks + 1;
        ticksSinceTrial++;
        ownRate = ownRate(marked) + ownRate(unmarked);
        if (ticksSinceTrial > 1 && (answers.inFlight() > 0 || overdueShare > 0)) {
            countOverdue(0, now);
        }
        learnUsualCharges(
                marked.counted(Stat.REFUSED) + unmarked.counted(Stat.REFUSED) <= Baseline.TROUBLED_SHARE * first + 1);
        overdue.tick(Math.max(1, SlidingWindow.LEAST_CALLS / Math.max(1, fleet.demand())));
        double classPart = Math.min(1, (marked.fleetDemand() + unmarked.fleetDemand() + 1) / (fleet.demand() + 1));
        ownWindow = Math.max(
                ceiling.on() ? ownRate : marked.demand() + unmarked.demand(),
                classPart * SlidingWindow.LEAST_CALLS / fleet.servers());
        loans.tick(share, overdueShare, earnsSlowly(), now);
        setFloor();
        double forgiven =
                reads.tick(loans.unused() - marked.slots(now) - ceiling.share() * SlidingWindow.LEAST_CALLS, now);
        if (!unmarked.capped()) {
            take(Payment.LOAN, (int) (forgiven / fleet.servers() + fleet.rotatingPhase()));
        }
    }

    /** An overdraft grows only while the last window has room, and all accounts together keep within one overdraft. */
    private void setFloor() {
        Report counts = fleet.counts();
        double net = EARNED * share - overdueShare;
        double most = Math.max(OVERDRAFT, OVERDRAFT_SECONDS * fleet.demand());
        jointOverdraft +=
                counts.total(Stat.OWED) - counts.total(Stat.LENT) - Math.max(0, net) * counts.total(Stat.FIRST);
        jointOverdraft = Math.max(0, Math.min(2 * most, jointOverdraft));
        double left = (most - jointOverdraft) / Math.max(SlidingWindow.LEAST_CALLS, fleet.demand());
        double room = Math.min(left, net - loans.usedShare()) * ownWindow;
        // Half of it, since the others' sends are heard of late.
        floor = room > 0 ? Math.max(-mostOverdrawn(), credit() - room / 2) : Math.max(floor, credit() - 1);
        forSlots = room > 0 ? room / 2 : Math.min(forSlots, 1);
    }

    private double mostOverdrawn() {
        return Math.max(OVERDRAFT, OVERDRAFT_SECONDS * ownRate);
    }

    /** A hiccup turns away the slots of its own second, however far apart they lie. So only what is always overdue counts. */
    private void learnUsualCharges(boolean calm) {
        double perTick = ownRate * Fleet.TICK_NANOS / 1e9;
        if (calm && perTick >= 1) {
            usuallyCopied += (copies * (1 + EARNED * share) / perTick - usuallyCopied) / USUAL_TICKS;
            alwaysOverdue = Math.min(overdueShare, alwaysOverdue + (EARNED - 1) * share / LONGEST_HICCUP_TICKS);
        }
        copies = 0;
    }
}
