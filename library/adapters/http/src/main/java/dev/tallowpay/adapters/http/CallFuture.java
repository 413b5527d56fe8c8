package dev.tallowpay.adapters.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The result of a call. As with the JDK's client, {@code cancel(true)} on a future derived from it cancels the call. */
final class CallFuture<T> extends CompletableFuture<T> {
    private final @Nullable CallFuture<?> origin;
    private final Runnable beforeCancel;

    /** @param beforeCancel runs before anyone hears that the call is cancelled, which a callback would not */
    CallFuture(Runnable beforeCancel) {
        this(null, beforeCancel);
    }

    private CallFuture(@Nullable CallFuture<?> origin, Runnable beforeCancel) {
        this.origin = origin;
        this.beforeCancel = beforeCancel;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallFuture<>(call(), beforeCancel);
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
        boolean endsCall = !isDone() && !call().isDone() && (origin == null || mayInterrupt);
        if (endsCall) {
            beforeCancel.run();
        }
        boolean cancelled = super.cancel(mayInterrupt);
        if (endsCall && origin != null) {
            origin.cancel(true);
        }
        return cancelled;
    }

    private CallFuture<?> call() {
        return origin == null ? this : origin;
    }
}
