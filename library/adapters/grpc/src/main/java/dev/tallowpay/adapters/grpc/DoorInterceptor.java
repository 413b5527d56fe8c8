package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.WakefulClock;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;

/** Puts a {@link Door} before each method. */
final class DoorInterceptor implements ServerInterceptor {
    /** Each takes over 1 MiB, for the keys that it has refused. */
    private static final int MOST_HAND_MADE_EDGE_DOORS = 64;

    private final Position position;
    private final Meters meters;
    private final PerMethod<Door> doors;

    DoorInterceptor(Position position, Meters meters) {
        this.meters = meters;
        this.position = position;
        this.doors = new PerMethod<>(position.edge() ? MOST_HAND_MADE_EDGE_DOORS : PerMethod.MOST);
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        QueueTimer timer = QueueTimer.of(headers);
        if (timer == null) {
            String why =
                    "an interceptor passed on neither the call's Context nor its Metadata: add it before GrpcGuard.server";
            call.close(Status.INTERNAL.withDescription(why), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        if (timer.inAnothersContext()) {
            // Sheds that call's deadline and cancellation. Only for the start: the fork still has that call's values.
            Context fork = Context.current().fork();
            Context previous = fork.attach();
            try {
                return guard(call, headers, next, timer);
            } finally {
                fork.detach(previous);
            }
        }
        return guard(call, headers, next, timer);
    }

    private <Q, A> ServerCall.Listener<Q> guard(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next, QueueTimer timer) {
        Door door =
                doors.get(call.getMethodDescriptor(), name -> new Door(position, WakefulClock.SHARED, meters, name));
        Request request;
        try {
            request = read(door, headers, timer);
        } catch (IllegalArgumentException malformed) {
            call.close(Status.INVALID_ARGUMENT.withDescription(malformed.getMessage()), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new GuardedServerCall<>(call, door, request, timer).start(next, headers);
    }

    private static Request read(Door door, Metadata headers, QueueTimer timer) {
        long arrivedAt = timer.arrivedAt();
        io.grpc.Deadline inContext = Context.current().getDeadline();
        // A context that an interceptor forked, to let its handler finish, still has the timer.
        io.grpc.Deadline deadline = timer.inContext() || inContext != null ? inContext : timer.deadline();
        long budgetNanos = deadline == null
                ? Request.UNBOUNDED
                : deadline.timeRemaining(TimeUnit.NANOSECONDS) + (System.nanoTime() - arrivedAt);
        // gRPC counts its own retries, so a call that it does not mark proves nothing: the caller may be looping.
        int number = Wire.get(headers, Wire.PREVIOUS_ATTEMPTS) == null ? 0 : 2;
        return door.read(name -> Wire.get(headers, name), arrivedAt).within(budgetNanos, number);
    }
}
