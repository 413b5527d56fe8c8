package dev.tallowpay.adapters.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Measures a call's wait for the server's executor. Interceptors run after that wait, but a tracer runs on the
 * transport's thread. A call waits twice, with its headers and with its message; the upload between is no queue.
 */
final class QueueTimer extends ServerStreamTracer {
    static final Context.Key<QueueTimer> CURRENT = Context.key("queue timer");

    static final Factory FACTORY = new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new QueueTimer();
        }
    };

    private final long arrivedAt = System.nanoTime();
    private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();
    private volatile long readAt = arrivedAt;

    @Override
    public Context filterContext(Context context) {
        return context.withValue(CURRENT, this);
    }

    @Override
    public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
        readAt = System.nanoTime();
    }

    @Override
    public void streamClosed(Status status) {
        closed.complete(null);
    }

    /** The transport always reports this. A listener hears nothing if the executor is full, or after an {@link Error}. */
    void whenClosed(Runnable action) {
        closed.thenRun(action);
    }

    long arrivedAt() {
        return arrivedAt;
    }

    /** The total wait of a call whose headers were taken up at {@code startedAt} and whose message is taken up now. */
    long queuedNanos(long startedAt) {
        return (startedAt - arrivedAt) + Math.min(System.nanoTime() - readAt, System.nanoTime() - startedAt);
    }
}
