package dev.tallowpay.gateway.oidc;

import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a gateway's loops share to accept providers' tokens: the cache, the thread that verifies, and one for each key set. */
public final class SignIn implements AutoCloseable {
    static final Check TOO_LATE =
            new Undecided(Cause.EXPIRED, "the deadline passed while the token was checked", 0, null);

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** An entry takes about 200 bytes. */
    private static final int CACHED_TOKENS = (int) (HEAP_BYTES / 4_096);

    /** Each holds its request, which may have 40 KiB. */
    private static final int QUEUED_TOKENS = (int) Math.min(1_024, HEAP_BYTES / (512 * 1_024));

    /** At about 3 KiB for a checkout, a heap of 1 GiB holds more than the thread can verify in ten seconds. */
    private static final long PARKED_BYTES = HEAP_BYTES / 16;

    private interface Task {
        void run() throws InterruptedException;
    }

    private final SignInMetrics metrics = new SignInMetrics();
    private final TokenCache cache = new TokenCache(CACHED_TOKENS);
    private final List<Thread> threads = new ArrayList<>();
    private final ExecutorService disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("jwks-file").factory());
    private final Clock clock;
    private final InstantSource wallClock;
    private final Checker checker;

    /**
     * Begins to read the keys that an earlier run left in {@code folder}, and to fetch. It waits for neither.
     *
     * @param removals see {@link CallContext#providersKey}
     * @param clock the one that deadlines are on
     */
    public SignIn(List<Issuer> issuers, int removals, Path folder, Clock clock, InstantSource wallClock) {
        this.clock = clock;
        this.wallClock = wallClock;
        Map<URI, KeySet> keySets = issuers.stream()
                .map(Issuer::jwksUrl)
                .distinct()
                .collect(Collectors.toMap(
                        url -> url, url -> new KeySet(new KeySource(url, folder, disk, wallClock), clock, metrics)));
        this.checker = new Checker(
                issuers,
                CallContext.providersKey(removals),
                keySets,
                cache,
                new Checker.Limits(QUEUED_TOKENS, PARKED_BYTES),
                clock,
                wallClock,
                metrics);
        keySets.values().forEach(keys -> start("jwks", keys::follow));
        start("sign-in", () -> {
            // Strangers can keep it busy.
            BackgroundThreads.confineCaller(Tier.GATEWAY);
            checker.run();
        });
    }

    private void start(String name, Task task) {
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                task.run();
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    void register(PrometheusRegistry registry) {
        metrics.register(registry);
    }

    void giveWayTo(@Nullable SignIn next, PrometheusRegistry registry) {
        metrics.unregister(registry);
        checker.giveWayTo(next == null ? null : next.checker);
    }

    ProviderTokens on(Loop loop) {
        return new ProviderTokens(cache, checker, loop, clock, wallClock);
    }

    /** Tokens that wait are not answered. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
            disk.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
