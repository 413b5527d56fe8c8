package dev.tallowpay.gateway.http;

import org.jspecify.annotations.Nullable;

/**
 * Tells whoever holds a request that its caller has hung up: it reset the stream, or closed the connection. A caller who
 * has only finished sending looks the same, so the request must still be answered. Used only on the node's loop.
 */
public final class Cancellation {
    private boolean cancelled;
    private @Nullable Runnable listener;

    public boolean cancelled() {
        return cancelled;
    }

    /** Sets the one listener. It runs at most once, and at once if the caller has already gone. */
    public void onCancel(Runnable action) {
        if (cancelled) {
            action.run();
        } else {
            listener = action;
        }
    }

    public void cancel() {
        Runnable action = listener;
        cancelled = true;
        listener = null;
        if (action != null) {
            action.run();
        }
    }
}
