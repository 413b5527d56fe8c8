package dev.tallowpay.gateway.http;

import org.jspecify.annotations.Nullable;

/** Tells whoever holds a request what has become of its caller. Used only on the node's loop. */
public final class Cancellation {
    private boolean inputEnded;
    private boolean cancelled;
    private @Nullable Runnable listener;

    /** Whether no answer can reach the caller: it reset the stream, or its connection is gone. */
    public boolean cancelled() {
        return cancelled;
    }

    /**
     * Sets the one listener, which runs when the caller has gone or has closed its half of the connection. It runs at most
     * once, and at once if that has already happened.
     */
    public void onInputEnd(Runnable action) {
        if (inputEnded) {
            action.run();
        } else {
            listener = action;
        }
    }

    /** The caller will send no more, but may still be waiting for the answer. */
    public void endInput() {
        Runnable action = listener;
        inputEnded = true;
        listener = null;
        if (action != null) {
            action.run();
        }
    }

    public void cancel() {
        cancelled = true;
        endInput();
    }
}
