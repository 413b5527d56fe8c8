package dev.tallowpay.overload;

/**
 * Keeps heavy users of a path from filling it. A caller or tenant that holds over a sixteenth of the path's limit is heavy,
 * and answers to a stricter limit on all that is in flight. So it has the capacity that nobody else wants, and gives way
 * before a queue grows long enough to cut anybody else's limit, on this path or another.
 */
final class FairShare {
    /** Heavy users stop at this part of their limit. */
    static final double CONTENDED = 2.0 / 3;

    final ConcurrencyLimit heavyLimit;

    private final Holdings held = new Holdings();
    private int lightInFlight;

    FairShare(ConcurrencyLimit limit) {
        heavyLimit = limit.stricter();
    }

    boolean isHeavy(Claim claim, double limit) {
        return claim.equals(Claim.SPARE) || held.isHeavy(claim, limit);
    }

    /** Says whether a heavy call must be refused, and counts it if so. */
    boolean refusesHeavy(int inFlight) {
        boolean full = inFlight >= CONTENDED * heavyLimit.current();
        if (full) {
            heavyLimit.reached();
        }
        return full;
    }

    /** The work in flight that was not heavy when it was admitted. */
    int lightInFlight() {
        return lightInFlight;
    }

    /** A negative sign gives back. */
    void add(Claim claim, boolean heavy, int sign) {
        lightInFlight += heavy ? 0 : sign * claim.weight();
        held.add(claim, sign * claim.weight());
    }

    void clear() {
        held.clear();
        lightInFlight = 0;
    }
}
