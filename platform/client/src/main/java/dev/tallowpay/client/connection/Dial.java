package dev.tallowpay.client.connection;

import java.time.Duration;

/** How the making of a connection ended. */
public enum Dial {
    OPENED,
    REFUSED,
    /** TCP connected, and then the handshake failed. */
    BROKEN_OFF,
    /** The device gave up. */
    TIMED_OUT,
    /** The same, and the gateway is still silent while another replies: see {@link Bypass}. */
    BYPASSED;

    /**
     * For TCP alone, which needs only the gateway's kernel. Shorter than TCP's second retransmission, since another gateway
     * is a better bet by then. The handshake is waited for as an answer is: see {@link Connection}.
     */
    public static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1_500);
}
