package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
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

    private final @Nullable Errand errand = Errand.current();
    private final HttpRequest original;
    private final Route.Trip trip;

    Exchange(Route route, HttpRequest request) throws UnansweredException {
        this.original = request;
        this.trip = route.leave(errand);
    }

    /** The request with its marks, and with the earlier of its own timeout and the errand's deadline. */
    HttpRequest request() {
        HttpRequest.Builder marked = HttpRequest.newBuilder(original, (name, value) -> true);
        trip.mark(marked::setHeader);
        Optional<Duration> left = errand == null ? Optional.empty() : errand.timeLeft();
        Stream.concat(original.timeout().stream(), left.stream())
                .min(Duration::compareTo)
                .map(timeout -> timeout.compareTo(SHORTEST_TIMEOUT) < 0 ? SHORTEST_TIMEOUT : timeout)
                .ifPresent(timeout ->
                        marked.timeout(timeout).setHeader(Fields.DEADLINE_MS, Long.toString(timeout.toMillis())));
        return marked.build();
    }

    /** Discards the body of a response that will be thrown, since nobody could close it. */
    <T> BodyHandler<T> reading(BodyHandler<T> body) {
        return head ->
                refusal(head.statusCode(), head.headers()) == null ? body.apply(head) : BodySubscribers.replacing(null);
    }

    <T> HttpResponse<T> accept(HttpResponse<T> response) throws UnansweredException {
        HttpHeaders headers = response.headers();
        trip.replied(
                Trouble.ofHttpStatus(response.statusCode()),
                name -> headers.firstValue(name).orElse(null));
        Trouble refusal = refusal(response.statusCode(), headers);
        if (refusal != null) {
            throw new UnansweredException(refusal, host() + " replied " + response.statusCode(), null);
        }
        return response;
    }

    UnansweredException unanswered(IOException failure) {
        Trouble trouble = failure instanceof HttpTimeoutException ? Trouble.EXPIRED : Trouble.UNAVAILABLE;
        return new UnansweredException(trouble, host() + " gave no answer: " + failure, failure);
    }

    /** The result completes on the errand, so that calls chained to it carry the deadline too. */
    <T> CompletableFuture<HttpResponse<T>> watch(CompletableFuture<HttpResponse<T>> sent) {
        var result = new CompletableFuture<HttpResponse<T>>();
        Executor onErrand = errand == null ? Runnable::run : errand::run;
        sent.whenComplete((response, thrown) -> onErrand.execute(() -> settle(result, response, thrown)));
        result.whenComplete((response, thrown) -> {
            if (result.isCancelled()) {
                sent.cancel(true);
            }
        });
        return result;
    }

    @Override
    public void close() {
        trip.failed();
    }

    private <T> void settle(
            CompletableFuture<HttpResponse<T>> result, HttpResponse<T> response, @Nullable Throwable thrown) {
        if (thrown != null) {
            close();
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            result.completeExceptionally(cause instanceof IOException failure ? unanswered(failure) : thrown);
            return;
        }
        try {
            result.complete(accept(response));
        } catch (UnansweredException refusal) {
            result.completeExceptionally(refusal);
        }
    }

    /** A stranger's 503 may carry something that the application wants to read. */
    private @Nullable Trouble refusal(int status, HttpHeaders headers) {
        return errand != null && headers.firstValue(Fields.RETRY_SHARE).isPresent()
                ? Trouble.ofHttpStatus(status)
                : null;
    }

    private String host() {
        return original.uri().getHost();
    }
}
