package dev.tallowpay.overload.admission;

import java.util.Arrays;

/** The usual rate of first attempts. It learns from seconds without a silence. While some are refused it rises only to what is served, and while many are, not at all. */
final class Baseline {
    /** It is the mean of about so many requests, or else of the last few seconds. */
    private static final double REQUESTS = 4_000;

    private static final int FEWEST_SECONDS = 5;
    private static final int MOST_SECONDS = 60;

    /** A second that is so many standard deviations off shows that the rate has changed. */
    private static final double CHANGE = 4;

    static final double TROUBLED_SHARE = 0.02;

    /** A flash crowd that loses more books slots far ahead, and will not be there to earn the spare for them. */
    private static final double CROWDED_SHARE = 0.1;

    private final double[] recent = new double[FEWEST_SECONDS];
    private int next;
    private double steady;
    private double perSecond;
    private int samples;
    private double arrivals;
    private double repeats;
    private double refusals;
    private double seconds;
    private boolean spoilt;

    /** A silence or an overload is noticed late, so a second counts only once the next has passed. */
    private double previous = Double.NaN;

    private boolean previousTroubled;
    private double previousServed;

    double perSecond() {
        return perSecond;
    }

    /** The lowest that it has been in the last few seconds. A batch or a surge does not raise it. */
    double steady() {
        return steady;
    }

    /** Starts from what another process learned, unless this one has learned something itself. */
    void adopt(double learned) {
        if (samples == 0 && learned > 0) {
            perSecond = learned;
            samples = FEWEST_SECONDS;
            steady = learned;
            Arrays.fill(recent, learned);
        }
    }

    /** For heavy traffic that a fault has interrupted before it could show itself steady. Says whether there was any. */
    boolean presume(double latelyPerSecond) {
        double rate = Math.min(latelyPerSecond, Double.isNaN(previous) ? perSecond : Math.max(previous, perSecond));
        if (rate < SlidingWindow.LIGHT_RATE) {
            return false;
        }
        forget();
        adopt(rate);
        return true;
    }

    void forget() {
        perSecond = 0;
        steady = 0;
        samples = 0;
    }

    /**
     * @param repeated arrivals that may or may not be first attempts
     * @param suspect whether the arrivals may be too few or too many, because of a silence
     */
    void tick(double elapsedSeconds, double arrived, double repeated, double refused, boolean suspect) {
        repeats += repeated;
        seconds += elapsedSeconds;
        arrivals += arrived;
        refusals += refused;
        spoilt |= suspect;
        if (seconds < 1) {
            return;
        }
        boolean troubled = refusals > TROUBLED_SHARE * arrivals;
        boolean mayRise = samples == 0 || !(troubled || previousTroubled);
        double served = (arrivals - refusals) / seconds;
        boolean sound = !spoilt && !Double.isNaN(previous);
        if (sound && (mayRise || (hasChanged() && previous < perSecond))) {
            learn(troubled ? 0 : arrivals / seconds);
        } else if (sound && refusals < CROWDED_SHARE * arrivals && Math.min(previousServed, served) > perSecond) {
            // What is served in two seconds running earns the spare.
            previous = Math.min(previousServed, served);
            learn(served);
        }
        previousServed = served;
        previous =
                spoilt ? Double.NaN : Math.max(arrivals / seconds, Math.min(perSecond, (arrivals + repeats) / seconds));
        // Such a second can only be too high or just right, so chance would make the rate creep up.
        previous = repeats > TROUBLED_SHARE * arrivals && !hasChanged() ? Double.NaN : previous;
        previousTroubled = troubled;
        repeats = 0;
        seconds = 0;
        arrivals = 0;
        refusals = 0;
        spoilt = false;
    }

    private boolean hasChanged() {
        return Math.abs(previous - perSecond) > CHANGE * Math.sqrt(perSecond + 1);
    }

    /** @param latest the second after the one that is learned. A rise that it confirms counts in full. */
    private void learn(double latest) {
        double confirmed = hasChanged() && previous > perSecond ? Math.min(previous, latest) : 0;
        double memory = Math.max(FEWEST_SECONDS, Math.min(MOST_SECONDS, REQUESTS / (perSecond + 1)));
        samples = hasChanged() ? Math.min(samples, 1) + 1 : (int) Math.min(samples + 1, memory);
        perSecond = Math.max(confirmed, perSecond + (previous - perSecond) / samples);
        recent[next++ % recent.length] = perSecond;
        steady = Arrays.stream(recent).min().orElseThrow();
    }
}
