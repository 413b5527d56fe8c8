package dev.tallowpay.overload.admission;

/**
 * Tells a bunch from a lasting excess. A long line lets a bunch through. Under an excess it serves nobody more, and everybody in
 * it has waited too long to be refused if a fault comes.
 */
final class Overflow {
    private final double tolerated;

    /** Those who found the line full, beyond that. */
    private double excess;

    /** @param tolerated so many may be turned away for each that is taken in */
    Overflow(double tolerated) {
        this.tolerated = tolerated;
    }

    void turnedAway(double room) {
        excess = Math.min(2 * room, excess + 1);
    }

    void tookIn() {
        excess = Math.max(0, excess - tolerated);
    }

    /** Whether a line with twice that room would have overflowed too. */
    boolean lasts(double room) {
        return excess > room;
    }
}
