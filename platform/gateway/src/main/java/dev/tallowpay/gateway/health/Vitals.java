package dev.tallowpay.gateway.health;

/**
 * What a gateway says of itself in each report.
 *
 * @param lateMicros how long its loop waits for a CPU
 * @param served whether one of its payments has just been answered
 * @param stuck whether several have come, and for a while none has been
 * @param drained whether an operator wants its callers elsewhere
 */
record Vitals(int lateMicros, boolean served, boolean stuck, boolean drained) {
    private static final int LATE = (1 << 24) - 1;
    private static final int SERVED = 1 << 24;
    private static final int STUCK = 1 << 25;
    private static final int DRAINED = 1 << 26;

    /** That of a gateway whose release says nothing. */
    static final Vitals UNSAID = of(0);

    static Vitals of(int word) {
        return new Vitals(word & LATE, (word & SERVED) != 0, (word & STUCK) != 0, (word & DRAINED) != 0);
    }

    /** Never 0, so a lateness of 0 means that none was said. */
    int word() {
        return Math.clamp(lateMicros, 1, LATE) | (served ? SERVED : 0) | (stuck ? STUCK : 0) | (drained ? DRAINED : 0);
    }
}
