package dev.tallowpay.overload;

import java.util.Locale;

/** What a {@link Reception} makes of an attempt. */
public enum Visit {
    /** Nothing suggests that the intention has been sent before. */
    FIRST,
    /** A retry with a good ticket, or one for which a place was kept when it asked. */
    BOOKED,
    /** Any other retry, whether it says so or was recognised. */
    WALK_IN;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
