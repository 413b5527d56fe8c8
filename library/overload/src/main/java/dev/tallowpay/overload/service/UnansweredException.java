package dev.tallowpay.overload.service;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A guarded call got no answer. Let it leave the handler, wrapped or not, and the handler's own caller is
 * refused in turn. Do not retry: the edge arranges that.
 *
 * <p>The failure that led to it is {@linkplain #getSuppressed suppressed}, and its cause only names the trouble. Spring
 * and other frameworks look along the causes for an {@code EOFException}, or at the last one for words like "broken
 * pipe". They take that to mean that their own caller has gone, and swallow the exception.
 */
public final class UnansweredException extends IOException {
    private static final long serialVersionUID = 1;

    /** A chain of causes may be a loop. */
    private static final int DEEPEST_CAUSE = 16;

    private final Trouble trouble;

    public UnansweredException(Trouble trouble, String message, @Nullable Throwable failure) {
        super(message, new Root(trouble));
        this.trouble = trouble;
        if (failure != null) {
            addSuppressed(failure);
        }
    }

    public Trouble trouble() {
        return trouble;
    }

    /** The trouble behind an exception, however it was wrapped; null if it has another cause. */
    public static @Nullable Trouble troubleBehind(Throwable thrown) {
        UnansweredException unanswered = firstCause(UnansweredException.class, thrown);
        return unanswered == null ? null : unanswered.trouble;
    }

    static <T extends Throwable> @Nullable T firstCause(Class<T> kind, Throwable thrown) {
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < DEEPEST_CAUSE; depth++, cause = cause.getCause()) {
            if (kind.isInstance(cause)) {
                return kind.cast(cause);
            }
        }
        return null;
    }

    /** Refusals come in thousands, when time is shortest. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    private static final class Root extends Exception {
        private static final long serialVersionUID = 1;

        Root(Trouble trouble) {
            super(trouble.name(), null, false, false);
        }
    }
}
