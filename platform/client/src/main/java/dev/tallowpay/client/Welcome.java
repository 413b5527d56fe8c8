package dev.tallowpay.client;

/** How a gateway returns the greeting of a device that wants to come back after silence. */
public enum Welcome {
    /** It has kept a place for one attempt. */
    ROOM,
    NO_ROOM,
    /** Something replied that does not know the question, such as a proxy. */
    UNSAID,
    /** No reply within {@link Survey#REPLY_WITHIN_NANOS}. */
    NONE
}
