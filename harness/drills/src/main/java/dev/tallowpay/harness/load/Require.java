package dev.tallowpay.harness.load;

import java.time.Duration;

/** Argument checks whose messages a scenario's author can act on. */
final class Require {
    private Require() {}

    static void that(boolean holds, String message) {
        if (!holds) {
            throw new IllegalArgumentException(message);
        }
    }

    static void share(String name, double value) {
        that(value >= 0 && value <= 1, name + " must be between 0 and 1, not " + value);
    }

    static void between(String name, long value, long least, long most) {
        that(value >= least && value <= most, name + " must be between " + least + " and " + most + ", not " + value);
    }

    static void positive(String name, Duration value) {
        that(value.isPositive(), name + " must be longer than zero");
    }
}
