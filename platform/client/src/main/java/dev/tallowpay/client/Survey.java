package dev.tallowpay.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A look at a few other gateways after a timeout or while a connection is overdue, to tell one silent gateway from a silent fleet.
 *
 * <p>A check stays below HTTP (a PING, or the SETTINGS exchange of a new connection), so it is no attempt.
 * A TCP handshake will not do: the kernel completes it for a frozen process.
 */
public final class Survey {
    /** The device did not look, and has to assume that every gateway is silent. */
    public static final Survey NONE = new Survey(new int[0]);

    /** How long a connection may take before the checks start. */
    public static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A reply that takes longer may come from a gateway that was silent too, and has just woken. */
    public static final long REPLY_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MAX_WITNESSES = 3;

    private final int[] witnesses;
    private int replies;
    private int refuge = -1;

    private Survey(int[] witnesses) {
        this.witnesses = witnesses;
    }

    static Survey of(int gateways, int suspect, RandomGenerator random) {
        return new Survey(random.ints(0, gateways)
                .filter(gateway -> gateway != suspect)
                .distinct()
                .limit(Math.min(MAX_WITNESSES, gateways - 1))
                .toArray());
    }

    /** How many gateways to check. */
    public int size() {
        return witnesses.length;
    }

    /** The index of the gateway for the i-th check. */
    public int witness(int i) {
        return witnesses[i];
    }

    /** The i-th check got its reply within {@link #REPLY_WITHIN_NANOS}. Call once for each such check. */
    public void replied(int i) {
        replies++;
        // The first that was drawn, not the first to reply: the fastest gateway must not get everybody.
        refuge = refuge < 0 ? i : Math.min(refuge, i);
    }

    /**
     * The share of the gateways that seem silent, the device's own included. The fewer, the sooner their callers can
     * all be back.
     */
    double spanShare() {
        return (1.0 + witnesses.length - replies) / (1 + witnesses.length);
    }

    /** The {@link #spanShare} if only the device's own gateway is silent. */
    static double leastSpanShare(int gateways) {
        return 1.0 / Math.min(1 + MAX_WITNESSES, gateways);
    }

    /** A gateway that replied, or -1. */
    int refuge() {
        return refuge < 0 ? -1 : witnesses[refuge];
    }
}
