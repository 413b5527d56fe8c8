package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.threads.OwnThreads;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** One call on a {@link Route}. */
final class GuardedClientCall<Q, A> extends ForwardingClientCall<Q, A> {
    /** For a call that names no executor. That of its channel is hidden from an interceptor. */
    private static final Executor REFUSALS = Executors.newCachedThreadPool(new OwnThreads("guard-refusals"));

    private final Executor callbacks;
    private final Route route;
    private final @Nullable Errand errand;
    private final TripTracer tracer;
    private final boolean stream;
    private volatile ClientCall<Q, A> call;

    GuardedClientCall(
            ClientCall<Q, A> call,
            Route route,
            @Nullable Errand errand,
            TripTracer tracer,
            boolean stream,
            @Nullable Executor executor) {
        this.callbacks = Context.current().fixedContextExecutor(executor == null ? REFUSALS : executor);
        this.tracer = tracer;
        this.stream = stream;
        this.call = call;
        this.route = route;
        this.errand = errand;
    }

    @Override
    protected ClientCall<Q, A> delegate() {
        return call;
    }

    @Override
    public void start(Listener<A> listener, Metadata headers) {
        Route.Trip trip;
        try {
            trip = route.leave(errand);
        } catch (UnansweredException refusal) {
            call = new Unsent<>();
            Status status = Wire.status(refusal.trouble())
                    .withDescription(refusal.getMessage())
                    .withCause(refusal);
            // Not on this stack: a listener that begins its next call would nest without end.
            callbacks.execute(() -> onErrand(() -> listener.onClose(status, new Metadata())));
            return;
        }
        if (stream) {
            trip.leaveTheLimit();
        }
        tracer.follow(trip);
        trip.mark((name, value) -> Wire.set(headers, name, value));
        trip.date(name -> Wire.get(headers, name), (name, value) -> Wire.set(headers, name, value));
        try {
            call.start(new Watcher(listener), headers);
        } catch (RuntimeException | Error neverStarted) {
            trip.failed();
            throw neverStarted;
        }
    }

    private final class Watcher extends ForwardingClientCallListener.SimpleForwardingClientCallListener<A> {
        Watcher(Listener<A> listener) {
            super(listener);
        }

        @Override
        public void onMessage(A message) {
            onErrand(() -> super.onMessage(message));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            tracer.end(status, trailers); // A call can fail before it has a stream to trace.
            Trouble trouble = Wire.trouble(status, trailers);
            if (trouble != null && (errand != null || Wire.DO_NOT_RETRY.equals(Wire.get(trailers, Wire.PUSHBACK_MS)))) {
                // That was a guard's word to this service. If the handler passes these on, any pushback is its own.
                Wire.set(trailers, Wire.PUSHBACK_MS, null);
                Wire.set(trailers, Fields.RETRY_TICKET, null);
            }
            Status told = trouble == null
                    ? status
                    : status.withCause(
                            new UnansweredException(trouble, status.getCode().name(), status.getCause()));
            onErrand(() -> super.onClose(told, trailers));
        }
    }

    /** A callback that makes the next call is still on the errand. */
    private void onErrand(Runnable callback) {
        if (errand == null) {
            callback.run();
        } else {
            errand.run(callback);
        }
    }

    /** Stubs go on using a call that was closed as it started. */
    private static final class Unsent<Q, A> extends ClientCall<Q, A> {
        @Override
        public void start(Listener<A> listener, Metadata headers) {}

        @Override
        public void request(int messages) {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {}

        @Override
        public void halfClose() {}

        @Override
        public void sendMessage(Q message) {}

        @Override
        public boolean isReady() {
            return false;
        }
    }
}
