package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.threads.Alarm;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A response's body that fails with an {@link UnansweredException} at a deadline or when it breaks off, also if it is read
 * as a stream. A request's timeout ends with the response's head. Signals are synchronized, because the timer's is not in the JDK's sequence.
 */
final class TimedBody<T> implements BodySubscriber<T> {
    private final BodySubscriber<T> reader;
    private final @Nullable Duration timeLeft;
    private final Function<IOException, UnansweredException> blamePeer;
    private final Alarm alarm = new Alarm();
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile boolean brokenOff;
    private volatile boolean readerFailed;
    private volatile boolean readAsStream;
    private volatile boolean whole;
    private boolean finished;

    TimedBody(
            BodySubscriber<T> reader,
            @Nullable Duration timeLeft,
            Function<IOException, UnansweredException> blamePeer) {
        this.blamePeer = blamePeer;
        this.reader = reader;
        this.timeLeft = timeLeft;
    }

    /** Of a call that failed: whether the reader was the cause, and not the peer or the deadline. */
    boolean failedByItself() {
        return !brokenOff && (readerFailed || (ended.get() && !whole));
    }

    @Override
    public CompletionStage<T> getBody() {
        // A reader may fail before it cancels, and the call can end between the two.
        return reader.getBody().whenComplete((value, failure) -> {
            readerFailed = failure != null;
            readAsStream = value instanceof InputStream;
        });
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        reader.onSubscribe(new Flow.Subscription() {
            @Override
            public void request(long items) {
                subscription.request(items);
            }

            @Override
            public void cancel() {
                if (end() && readAsStream) {
                    // Only a thread that still waits for the stream hears this, as when a framework's timeout closes
                    // it.
                    onError(new UnansweredException(Trouble.EXPIRED, "the body was closed before it arrived", null));
                }
                subscription.cancel();
            }
        });
        alarm.set(timeLeft, () -> {
            onError(new HttpTimeoutException("the body did not arrive in time"));
            subscription.cancel();
        });
    }

    /** Returns whether this is what ended it. */
    private boolean end() {
        alarm.stop();
        return !ended.getAndSet(true);
    }

    @Override
    public synchronized void onNext(List<ByteBuffer> buffers) {
        if (!finished) {
            reader.onNext(buffers);
        }
    }

    @Override
    public synchronized void onError(Throwable failure) {
        if (!finished) {
            finished = true;
            // A reader that gives up hears its own cancellation as an error.
            brokenOff = end() && !readerFailed;
            reader.onError(brokenOff && failure instanceof IOException cut ? blamePeer.apply(cut) : failure);
        }
    }

    @Override
    public synchronized void onComplete() {
        if (!finished) {
            finished = true;
            whole = !ended.get();
            end();
            try {
                reader.onComplete();
            } catch (RuntimeException own) {
                readerFailed = true;
                throw own;
            }
        }
    }
}
