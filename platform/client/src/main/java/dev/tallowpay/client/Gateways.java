package dev.tallowpay.client;

import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;

/** What the calls of one client share: connections, the gateway to try first, and checks in progress. Thread-safe. */
final class Gateways {
    final ClientSettings settings;
    final Connections connections;
    final Home home;
    final Supplier<RandomGenerator> random;

    /** Its threads are daemons that end when idle, so a client needs no closing. */
    final Executor threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "tallowpay-client");
        thread.setDaemon(true);
        return thread;
    });

    private final Map<Integer, CompletableFuture<Boolean>> checks = new HashMap<>();

    Gateways(ClientSettings settings, Supplier<RandomGenerator> random) {
        this(settings, random, HttpClient.Builder::build);
    }

    Gateways(
            ClientSettings settings, Supplier<RandomGenerator> random, Function<HttpClient.Builder, HttpClient> build) {
        this.settings = settings;
        this.random = random;
        this.home = new Home(settings.gateways().size(), random, System.nanoTime());
        HttpClient.Builder builder = HttpClient.newBuilder()
                .connectTimeout(Intention.CONNECT_TIMEOUT)
                .executor(threads);
        if (settings.tls() != null) {
            builder.sslContext(settings.tls());
        }
        this.connections = new Connections(() -> build.apply(builder));
    }

    Gateways(ClientSettings settings) {
        this(settings, ThreadLocalRandom::current);
    }

    private SSLContext tls() {
        return connections.current().sslContext();
    }

    int size() {
        return settings.gateways().size();
    }

    URI url(int gateway, String target) {
        return URI.create(settings.gateways().get(gateway).toString().replaceFirst("/$", "") + target);
    }

    /** Completes once each check of the survey has had its reply or its time. */
    CompletableFuture<Survey> surveyAround(int suspect) {
        Survey survey = Survey.of(size(), suspect, random.get());
        CompletableFuture<Survey> done = CompletableFuture.completedFuture(survey);
        for (int i = 0; i < survey.size(); i++) {
            int witness = i;
            done = done.thenCombine(replies(survey.witness(i)), (same, replied) -> {
                if (replied) {
                    same.replied(witness);
                }
                return same;
            });
        }
        return done;
    }

    /**
     * Whether a gateway that could not be reached replies now. False without a well one to compare it with (-1).
     *
     * <p>Callers who are still waiting here when a cut heals fail over on top of the new ones, so the connection gets only
     * twice the time of the well gateway's greeting. The kernel makes it, however busy the gateway is with its backlog.
     * The reply then has its usual time.
     */
    CompletableFuture<Boolean> isBack(int suspect, int well) {
        if (well < 0) {
            return CompletableFuture.completedFuture(false);
        }
        long start = System.nanoTime();
        CompletableFuture<Boolean> connected = new CompletableFuture<>();
        // Not a shared check, which may have begun before the cut healed.
        CompletableFuture<Boolean> replied = check(suspect, () -> connected.complete(true));
        check(well, () -> {})
                .thenRun(() -> connected.completeOnTimeout(false, System.nanoTime() - start, TimeUnit.NANOSECONDS));
        return connected.thenCompose(reached -> reached ? replied : connected);
    }

    /** Each call asks for itself, since the gateway keeps one place for each question. */
    CompletableFuture<Welcome> askForRoom(int gateway) {
        URI url = settings.gateways().get(gateway);
        return CompletableFuture.supplyAsync(() -> Greeting.send(url, tls(), true), threads)
                .thenApply(welcome -> welcome == Welcome.NONE && isProxied(url) ? Welcome.UNSAID : welcome);
    }

    /** Requests take the JVM's proxy. A greeting goes directly, so its failure then says nothing of the gateway. */
    private static boolean isProxied(URI url) {
        ProxySelector selector = ProxySelector.getDefault();
        return selector != null
                && selector.select(url).stream().limit(1).anyMatch(proxy -> proxy.type() == Proxy.Type.HTTP);
    }

    /** Calls that fall silent together share one check of each gateway. */
    synchronized CompletableFuture<Boolean> replies(int gateway) {
        CompletableFuture<Boolean> check = checks.get(gateway);
        if (check == null || check.isDone()) {
            check = check(gateway, () -> {});
            checks.put(gateway, check);
        }
        return check;
    }

    private CompletableFuture<Boolean> check(int gateway, Runnable onConnected) {
        URI url = settings.gateways().get(gateway);
        return CompletableFuture.supplyAsync(
                        () -> Greeting.send(url, tls(), false, onConnected) != Welcome.NONE, threads)
                .completeOnTimeout(false, Survey.REPLY_WITHIN_NANOS, TimeUnit.NANOSECONDS);
    }
}
