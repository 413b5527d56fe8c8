package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import io.grpc.Context;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One call at a {@link Door}. It is judged the moment before its handler starts: when its one message is complete,
 * or as it opens if the client sends a stream.
 */
final class GuardedServerCall<Q, A> extends ForwardingServerCall.SimpleForwardingServerCall<Q, A> {
    /** A negative pushback forbids a retry. */
    private static final String DO_NOT_RETRY = "-1";

    private final Door door;
    private final Request request;
    private final QueueTimer timer;
    private final long startedAt = System.nanoTime();
    private volatile Stay.@Nullable Admitted stay;
    private volatile boolean closed;

    GuardedServerCall(ServerCall<Q, A> call, Door door, Request request, QueueTimer timer) {
        super(call);
        this.door = door;
        this.request = request;
        this.timer = timer;
    }

    Listener<Q> start(ServerCallHandler<Q, A> next, Metadata headers) {
        if (getMethodDescriptor().getType().clientSendsOneMessage()) {
            return listen(next.startCall(this, headers));
        }
        AtomicReference<Listener<Q>> listener = new AtomicReference<>(listen(new Listener<>() {}));
        if (enter()) {
            onErrand(() -> listener.set(listen(next.startCall(this, headers))));
        }
        return Objects.requireNonNull(listener.get());
    }

    private Listener<Q> listen(Listener<Q> handler) {
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(handler) {
            @Override
            public void onMessage(Q message) {
                onErrand(() -> super.onMessage(message));
            }

            @Override
            public void onReady() {
                onErrand(super::onReady);
            }

            @Override
            public void onHalfClose() {
                if (stay != null || (!closed && !isCancelled() && enter())) {
                    onErrand(super::onHalfClose);
                }
            }
        };
    }

    @Override
    public void close(Status status, Metadata trailers) {
        closed = true;
        Stay.Admitted admitted = stay;
        Trouble trouble = Wire.trouble(status, trailers);
        if (admitted == null || isCancelled()) {
            super.close(status, trailers);
        } else if (trouble == null) {
            if (Wire.declines(status)) {
                admitted.leaveTheLimit();
            }
            admitted.answered();
            if (Wire.get(trailers, Fields.RETRY_SHARE) != null && Wire.get(trailers, Fields.QUEUED_US) == null) {
                // The handler has made an answer of a refusal from below, whose pushback was meant for this service.
                Wire.set(trailers, Wire.PUSHBACK_MS, null);
            }
            Wire.set(trailers, Fields.QUEUED_US, admitted.queuedMicros());
            Wire.set(trailers, Fields.RETRY_SHARE, door.retryShare());
            super.close(status, trailers);
        } else {
            refuse(Wire.status(trouble).withDescription(status.getDescription()), admitted.unanswered(), trailers);
        }
    }

    /** Returns whether the handler may start. If not, the call has been refused. */
    private boolean enter() {
        Stay decision = door.enter(request, timer.queuedNanos(startedAt));
        if (decision instanceof Stay.Refused refused) {
            closed = true;
            Status status = Wire.status(refused.trouble()).withDescription("refused before the handler started");
            refuse(status, refused.hint(), new Metadata());
        } else if (decision instanceof Stay.Admitted admitted) {
            stay = admitted;
            timer.whenClosed(admitted::abandoned);
            if (getMethodDescriptor().getType() != MethodDescriptor.MethodType.UNARY) {
                admitted.leaveTheLimit();
            }
        }
        return stay != null;
    }

    private void onErrand(Runnable callback) {
        Stay.Admitted admitted = stay;
        if (admitted == null) {
            callback.run();
            return;
        }
        Errand errand = admitted.errand();
        try {
            Context.current().withValue(GrpcGuard.ERRAND, errand).run(() -> errand.run(callback));
        } catch (RuntimeException thrown) {
            // Left to gRPC, a refusal from a blocking stub would reach the caller as UNKNOWN, and be logged.
            Trouble trouble = UnansweredException.troubleBehind(thrown);
            if (trouble == null || closed) {
                admitted.answered();
                throw thrown;
            }
            close(Wire.status(trouble).withDescription("a dependency gave no answer"), new Metadata());
        } catch (Error bug) {
            admitted.answered();
            throw bug;
        }
    }

    private void refuse(Status status, Hint hint, Metadata trailers) {
        String wait = Long.toString(TimeUnit.NANOSECONDS.toMillis(hint.retryAfterNanos()));
        Wire.set(trailers, Wire.PUSHBACK_MS, hint.ticket() == null ? DO_NOT_RETRY : wait);
        Wire.set(trailers, Fields.RETRY_TICKET, hint.ticket());
        Wire.set(trailers, Fields.RETRY_SHARE, door.retryShare());
        super.close(status, trailers);
    }
}
