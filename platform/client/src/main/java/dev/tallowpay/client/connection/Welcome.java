package dev.tallowpay.client.connection;

import java.util.concurrent.TimeUnit;

/** What comes of asking a gateway for room, as a device does before it sends again after silence. */
public enum Welcome {
    /** The gateway has kept a place for one attempt. */
    ROOM,
    NO_ROOM,
    /** The peer does not know the question, as a proxy does not. */
    UNSAID,
    /** No reply within {@link Connection#replyWithinNanos}. */
    NONE,
    /** No connection could be made, or it closed. */
    CLOSED;

    /** A later reply may have been held up with many others, whose callers would all send together. */
    public static final long REPLY_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(1);
}
