package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One call at a {@link Door}. It is judged the moment before its handler can start: when its one message comes, or
 * as it opens if the client sends a stream. The half-close would be too late: some handlers, such as grpc-kotlin's, start
 * on the message, and a message cannot be held back, since gRPC closes its stream when {@code onMessage} returns.
 */
final class GuardedServerCall<Q, A> extends ForwardingServerCall.SimpleForwardingServerCall<Q, A> {
    /** A client that retries a stream sends its earlier messages again at once. Those that come after this are new. */
    private static final long REPLAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Stock clients end a request together with its one message. One who does not must neither keep a place in the limit,
     * nor look like a stalled handler.
     */
    private static final Executor AFTER_HALF_CLOSE_IS_DUE =
            task -> ErrandScope.DEADLINES.schedule(task, 50, TimeUnit.MILLISECONDS);

    private final Door door;
    private final Request request;
    private final QueueTimer timer;
    private final ErrandScope scope;
    private final long startedAt = System.nanoTime();
    private final Object judging = new Object();
    private volatile long readyAt = startedAt;
    private volatile Stay.@Nullable Admitted stay;
    private volatile boolean closed;
    private volatile boolean turnedAway;
    private volatile boolean threw;

    GuardedServerCall(ServerCall<Q, A> call, Door door, Request request, QueueTimer timer) {
        super(call);
        this.door = door;
        this.request = request;
        this.timer = timer;
        this.scope = new ErrandScope(request);
    }

    Listener<Q> start(ServerCallHandler<Q, A> next, Metadata headers) {
        AtomicReference<Listener<Q>> listener = new AtomicReference<>(listen(new Listener<>() {}));
        Runnable startCall = () -> listener.set(listen(next.startCall(this, headers)));
        if (getMethodDescriptor().getType().clientSendsOneMessage()) {
            beforeTheMessage(startCall);
        } else if (isCancelled()) {
            close(Status.CANCELLED, new Metadata()); // An interceptor that queued it may be waiting for this.
        } else if (enter()) {
            onErrand(startCall);
        }
        return Objects.requireNonNull(listener.get());
    }

    /** Interceptors behind the guard work on the headers now. It is they and the handler who ask for the message. */
    private void beforeTheMessage(Runnable startCall) {
        Stay.Admitted early = door.withoutPlace(request, 0);
        if (early.errand().timeLeft().filter(Duration::isZero).isEmpty()) {
            scope.begin(early);
            onErrand(early, startCall);
            readyAt = System.nanoTime();
        } else if (enter()) {
            onErrand(startCall);
        }
    }

    private Listener<Q> listen(Listener<Q> handler) {
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(handler) {
            private volatile boolean halfClosed;

            @Override
            public void onMessage(Q message) {
                Stay.Admitted admitted = stay;
                if (admitted == null) {
                    if (mayStart()) {
                        onErrand(() -> super.onMessage(message));
                        Stay.Admitted entered = Objects.requireNonNull(stay);
                        AFTER_HALF_CLOSE_IS_DUE.execute(() -> {
                            if (!halfClosed) {
                                entered.leaveTheLimit();
                            }
                        });
                    }
                    return;
                }
                if (System.nanoTime() - startedAt > REPLAY_NANOS) {
                    admitted.endMarks();
                }
                onErrand(() -> super.onMessage(message));
            }

            @Override
            public void onReady() {
                onErrand(super::onReady);
            }

            @Override
            public void onHalfClose() {
                halfClosed = true;
                // The stubs of grpc-java start their handler here, even if the call has been closed.
                boolean failedOverItsMessage =
                        threw && getMethodDescriptor().getType().clientSendsOneMessage();
                if (stay == null ? mayStart() : !failedOverItsMessage) {
                    onErrand(super::onHalfClose);
                }
            }

            @Override
            public void onComplete() {
                if (turnedAway) {
                    super.onCancel(); // Or the handler would wait for its message for ever.
                } else {
                    super.onComplete();
                }
            }
        };
    }

