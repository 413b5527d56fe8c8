package dev.tallowpay.adapters.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An interceptor that queues calls starts Bob's where Alice's ends. gRPC delivers its events in Bob's context. */
class QueuedCallTest {
    private static final Context.Key<String> USER = Context.key("user");

    private final DoorInterceptor guard = new DoorInterceptor(Position.INNER, Meters.NONE);
    private final List<ServerStreamTracer> streams = new ArrayList<>();
    private final List<String> seen = new ArrayList<>();

    @AfterEach
    void closeStreams() {
        streams.forEach(stream -> stream.streamClosed(Status.OK));
    }

    @ParameterizedTest
    @CsvSource({"UNARY, false", "UNARY, true", "BIDI_STREAMING, false", "BIDI_STREAMING, true"})
    void itsEventsKeepItsOwnContext(MethodType type, boolean deadlineInHeader) throws Exception {
        var headers = new Metadata();
        Wire.set(headers, Fields.DEADLINE_MS, deadlineInHeader ? "30000" : null);
        Context.CancellableContext alice = arrive("alice", new Metadata());
        Context.CancellableContext bob = arrive("bob", headers);
        ServerCallHandler<InputStream, InputStream> handler = (call, its) -> new ServerCall.Listener<>() {
            @Override
            public void onHalfClose() {
                seen.add(USER.get());
                assertThat(Context.current().getDeadline() != null).isEqualTo(deadlineInHeader);
                assertThat(ErrandScope.current()).isNotNull();
                assertThat(Context.current().isCancelled()).isFalse();
                bob.close();
                assertThat(Context.current().isCancelled()).isTrue();
            }
        };

        ServerCall.Listener<InputStream> events =
                alice.call(() -> guard.interceptCall(new Call(type, false), headers, handler));
        alice.close();
        bob.run(events::onHalfClose);

        assertThat(seen).containsExactly("bob");
    }

    @Test
    void aStreamThatEndedInTheQueueIsClosedUnstarted() {
        var late = new Call(MethodType.CLIENT_STREAMING, true);

        arrive("alice", new Metadata())
                .run(() -> guard.interceptCall(late, new Metadata(), (call, its) -> {
                    seen.add("started");
                    return new ServerCall.Listener<>() {};
                }));

        assertThat(seen).containsExactly("closed as CANCELLED");
    }

    @Test
    void aCloseFromAnotherThreadIsSentThoughTheCallIsJustBeingJudged() throws Exception {
        var closer = new AtomicReference<Thread>();
        Clock interleaving = () -> {
            Thread other = closer.getAndSet(null);
            if (other != null) {
                other.start();
                while (other.getState() == Thread.State.RUNNABLE) {
                    Thread.onSpinWait();
                }
            }
            return System.nanoTime();
        };
        var headers = new Metadata();
        var call = arrive("alice", headers)
                .call(() -> new GuardedServerCall<>(
                        new Call(MethodType.UNARY, false),
                        new Door(Position.INNER, interleaving),
                        Request.of(name -> null, System.nanoTime()),
                        Objects.requireNonNull(QueueTimer.of(headers))));
        ServerCall.Listener<InputStream> events = call.start((same, its) -> new ServerCall.Listener<>() {}, headers);
        var closing = new Thread(() -> call.close(Status.UNAVAILABLE, new Metadata()));
        closer.set(closing);

        events.onHalfClose();
        closing.join();

        assertThat(seen).containsExactly("closed as UNAVAILABLE");
    }

    @Test
    void aGuardThatOnlyObservesForbidsNoRetry() {
        var trailers = new Metadata();
        var observer = new DoorInterceptor(Position.EDGE.observeOnly(), Meters.NONE);

        arrive("alice", new Metadata())
                .run(() -> observer.interceptCall(new Call(MethodType.UNARY, false), new Metadata(), (call, its) -> {
                    call.close(Status.UNAVAILABLE, trailers);
                    return new ServerCall.Listener<>() {};
                }));

        assertThat(seen).containsExactly("closed as UNAVAILABLE");
        assertThat(Wire.get(trailers, Wire.PUSHBACK_MS)).isNull();
    }

    private Context.CancellableContext arrive(String user, Metadata headers) {
        ServerStreamTracer stream = QueueTimer.FACTORY.newServerStreamTracer("test/Pay", headers);
        streams.add(stream);
        return stream.filterContext(Context.ROOT).withValue(USER, user).withCancellation();
    }

    private final class Call extends ServerCall<InputStream, InputStream> {
        private final MethodType type;
        private final boolean cancelled;

        Call(MethodType type, boolean cancelled) {
            this.type = type;
            this.cancelled = cancelled;
        }

        @Override
        public void request(int messages) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(InputStream message) {}

        @Override
        public void close(Status status, Metadata trailers) {
            seen.add("closed as " + status.getCode());
        }

        @Override
        public boolean isCancelled() {
            return cancelled;
        }

        @Override
        public MethodDescriptor<InputStream, InputStream> getMethodDescriptor() {
            return MethodDescriptor.newBuilder(new Bytes(), new Bytes())
                    .setType(type)
                    .setFullMethodName("test/Pay")
                    .build();
        }
    }

    private static final class Bytes implements MethodDescriptor.Marshaller<InputStream> {
        @Override
        public InputStream stream(InputStream value) {
            return value;
        }

        @Override
        public InputStream parse(InputStream stream) {
            return stream;
        }
    }
}
