package dev.tallowpay.overload;

import java.time.Duration;
import java.util.Arrays;

/**
 * The rate of traffic when nothing is wrong: the median of the last few seconds. A gap counts as one of them, however
 * long it is, so neither it nor the burst after it moves the answer. Not thread-safe.
 */
public final class UsualRate {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SHORTEST_SPAN_NANOS = Duration.ofMillis(250).toNanos();
    private static final int PERIODS = 7;

    /** Light traffic takes longer periods, or chance would decide. */
    private static final int LEAST_COUNT = 32;

    /** A median of fewer periods is no better than the next one, troubled or not. */
    private static final int LEAST_PERIODS = 3;

    /** Trouble with a smaller part of a period's traffic is everyday noise. */
    private static final double TROUBLED_PART = 0.1;

    /** With the calm period that follows them, these are still short of moving the median alone. */
    private static final int MOST_DOUBTED = 2;

    private final double[] rates = new double[PERIODS];
    private long periods;
    private double median;
    private boolean begun;
    private long periodFrom;
    private double count;
    private double troubled;
    private boolean undercounted;
    private int doubted;
    private double lastDoubted;
    private double latest;
    private double sustained;

    public UsualRate() {}

    /** Starts as if traffic had long been at this rate. */
    UsualRate(double perSecond) {
        Arrays.fill(rates, perSecond);
        periods = PERIODS;
        median = perSecond;
        latest = perSecond;
    }

    public void record(long now, double weight) {
        if (!begun) {
            begun = true;
            periodFrom = now;
        } else if (now - periodFrom >= PERIOD_NANOS && count >= LEAST_COUNT) {
            endPeriod(now);
        }
        count += weight;
    }

    /**
     * Marks one request as part of some trouble. Traffic that grows in trouble may be its cause or its effect, and is
     * not usual.
     */
    void trouble() {
        troubled++;
    }

    /** Says that some of the present traffic cannot be seen, so that it is no sign of a lower rate. */
    void undercounted() {
        undercounted = true;
    }

    /** The lower of the last two periods' rates. It follows growth sooner than the median does, and ignores one burst. */
    double sustained() {
        return sustained;
    }

    public double perSecond(long now) {
        // Whoever asks has usually just been counted, which at low rates would inflate the answer.
        return periods > 0 ? median : Math.max(0, count - 1) * 1e9 / Math.max(SHORTEST_SPAN_NANOS, now - periodFrom);
    }

    private void endPeriod(long now) {
        double rate = count * 1e9 / (now - periodFrom);
        boolean clearlyLower = rate < median - 3 * Math.sqrt(median);
        boolean telling = undercounted ? rate > median : troubled <= TROUBLED_PART * count || clearlyLower;
        if (periods < LEAST_PERIODS || telling) {
            // A calm period vouches for the troubled ones before it, as far as it is no lower.
            for (; doubted > 0; doubted--) {
                rates[(int) (periods++ % PERIODS)] = Math.min(rate, lastDoubted);
            }
            rates[(int) (periods++ % PERIODS)] = rate;
            double[] sorted = Arrays.copyOf(rates, (int) Math.min(periods, PERIODS));
            Arrays.sort(sorted);
            median = (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
        } else if (!undercounted) {
            doubted = rate > median ? Math.min(doubted + 1, MOST_DOUBTED) : 0;
            lastDoubted = rate;
        }
        periodFrom = now;
        count = 0;
        troubled = 0;
        undercounted = false;
        sustained = Math.min(latest, rate);
        latest = rate;
    }
}
