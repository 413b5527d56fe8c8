package dev.tallowpay.gateway.admission;

import java.util.Locale;

/** What the gateway makes of an attempt. */
enum Visit {
    /** Nothing suggests that the intention has been sent before. */
    FIRST,
    /** A retry with a good ticket. */
    BOOKED,
    /** Any other retry, whether it says so or was recognised. */
    WALK_IN;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
