package dev.tallowpay.overload;

import java.util.Arrays;

/**
 * Keeps the last third of a limit for callers and tenants that hold little of it. A heavy user may
 * have all the capacity that nobody else wants, and a sixteenth of it whatever the others want.
 */
final class FairShare {
    static final double CONTENDED = 2.0 / 3;
    private static final double GUARANTEED = 1.0 / 16;

    /** Work in flight, by hash. A collision can only make a claimant look heavier than it is. */
    private final int[] held = new int[512];

    boolean allows(Claim claim, int inFlight, double limit) {
        return inFlight < CONTENDED * limit
                || Math.max(heldBy(claim.caller()), heldBy(claim.tenant())) <= GUARANTEED * limit;
    }

    void add(Claim claim, int weight) {
        held[slot(claim.caller())] += weight;
        if (claim.tenant() != claim.caller()) {
            held[slot(claim.tenant())] += weight;
        }
    }

    void clear() {
        Arrays.fill(held, 0);
    }

    private int heldBy(long hash) {
        return hash == 0 ? 0 : held[slot(hash)];
    }

    private int slot(long hash) {
        return (int) (hash >>> 40) & (held.length - 1);
    }
}
