package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.Clock;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link HttpClient} that refuses calls at once while their host is stalled or overloaded, passes on the
 * deadline and marks of the thread's {@link Errand}, and never retries.
 *
 * <pre>{@code
 * GuardedHttpClient.turnOffHiddenRetries(); // First thing in main.
 * HttpClient http = GuardedHttpClient.wrap(HttpClient.newBuilder());
 * }</pre>
 *
 * <p>A call that is refused, times out or loses its connection ends with an {@link UnansweredException}, which
 * has the JDK's exception as a suppressed one. On an errand, so does a guarded peer's 429, 503 or 504. Every
 * other response is returned as it is. The errand's deadline, or the request's timeout if that is earlier, bounds the
 * whole call: redirects, and the body however it is read. Thread-safe.
 */
public final class GuardedHttpClient extends ForwardingHttpClient {
    private static final String ATTEMPT_LIMIT = "jdk.httpclient.redirects.retrylimit";
    private static final int MAX_HOSTS = 1024;

    private record Host(Route route, Carrier carrier) {}

    private final Map<String, Host> hosts = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Host> eldest) {
            return size() > MAX_HOSTS;
        }
    };

    private final Supplier<HttpClient> clients;
    private final Meters meters;

    private GuardedHttpClient(Supplier<HttpClient> clients, Meters meters) {
        super(clients.get());
        this.clients = clients;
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
     * Guards each host and port that is called, apart from the others. It takes the builder over, so do not use that
     * again: it follows the redirects itself, and builds a new client for a host whose HTTP/2 connection has gone silent.
     * The result needs no closing.
     *
     * @throws IllegalStateException if nobody has decided about {@linkplain #turnOffHiddenRetries hidden retries}
     */
    public static HttpClient wrap(HttpClient.Builder builder) {
        return wrap(builder, Meters.NONE);
    }

    /** As {@link #wrap(HttpClient.Builder)}, and exports metrics for each of the first 1,024 hosts. */
    public static HttpClient wrap(HttpClient.Builder builder, Meters meters) {
        Redirect policy = builder.build().followRedirects();
        HttpClient guarded = guard(() -> buildWithoutRedirects(builder, policy), meters);
        return policy == Redirect.NEVER ? guarded : new RedirectingHttpClient(guarded, policy);
    }

    /**
     * For a client that is already built, and stays yours to close. Prefer {@link #wrap(HttpClient.Builder)}: this one
     * cannot leave a silent HTTP/2 connection, and its redirects repeat the first {@code Deadline-Ms}.
     */
    public static HttpClient wrap(HttpClient client) {
        return wrap(client, Meters.NONE);
    }

    /** As {@link #wrap(HttpClient)}, and exports metrics for each of the first 1,024 hosts. */
    public static HttpClient wrap(HttpClient client, Meters meters) {
        return guard(() -> client, meters);
    }

    private static HttpClient buildWithoutRedirects(HttpClient.Builder builder, Redirect policy) {
        synchronized (builder) {
            try {
                return builder.followRedirects(Redirect.NEVER).build();
            } finally {
                builder.followRedirects(policy);
            }
        }
    }

    private static HttpClient guard(Supplier<HttpClient> clients, Meters meters) {
        if (System.getProperty(ATTEMPT_LIMIT) == null) {
            throw new IllegalStateException("The JDK resends some requests unseen. Call"
                    + " GuardedHttpClient.turnOffHiddenRetries() first thing in main, or, if this process needs"
                    + " redirects, accept those retries with -D" + ATTEMPT_LIMIT + "=5");
        }
        return new GuardedHttpClient(clients, meters);
    }

    @Override
    public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> body) throws IOException, InterruptedException {
        var exchange = begin(request);
        try (exchange) {
            HttpResponse<T> response;
            // Waiting for sendAsync instead would make each call wait for a thread of the common pool.
            var interruption = new Interruption(exchange.timeLeft());
            try (interruption) {
                if (exchange.timeLeft() != null) {
                    NameLookup.await(request.uri(), client);
                }
                response = exchange.client().send(exchange.request(), exchange.reading(body));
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
            exchange = begin(request);
        } catch (UnansweredException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        try {
            return exchange.watch(exchange.client().sendAsync(exchange.request(), exchange.reading(body), pushes));
        } catch (RuntimeException neverSent) {
            exchange.close();
            throw neverSent;
        }
    }

    private Exchange begin(HttpRequest request) throws UnansweredException {
        Host host = hostOf(request.uri());
        return new Exchange(host.route, host.carrier, request);
    }

    private synchronized Host hostOf(URI uri) {
        String host = uri.getPort() < 0 ? uri.getHost() : uri.getHost() + ":" + uri.getPort();
        return hosts.computeIfAbsent(
                host,
                name -> new Host(
                        new Route(name, WakefulClock.SHARED, hosts.size() < MAX_HOSTS ? meters : Meters.NONE),
                        new Carrier(client, clients, Clock.SYSTEM)));
    }
}
