package dev.tallowpay.adapters.http;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Sends each hop of a redirect as a guarded call of its own. The JDK would copy the first one's deadline to all. */
final class RedirectingHttpClient extends ForwardingHttpClient {
    private final Redirect policy;

    RedirectingHttpClient(HttpClient guarded, Redirect policy) {
        super(guarded);
        this.policy = policy;
    }

    @Override
    public Redirect followRedirects() {
        return policy;
    }

    @Override
    public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> body) throws IOException, InterruptedException {
        return follow(new Hop(request, policy), body);
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> body) {
        return sendAsync(request, body, null);
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(
            HttpRequest request, BodyHandler<T> body, @Nullable PushPromiseHandler<T> pushes) {
        var over = new CompletableFuture<Boolean>();
        var result = new CallFuture<HttpResponse<T>>(() -> over.complete(true));
        result.whenComplete((response, thrown) -> over.complete(true));
        followAsync(new Hop(request, policy), body, pushes, over).whenComplete((response, thrown) -> {
            if (thrown == null) {
                result.complete(response);
            } else {
                result.completeExceptionally(thrown instanceof CompletionException ? thrown.getCause() : thrown);
            }
        });
        return result;
    }

    private <T> HttpResponse<T> follow(Hop hop, BodyHandler<T> body) throws IOException, InterruptedException {
        HttpResponse<T> response = client.send(hop.request(), hop.reading(body));
        Optional<Hop> next = hop.next(response.statusCode(), response.headers());
        return next.isPresent() ? follow(next.get(), body) : response;
    }

    private <T> CompletableFuture<HttpResponse<T>> followAsync(
            Hop hop, BodyHandler<T> body, @Nullable PushPromiseHandler<T> pushes, CompletableFuture<?> over) {
        CompletableFuture<HttpResponse<T>> sent = client.sendAsync(hop.request(), hop.reading(body), pushes);
        over.thenRun(() -> sent.cancel(true));
        return sent.thenCompose(response -> hop.next(response.statusCode(), response.headers())
                .map(next -> followAsync(next, body, pushes, over))
                .orElse(sent));
    }
}
