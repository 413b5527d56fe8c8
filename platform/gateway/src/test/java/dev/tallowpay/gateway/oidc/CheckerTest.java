package dev.tallowpay.gateway.oidc;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import dev.tallowpay.gateway.auth.Issuer.Role;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Delayed;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The clock of deadlines and fetches moves only when a test moves it. */
@Timeout(60)
class CheckerTest {
    private static final int MAX_QUEUED = 1_024;
    private static final Duration LONG = Duration.ofSeconds(21);

    private final AtomicLong nanos = new AtomicLong();
    private final ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AutoClose
    private final Provider provider = new Provider("https://login.example/", key);

    private final HttpClient http = HttpClient.newHttpClient();

    private final String token = provider.token(key, "ann");
    private final KeySet keys;
    private final Checker checker;

    CheckerTest(@TempDir Path dir) throws JOSEException {
        var metrics = new SignInMetrics();
        keys = new KeySet(new KeySource(http, provider.url(), dir, _ -> {}), nanos::get, metrics);
        checker = new Checker(
                List.of(provider.as(Role.SHOPPER)),
                Map.of(provider.url(), keys),
                new TokenCache(1),
                MAX_QUEUED,
                nanos::get,
                InstantSource.system(),
                metrics);
    }

    @AfterEach
    void stop() {
        threads.shutdownNow();
        threads.close();
        http.shutdownNow();
    }

    @Test
    void aRequestOutwaitsAProviderThatIsDownIfItsDeadlineAllows() throws Exception {
        provider.status = 500;
        startChecking();
        startFetching();

        CompletableFuture<Check> patient = submit(token, LONG);
        assertRefused(submit(token, Duration.ofSeconds(2)).get(), Cause.UNAVAILABLE);
        provider.status = 200;
        nanos.addAndGet(KeySet.GAP.toNanos());

        assertThat(patient.get()).isInstanceOf(Delayed.class);
    }

    @Test
    void itIsRefusedOnceItsDeadlineDoesNotCoverAnotherFetch() throws Exception {
        provider.status = 500;
        startChecking();
        startFetching();

        CompletableFuture<Check> patient = submit(token, Duration.ofSeconds(7));
        assertRefused(submit(token, Duration.ofSeconds(2)).get(), Cause.UNAVAILABLE);
        nanos.addAndGet(KeySet.GAP.toNanos());

        assertRefused(patient.get(), Cause.UNAVAILABLE);
    }

    /** Expected to fail: see journal/bugs/sign-in-slow-fetch-loses-checkouts.md. It passes for as long as the bug shows. */
    @Test
    void beyondThoseWhoMayWaitForKeysALongDeadlineIsStillRefused() throws Exception {
        List<CompletableFuture<Check>> checks = Stream.generate(() -> submit(token, LONG))
                .limit(MAX_QUEUED / 2 + 1)
                .toList();
        startChecking();

        assertRefused(checks.getLast().get(), Cause.UNAVAILABLE);
        assertThat(checks)
                .as("it has grown")
                .filteredOn(CompletableFuture::isDone)
                .hasSize(1);
    }

    /** Expected to fail: see journal/bugs/sign-in-flood-crowds-out-new-tokens.md. It passes for as long as the bug shows. */
    @Test
    void aFloodOverManyConnectionsStillCrowdsOutANewToken() {
        for (int i = 1; i < MAX_QUEUED; i++) {
            submit("bad", LONG);
        }
        assertThat(submit("bad", LONG)).as("it has grown").isNotDone();

        CompletableFuture<Check> good = submit(token, LONG);

        assertThat(good).as("this known issue seems cured: expect a turn").isDone();
        assertRefused(good.join(), Cause.OVERLOADED);
    }

    /** On a connection of its own. */
    private CompletableFuture<Check> submit(String text, Duration budget) {
        var check = new CompletableFuture<Check>();
        var digest = new TokenCache.Digest(text.hashCode(), 0, 0, 0);
        Check refusal = checker.submit(
                new Object(),
                new Checker.Job(text, digest, nanos.get(), Deadline.after(budget, nanos::get), check::complete));
        if (refusal != null) {
            check.complete(refusal);
        }
        return check;
    }

    private void startChecking() {
        threads.submit(() -> {
            checker.run();
            return null;
        });
    }

    private void startFetching() {
        threads.submit(() -> {
            keys.follow();
            return null;
        });
    }

    private static void assertRefused(Check check, Cause cause) {
        assertThat(check)
                .isInstanceOfSatisfying(
                        Undecided.class, refusal -> assertThat(refusal.cause()).isEqualTo(cause));
    }
}
