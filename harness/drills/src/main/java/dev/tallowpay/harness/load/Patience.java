package dev.tallowpay.harness.load;

import java.time.Duration;

/** How long callers wait for a definite answer, over all attempts. A population is spread evenly over the range. */
public record Patience(Duration least, Duration most) {
    public Patience {
        Require.positive("patience", least);
        Require.between("patience in seconds", most.toSeconds(), 0, 600);
        Require.that(least.compareTo(most) <= 0, "the range of patience must begin with its shorter end");
    }

    public static Patience of(Duration all) {
        return new Patience(all, all);
    }

    /** One caller's, in whole milliseconds, from any number that is random over callers. */
    long millis(long draw) {
        return Math.max(1, least.toMillis() + Math.floorMod(draw, most.toMillis() - least.toMillis() + 1));
    }
}
