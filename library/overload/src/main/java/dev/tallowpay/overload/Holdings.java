package dev.tallowpay.overload;

import java.util.Arrays;

/**
 * How much of something each caller and tenant holds, in fixed memory: a count-min sketch of two rows. With one row,
 * every 512th claimant would pass for the heaviest. Not thread-safe.
 */
final class Holdings {
    /** Whoever holds more than this part of a whole is heavy. */
    private static final double FAIR_PART = 1.0 / 16;

    private static final int SLOTS = 512;

    private final int[] held = new int[2 * SLOTS];

    boolean isHeavy(Claim claim, double whole) {
        return Math.max(heldBy(claim.caller()), heldBy(claim.tenant())) > FAIR_PART * whole;
    }

    /** A negative weight gives back. */
    void add(Claim claim, int weight) {
        count(claim.caller(), weight);
        if (claim.tenant() != claim.caller()) {
            count(claim.tenant(), weight);
        }
    }

    void clear() {
        Arrays.fill(held, 0);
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
