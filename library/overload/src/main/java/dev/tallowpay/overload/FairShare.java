package dev.tallowpay.overload;

/**
 * Tells heavy users of a limit from light ones. A heavy caller or tenant may have all the capacity that nobody else
 * wants, and a sixteenth of it whatever the others want. Light ones are refused only when they fill the limit themselves.
 */
final class FairShare {
    /** Heavy users stop at this part of the limit. */
    static final double CONTENDED = 2.0 / 3;

    /** Limits that light users may fill beside a hog: the limit was then cut for a queue that is not theirs. */
    private static final double BESIDE_A_HOG = 5;

    private final Holdings held = new Holdings();

    private final RateMeter heavyAdmitted;
    private final RateMeter lightAdmitted;
    private int lightInFlight;

    FairShare(long now) {
        heavyAdmitted = new RateMeter(now);
        lightAdmitted = new RateMeter(now);
    }

    boolean isHeavy(Claim claim, double limit) {
        return claim.equals(Claim.SPARE) || held.isHeavy(claim, limit);
    }

    /** Whether the work that was not heavy when it was admitted has filled its room. */
    boolean lightIsFull(double limit, long now) {
        return lightInFlight >= limit && (lightInFlight >= BESIDE_A_HOG * limit || !hogIsLetIn(now));
    }

    /** Heavy users give way first, so while they get a quarter of the calls, light ones cannot be too many. */
    private boolean hogIsLetIn(long now) {
        return 3 * heavyAdmitted.perSecond(now) > lightAdmitted.perSecond(now);
    }

    void admit(Claim claim, boolean heavy, long now) {
        (heavy ? heavyAdmitted : lightAdmitted).record(now);
        add(claim, heavy, claim.weight());
    }

    void release(Claim claim, boolean heavy) {
        add(claim, heavy, -claim.weight());
    }

    private void add(Claim claim, boolean heavy, int weight) {
        lightInFlight += heavy ? 0 : weight;
        held.add(claim, weight);
    }

    void clear() {
        held.clear();
        lightInFlight = 0;
    }
}
