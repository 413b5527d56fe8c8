package dev.tallowpay.overload;

import java.util.Arrays;

/**
 * Tells heavy users of a limit from light ones. A heavy caller or tenant may have all the capacity that nobody else
 * wants, and a sixteenth of it whatever the others want. Light ones are refused only when they fill the limit themselves.
 */
final class FairShare {
    /** Heavy users stop at this part of the limit. */
    static final double CONTENDED = 2.0 / 3;

    private static final double GUARANTEED = 1.0 / 16;

    /** Limits that light users may fill beside a hog: the limit was then cut for a queue that is not theirs. */
    private static final double BESIDE_A_HOG = 5;

    private static final int SLOTS = 512;

    /** Work in flight, counted twice by different bits of the hash. With one count, every 512th claimant would pass for a hog. */
    private final int[] held = new int[2 * SLOTS];

    private final RateMeter heavyAdmitted;
    private final RateMeter lightAdmitted;
    private int lightInFlight;

    FairShare(long now) {
        heavyAdmitted = new RateMeter(now);
        lightAdmitted = new RateMeter(now);
    }

    boolean isHeavy(Claim claim, double limit) {
        return Math.max(heldBy(claim.caller()), heldBy(claim.tenant())) > GUARANTEED * limit;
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
        count(claim.caller(), weight);
        if (claim.tenant() != claim.caller()) {
            count(claim.tenant(), weight);
        }
    }

    void clear() {
        Arrays.fill(held, 0);
        lightInFlight = 0;
    }

    private int heldBy(long hash) {
        return hash == 0 ? 0 : Math.min(held[firstSlot(hash)], held[secondSlot(hash)]);
    }

    private void count(long hash, int weight) {
        if (hash != 0) {
            held[firstSlot(hash)] += weight;
            held[secondSlot(hash)] += weight;
        }
    }

    private static int firstSlot(long hash) {
        return (int) (hash >>> 40) & (SLOTS - 1);
    }

    private static int secondSlot(long hash) {
        return SLOTS + ((int) (hash >>> 49) & (SLOTS - 1));
    }
}