    /** gRPC never retries a call that has had a reply, so no earlier attempt came this far. */
    @Override
    public void sendMessage(A message) {
        Stay.Admitted admitted = stay;
        if (admitted != null && !getMethodDescriptor().getType().serverSendsOneMessage()) {
            admitted.endMarks();
        }
        super.sendMessage(message);
    }

    @Override
    public void close(Status status, Metadata trailers) {
        closed = true;
        Trouble trouble = Wire.get(trailers, Wire.PUSHBACK_MS) == null ? Wire.trouble(status, trailers) : null;
        // Only the door can book the retry of a call that failed over its headers.
        if (trouble != null && !turnedAway && !isCancelled() && !enter()) {
            return;
        }
        Stay.Admitted admitted = stay;
        if (admitted == null || isCancelled()) {
            super.close(status, trailers);
        } else if (trouble == null) {
            if (Wire.declines(status)) {
                admitted.leaveTheLimit();
            }
            admitted.answered();
            Wire.set(trailers, Fields.QUEUED_US, admitted.queuedMicros());
            Wire.set(trailers, Fields.RETRY_SHARE, door.retryShare());
            super.close(status, trailers);
        } else {
            refuse(Wire.status(trouble).withDescription(status.getDescription()), admitted.unanswered(), trailers);
        }
    }

    private boolean mayStart() {
        return !closed && !isCancelled() && enter();
    }

    /** Returns whether the handler may start. If not, the call has been refused. */
    private boolean enter() {
        Stay.Refused refused = judge();
        if (refused != null) {
            Status status = Wire.status(refused.trouble()).withDescription("refused before the handler started");
            refuse(status, refused.hint(), new Metadata());
        }
        return stay != null;
    }

    /** A thread that comes second waits for the decision. Only the first is given the refusal to send. */
    private Stay.@Nullable Refused judge() {
        synchronized (judging) {
            if (stay != null || turnedAway) {
                return null;
            }
            Stay decision = door.enter(request, timer.queuedNanos(closed ? System.nanoTime() : readyAt));
            if (decision instanceof Stay.Admitted admitted) {
                scope.begin(admitted);
                stay = admitted;
                timer.whenClosed(admitted::abandoned);
                if (getMethodDescriptor().getType() != MethodDescriptor.MethodType.UNARY) {
                    admitted.leaveTheLimit();
                }
                return null;
            }
            closed = true;
            turnedAway = true;
            return (Stay.Refused) decision;
        }
    }

    private void onErrand(Runnable callback) {
        Stay.Admitted admitted = stay;
        if (admitted == null) {
            callback.run();
        } else {
            onErrand(admitted, callback);
        }
    }

    private void onErrand(Stay.Admitted admitted, Runnable callback) {
        try {
            scope.context().run(() -> admitted.errand().run(callback));
        } catch (RuntimeException thrown) {
            threw = true;
            // Left to gRPC, a refusal from a blocking stub would reach the caller as UNKNOWN, and be logged.
            Trouble trouble = admitted.troubleBehind(thrown);
            if (trouble == null || closed) {
                admitted.answered();
                throw thrown;
            }
            Metadata trailers = new Metadata();
            Metadata its = Status.trailersFromThrowable(thrown);
            Wire.set(trailers, Wire.PUSHBACK_MS, its == null ? null : Wire.get(its, Wire.PUSHBACK_MS));
            close(Wire.status(trouble).withDescription("a dependency gave no answer"), trailers);
        } catch (Error bug) {
            admitted.answered();
            throw bug;
        }
    }

    private void refuse(Status status, Hint hint, Metadata trailers) {
        String wait = Long.toString(TimeUnit.NANOSECONDS.toMillis(hint.retryAfterNanos()));
        if (!door.observing()) {
            Wire.set(trailers, Wire.PUSHBACK_MS, hint.ticket() == null ? Wire.DO_NOT_RETRY : wait);
        }
        Wire.set(trailers, Fields.RETRY_TICKET, hint.ticket());
        Wire.set(trailers, Fields.RETRY_SHARE, door.retryShare());
        super.close(status, trailers);
    }
}
