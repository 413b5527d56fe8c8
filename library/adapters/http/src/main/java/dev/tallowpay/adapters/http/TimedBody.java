package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A response's body that fails at a deadline, also if it is read as a stream. A request's timeout ends with the
 * response's head. Signals are synchronized, because the timer's is not in the JDK's sequence.
 */
final class TimedBody<T> implements BodySubscriber<T> {
    private final BodySubscriber<T> reader;
    private final @Nullable Duration timeLeft;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile boolean brokenOff;
    private volatile boolean readerFailed;
    private boolean finished;

    TimedBody(BodySubscriber<T> reader, @Nullable Duration timeLeft) {
        this.reader = reader;
        this.timeLeft = timeLeft;
    }

    /** Of a call that failed: whether the reader was the cause, and not the peer or the deadline. */
    boolean failedByItself() {
        return !brokenOff && (readerFailed || ended.isDone());
    }

    @Override
    public CompletionStage<T> getBody() {
        // A reader may fail before it cancels, and the call can end between the two.
        return reader.getBody().whenComplete((value, failure) -> readerFailed = failure != null);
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
                ended.complete(true);
                subscription.cancel();
            }
        });
        if (timeLeft != null) {
            ended.orTimeout(timeLeft.toNanos(), TimeUnit.NANOSECONDS).exceptionallyAsync(late -> expire(subscription));
        }
    }

    private boolean expire(Flow.Subscription subscription) {
        String message = "the body did not arrive in time";
        onError(new UnansweredException(Trouble.EXPIRED, message, new HttpTimeoutException(message)));
        subscription.cancel();
        return true;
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
            brokenOff = (ended.complete(true) || ended.isCompletedExceptionally()) && !readerFailed;
            reader.onError(failure);
        }
    }

    @Override
    public synchronized void onComplete() {
        if (!finished) {
            finished = true;
            ended.complete(true);
            reader.onComplete();
        }
    }
}
