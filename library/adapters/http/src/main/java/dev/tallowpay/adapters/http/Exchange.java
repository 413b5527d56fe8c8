package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.threads.Alarm;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One HTTP call on a {@link Route}. Closing it gives its place back, if nothing else has. */
final class Exchange implements AutoCloseable {
    private static final Duration SHORTEST_TIMEOUT = Duration.ofMillis(1);

    /** The JDK's timers count whole milliseconds, and can ring early. */
    private static final Duration TIMER_ROUNDING = Duration.ofMillis(2);

    private final @Nullable Errand errand = Errand.current();
    private final long startedAt = System.nanoTime();
    private final HttpRequest original;
    private final Route.Trip trip;
    private final Carrier.Use use;
    private volatile @Nullable TimedBody<?> body;
    private volatile boolean callerFailed;

    Exchange(Route route, Carrier carrier, HttpRequest request) throws UnansweredException {
        this.original = request;
        this.trip = route.leave(errand);
        this.use = carrier.use();
    }

    HttpClient client() {
        return use.client();
    }

    /** The request with its marks, and with the earlier of its own timeout and the errand's deadline. */
    HttpRequest request() {
        HttpRequest.Builder marked = HttpRequest.newBuilder(original, (name, value) -> true);
        original.bodyPublisher()
                .ifPresent(
                        upload -> marked.method(original.method(), new WatchedUpload(upload, this::onCallersFailure)));
        trip.mark(marked::setHeader);
        trip.date(name -> original.headers().firstValue(name).orElse(null), marked::setHeader);
        Optional.ofNullable(timeLeft())
                .map(timeout -> timeout.compareTo(SHORTEST_TIMEOUT) < 0 ? SHORTEST_TIMEOUT : timeout)
                .ifPresent(timeout ->
                        marked.timeout(timeout).setHeader(Fields.DEADLINE_MS, Long.toString(timeout.toMillis())));
        return marked.build();
    }

    /** Bounds the body by the deadline. Discards that of a response that will be thrown, since nobody could close it. */
    <T> BodyHandler<T> reading(BodyHandler<T> handler) {
        return head -> {
            use.answered(head.version());
            var timed = new TimedBody<T>(
                    refusal(head.statusCode(), head.headers()) == null
                            ? readerFor(head, handler)
                            : BodySubscribers.replacing(null),
                    timeLeft(),
                    this::blamePeer);
            body = timed;
            return timed;
        };
    }

    private <T> BodySubscriber<T> readerFor(ResponseInfo head, BodyHandler<T> handler) {
        try {
            return handler.apply(head);
        } catch (RuntimeException own) {
            onCallersFailure();
            throw own;
        }
    }

    <T> HttpResponse<T> accept(HttpResponse<T> response) throws UnansweredException {
        use.end();
        HttpHeaders headers = response.headers();
        Trouble refusal = refusal(response.statusCode(), headers);
        if (refusal == null) {
            trip.passingOn();
        }
        trip.replied(
                Trouble.ofHttpStatus(response.statusCode()),
                name -> headers.firstValue(name).orElse(null));
        if (refusal != null) {
            throw new UnansweredException(refusal, host() + " replied " + response.statusCode(), null);
        }
        return response;
    }

    private void onCallersFailure() {
        callerFailed = true;
        trip.leaveTheLimit();
    }

    /** What to throw for a failure. One of the request's publisher or the response's reader, such as a full disk, is no fault of the peer's. */
    IOException explain(IOException failure) {
        return excusePeer() ? failure : blamePeer(failure);
    }

    /** Of a call that failed. Returns whether the caller's own code was the cause. */
    boolean excusePeer() {
        TimedBody<?> begun = body;
        boolean own = callerFailed || (begun != null && begun.failedByItself());
        if (own) {
            trip.leaveTheLimit();
        }
        return own;
    }

    UnansweredException expired() {
        return blamePeer(new HttpTimeoutException("the deadline passed"));
    }

    private UnansweredException blamePeer(IOException failure) {
        if (failure instanceof UnansweredException explained) {
            return explained;
        }
        trip.brokeOff();
        Trouble trouble = isDeadline(failure) ? Trouble.EXPIRED : Trouble.UNAVAILABLE;
        return new UnansweredException(trouble, host() + " gave no answer: " + failure, failure);
    }

    /** During a dial, the JDK throws the same for the client's connect timeout as for the request's. */
    private boolean isDeadline(IOException failure) {
        Duration left = timeLeft();
        if (failure instanceof HttpConnectTimeoutException) {
            return left != null && left.compareTo(TIMER_ROUNDING) < 0;
        }
        return failure instanceof HttpTimeoutException || Duration.ZERO.equals(left);
    }

    /** The result completes on the errand, so that calls chained to it carry the deadline too. */
    <T> CompletableFuture<HttpResponse<T>> watch(CompletableFuture<HttpResponse<T>> sent) {
        var result = new CallFuture<HttpResponse<T>>(() -> trip.cancelling(HttpTimeoutException.class));
        Executor onErrand = errand == null ? Runnable::run : errand::run;
        sent.whenComplete((response, thrown) -> onErrand.execute(() -> settle(result, response, thrown)));
        // The JDK starts a request's own timeout afresh for each redirect and resend.
        var alarm = new Alarm();
        alarm.set(timeLeft(), () -> onErrand.execute(() -> fail(result, expired())));
        result.whenComplete((response, thrown) -> {
            alarm.stop();
            if (thrown != null && !sent.isDone()) {
                sent.cancel(true);
            }
        });
        return result;
    }

    @Override
    public void close() {
        trip.failed();
        use.end();
    }

    private <T> void settle(
            CompletableFuture<HttpResponse<T>> result, HttpResponse<T> response, @Nullable Throwable thrown) {
        if (thrown != null) {
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (cause instanceof IOException failure) {
                fail(result, explain(failure));
            } else {
                excusePeer();
                fail(result, thrown);
            }
            return;
        }
        try {
            result.complete(accept(response));
        } catch (UnansweredException refusal) {
            result.completeExceptionally(refusal);
        }
    }

    private void fail(CompletableFuture<?> result, Throwable told) {
        close();
        result.completeExceptionally(told);
    }

    /** A stranger's 503 may carry something that the application wants to read. So may one that names its own time. */
    private @Nullable Trouble refusal(int status, HttpHeaders headers) {
        boolean guarded = headers.firstValue(Fields.RETRY_SHARE).isPresent();
        boolean ownTime = headers.firstValue("Retry-After").isPresent()
                && headers.firstValue("Retry-After-Ms").isEmpty();
        return errand != null && guarded && !ownTime ? Trouble.ofHttpStatus(status) : null;
    }

    /** Until the earlier of the request's own timeout and the errand's deadline; null if there is neither. */
    @Nullable
    Duration timeLeft() {
        Optional<Duration> own = original.timeout()
                .map(timeout -> Duration.ofNanos(Deadline.nanosOf(timeout) - (System.nanoTime() - startedAt)));
        return Stream.concat(own.stream(), Stream.ofNullable(errand).flatMap(on -> on.timeLeft().stream()))
                .min(Duration::compareTo)
                .map(left -> left.isNegative() ? Duration.ZERO : left)
                .orElse(null);
    }

    private String host() {
        return original.uri().getHost();
    }
}
