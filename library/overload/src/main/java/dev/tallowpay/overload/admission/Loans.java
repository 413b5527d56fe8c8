package dev.tallowpay.overload.admission;

import static dev.tallowpay.overload.admission.RetryBudgetAccount.OVERDUE_COST;
import static dev.tallowpay.overload.admission.SlidingWindow.LEAST_CALLS;

/**
 * What one account may borrow of the spare that the fleet has left unused and unbooked in the last window. That serves light
 * traffic, where earning takes long, and a server that earns nothing.
 */
final class Loans {
    /** Times a window's retry share: the most that is lent. It falls to 1 as traffic fills a window in a second. */
    private static final double LENT = 1.19;

    /** A server may lend this part of what is left in one tick, divided by the servers. */
    private static final double LENT_AT_ONCE = 1.0 / 5;

    /** A close that got no slot is back in so many ticks. */
    private static final double CLOSE_RETURN_TICKS = 20;

    private final Population marked;
    private final Population unmarked;
    private final Fleet fleet;
    private final SlidingWindow window = new SlidingWindow();
    private final SlidingWindow allClasses;

    private double usedShare;
    private double repaidShare;
    private double unused;
    private boolean lentOut;
    private boolean keptForCloses;
    private long ticksSinceSlotKept;
    private double closesOut;
    private int toOthers;
    private int toUrgent;

    Loans(Population marked, Population unmarked, Fleet fleet, SlidingWindow allClasses) {
        this.marked = marked;
        this.unmarked = unmarked;
        this.fleet = fleet;
        this.allClasses = allClasses;
    }

    /** What is left of this tick's. All classes draw on it, since they share tiers. */
    int left(boolean urgent) {
        return Math.max(0, (urgent ? toUrgent : toOthers) - (int) fleet.own().total(Stat.LENT));
    }

    /** Whether this tick has any for those who are not urgent. */
    boolean lendsToAll() {
        return toOthers > 0;
    }

    /** About how many there will be within so long. */
    double within(long nanos, boolean urgent) {
        return left(urgent) * Math.min(1 / LENT_AT_ONCE, 1 + (double) nanos / Fleet.TICK_NANOS / 2);
    }

    /** What the fleet has spent for each first attempt of the last window. */
    double usedShare() {
        return usedShare;
    }

    /** What each first attempt must earn less. */
    double repaidShare() {
        return repaidShare;
    }

    /** The sends for which the smallest window still has room. */
    double unused() {
        return unused;
    }

    /** Whether they have filled a window of light traffic, so that not even credit may be spent. */
    boolean lentOut() {
        return lentOut;
    }

    /** Whether what is left of the window is needed by closes that will return, perhaps to a server that earns nothing. */
    boolean keptForCloses() {
        return keptForCloses;
    }

    void tick(double share, double overdueShare, boolean earnsSlowly, long now) {
        window.tick(now, marked.arrived() + unmarked.arrived(), counted(Stat.OWED), counted(Stat.LENT));
        double demand = marked.fleetDemand() + unmarked.fleetDemand();
        double calls = Math.max(LEAST_CALLS, demand);
        usedShare = Math.max(window.owed() / calls, allClasses.owed() / Math.max(LEAST_CALLS, fleet.demand()));
        repaidShare = OVERDUE_COST * Math.max(window.toRepay(), allClasses.toRepay()) / calls;
        double lent = LENT - (LENT - 1) * Math.min(1, fleet.demand() / LEAST_CALLS);
        unused = (lent * share - overdueShare) * LEAST_CALLS - Math.max(window.owed(), allClasses.owed());
        lentOut = unused <= 0 && repaidShare > 0 && fleet.demand() < LEAST_CALLS;

        closesOut += counted(Stat.CLOSES_REFUSED) - closesOut / CLOSE_RETURN_TICKS;
        ticksSinceSlotKept = counted(Stat.BOOKED) > 0 ? 0 : ticksSinceSlotKept + 1;
        double keptForSlots = ticksSinceSlotKept > RefusedReads.RETURN_TICKS
                ? 0
                : OVERDUE_COST * (marked.slots(now) + unmarked.slots(now));
        toOthers = ownPart(unused - keptForSlots - closesOut);
        boolean light = demand < SlidingWindow.LIGHT_RATE;
        // Loans cost more than credit, so a long line takes them only where earning takes long.
        toUrgent = light || earnsSlowly ? ownPart(unused) : toOthers;

        boolean closesWant = !light && closesOut >= 1;
        double room = (share - overdueShare - usedShare) * calls;
        keptForCloses = closesWant && room < Math.min(closesOut, share * calls / 2);
        toUrgent = closesWant && earnsSlowly ? Math.max(toUrgent, ownPart(room)) : toUrgent;
    }

    private double counted(Stat stat) {
        return marked.counted(stat) + unmarked.counted(stat);
    }

    private int ownPart(double lendable) {
        return (int) (lendable * LENT_AT_ONCE / fleet.servers() + fleet.rotatingPhase());
    }
}
