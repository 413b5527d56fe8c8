package dev.tallowpay.overload;

/** A token bucket that time fills: the small allowance that keeps a quiet service usable. Not thread-safe. */
public final class Trickle {
    private double perNano;
    private double depth;
    private double tokens;
    private long filledAt;

    public Trickle(double perSecond, double depth, long now) {
        this.perNano = perSecond / 1e9;
        this.depth = depth;
        this.tokens = depth;
        this.filledAt = now;
    }

    /** Changes the rate and the depth from now on. */
    void adjust(double perSecond, double newDepth, long now) {
        fill(now);
        perNano = perSecond / 1e9;
        depth = newDepth;
    }

    private void fill(long now) {
        tokens = Math.min(depth, tokens + (now - filledAt) * perNano);
        filledAt = now;
    }

    boolean dry(long now) {
        return !has(now, 0);
    }

    boolean has(long now, double keptPart) {
        fill(now);
        return tokens >= 1 + keptPart * depth;
    }

    public boolean tryTake(long now) {
        return tryTake(now, 0);
    }

    /** Leaves a part of the depth to others. */
    boolean tryTake(long now, double keptPart) {
        if (!has(now, keptPart)) {
            return false;
        }
        tokens--;
        return true;
    }
}
