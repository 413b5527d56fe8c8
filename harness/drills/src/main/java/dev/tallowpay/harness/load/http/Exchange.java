package dev.tallowpay.harness.load.http;

/**
 * One request and its fate. All calls come on the event loop, perhaps from within the call that
 * handed the exchange to a {@link Gateway}.
 */
public interface Exchange {
    /**
     * The request is leaving now.
     *
     * @param port the local port of its connection; 0 if it has none
     * @param abandon to be run if the caller stops waiting; nothing more is heard after that
     */
    Outgoing depart(int port, Runnable abandon);

    void answered(Answer answer, Inbox.Reading reading);

    /** The request left, and then its connection closed. */
    void lost();

    /** The request left, and then its stream alone was reset. */
    default void reset() {
        lost();
    }

    /** The gateway never saw the request: no connection could be made, or it was leaving and said so. */
    void unreachable();
}
