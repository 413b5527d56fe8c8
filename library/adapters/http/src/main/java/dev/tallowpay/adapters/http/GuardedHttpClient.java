package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.service.WakefulClock;
import dev.tallowpay.overload.threads.Interruption;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An {@link HttpClient} that refuses calls at once while their host is stalled or overloaded, passes on the
 * deadline and marks of the thread's {@link Errand}, and never retries.
 *
 * <pre>{@code
 * GuardedHttpClient.turnOffHiddenRetries(); // First thing in main.
 * HttpClient http = GuardedHttpClient.wrap(HttpClient.newHttpClient());
 * }</pre>
 *
 * <p>A call that is refused, times out or loses its connection ends with an {@link UnansweredException}, which
 * has the JDK's exception as a suppressed one. On an errand, so does a guarded peer's 429, 503 or 504. Every
 * other response is returned as it is. The errand's deadline, or the request's timeout if that is earlier, bounds the
 * whole call: redirects, and the body however it is read. To close the client, close the one that was wrapped. Thread-safe.
 */
public final class GuardedHttpClient extends ForwardingHttpClient {
    private static final String ATTEMPT_LIMIT = "jdk.httpclient.redirects.retrylimit";
    private static final int MAX_HOSTS = 1024;

    private final Map<String, Route> routes = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Route> eldest) {
            return size() > MAX_HOSTS;
        }
    };

    private final Meters meters;

    private GuardedHttpClient(HttpClient client, Meters meters) {
        super(client);
        this.meters = meters;
    }

    /**
     * Stops the JDK from sending a GET or HEAD again when its connection closes without a response. The JDK has
     * one switch for this, read at the first request of any client. It also stops every client in the process
     * from following redirects and answering authentication challenges.
     */
    public static void turnOffHiddenRetries() {
        System.setProperty(ATTEMPT_LIMIT, "1");
    }

    /**
     * Guards each host and port that the client calls, apart from the others.
     *
     * @throws IllegalStateException if nobody has decided about {@linkplain #turnOffHiddenRetries hidden retries}
     */
    public static HttpClient wrap(HttpClient client) {
        return wrap(client, Meters.NONE);
    }

    /** As {@link #wrap(HttpClient)}, and exports metrics for each of the first 1,024 hosts. */
    public static HttpClient wrap(HttpClient client, Meters meters) {
        if (System.getProperty(ATTEMPT_LIMIT) == null) {
            throw new IllegalStateException("The JDK resends some requests unseen. Call"
                    + " GuardedHttpClient.turnOffHiddenRetries() first thing in main, or, if this process needs"
                    + " redirects, accept those retries with -D" + ATTEMPT_LIMIT + "=5");
        }
        return new GuardedHttpClient(client, meters);
    }

    @Override
    public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> body) throws IOException, InterruptedException {
        var exchange = new Exchange(routeTo(request.uri()), request);
        try (exchange) {
            HttpResponse<T> response;
            // Waiting for sendAsync instead would make each call wait for a thread of the common pool.
            var interruption = new Interruption(exchange.timeLeft());
            try (interruption) {
                if (exchange.timeLeft() != null) {
                    NameLookup.await(request.uri(), client);
                }
                response = client.send(exchange.request(), exchange.reading(body));
            } catch (IOException failure) {
                throw exchange.explain(failure);
            } catch (RuntimeException failure) {
                exchange.excusePeer();
                throw failure;
            } catch (InterruptedException interrupted) {
                if (!interruption.happened()) {
                    throw interrupted;
                }
                throw exchange.expired();
            }
            return exchange.accept(response);
        }
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> body) {
        return sendAsync(request, body, null);
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(
            HttpRequest request, BodyHandler<T> body, @Nullable PushPromiseHandler<T> pushes) {
        Exchange exchange;
        try {
            exchange = new Exchange(routeTo(request.uri()), request);
        } catch (UnansweredException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        try {
            return exchange.watch(client.sendAsync(exchange.request(), exchange.reading(body), pushes));
        } catch (RuntimeException neverSent) {
            exchange.close();
            throw neverSent;
        }
    }

    private synchronized Route routeTo(URI uri) {
        String host = uri.getPort() < 0 ? uri.getHost() : uri.getHost() + ":" + uri.getPort();
        return routes.computeIfAbsent(
                host, name -> new Route(name, WakefulClock.SHARED, routes.size() < MAX_HOSTS ? meters : Meters.NONE));
    }
}
