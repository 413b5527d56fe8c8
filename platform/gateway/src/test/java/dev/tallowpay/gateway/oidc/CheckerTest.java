package dev.tallowpay.gateway.oidc;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import dev.tallowpay.gateway.auth.Issuer.Role;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Delayed;
import dev.tallowpay.gateway.auth.TokenVerifier.Invalid;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The clock of deadlines and fetches moves only when a test moves it. */
@Timeout(60)
class CheckerTest {
    private static final int MAX_QUEUED = 1_024;
    private static final int PARKED_BYTES = 8 << 20;
    private static final long FLOODS_ADDRESS = 1;
    private static final Duration LONG = Duration.ofSeconds(21);

    private final AtomicLong nanos = new AtomicLong();
    private final ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AutoClose
    private final Provider provider = new Provider("https://login.example/", key);

    private final String token = provider.token(key, "ann");
    private final KeySet keys;
    private final Checker checker;

    CheckerTest(@TempDir Path dir) throws JOSEException {
        var metrics = new SignInMetrics();
        keys = new KeySet(new KeySource(provider.url(), dir, _ -> {}, InstantSource.system()), nanos::get, metrics);
        checker = new Checker(
                List.of(provider.as(Role.SHOPPER)),
                CallContext.providersKey(0),
                Map.of(provider.url(), keys),
                new TokenCache(1),
                new Checker.Limits(MAX_QUEUED, PARKED_BYTES),
                nanos::get,
                InstantSource.system(),
                metrics);
    }

    @AfterEach
    void stop() {
        threads.shutdownNow();
        threads.close();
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

    @Test
    void aCallerWhoCannotOutwaitAFetchGetsItsResultOnReturning() throws Exception {
        provider.publish();
        startChecking();
        startFetching();
        // While the clock stands, no fetch is younger than the request, which so uses up the burst.
        assertRefused(submit(token, Duration.ofSeconds(2)).get(), Cause.UNAVAILABLE);

        fetchAfter(KeySet.GAP);

        assertThat(submit(token, Duration.ofSeconds(2)).get()).isInstanceOf(Invalid.class);
        assertRefused(submit(provider.token(key, "new"), Duration.ofSeconds(2)).get(), Cause.UNAVAILABLE);

        provider.publish(key);
        CompletableFuture<Check> patient = submit(token, LONG);
        awaitTheQueue();
        fetchAfter(KeySet.GAP);
        assertThat(patient.get()).isInstanceOfAny(Valid.class, Delayed.class);
    }

    @Test
    void keysThatNoFetchHasShownForAnHourEndWithTheirCachedTokens() throws Exception {
        startChecking();
        startFetching();
        fetchAfter(Duration.ZERO);
        provider.status = 500;

        fetchAfter(Duration.ofMinutes(59));
        assertThat(submit(token, LONG).get()).isInstanceOf(Valid.class);
        fetchAfter(Duration.ofMinutes(2));
        assertRefused(submit(token, Duration.ofSeconds(2)).get(), Cause.UNAVAILABLE);

        provider.status = 200;
        fetchAfter(KeySet.GAP);
        assertThat(submit(token, LONG).get()).isInstanceOf(Valid.class);
    }

    @Test
    void thousandsOutwaitAKey() throws Exception {
        startChecking();
        List<CompletableFuture<Check>> checks = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            Stream.generate(() -> submit(token, LONG)).limit(500).forEach(checks::add);
            awaitTheQueue();
        }
        assertThat(checks).noneMatch(CompletableFuture::isDone);

        startFetching();

        assertThat(checks).map(CompletableFuture::join).hasOnlyElementsOfType(Delayed.class);
    }

    @Test
    void aFloodThatFillsTheRoomForKeysLosesItsOwnRequests() throws Exception {
        var flood = new Checker.Sender(0, new Object(), PARKED_BYTES / 20);
        List<CompletableFuture<Check>> bad =
                Stream.generate(() -> submit(token, LONG, flood)).limit(20).toList();
        startChecking();
        assertRefused(bad.getLast().get(), Cause.OVERLOADED);

        CompletableFuture<Check> good = submit(token, LONG, new Checker.Sender(0, new Object(), flood.heldBytes()));
        assertRefused(bad.get(18).get(), Cause.OVERLOADED);
        startFetching();

        assertThat(good.get()).isInstanceOf(Delayed.class);
    }

    @Test
    void aFloodOverManyConnectionsLeavesRoomForAnotherAddress() throws Exception {
        for (int i = 0; i < 2 * MAX_QUEUED; i++) {
            submit("bad", LONG, fromTheFloodsAddress());
        }
        CompletableFuture<Check> good = submit(token, LONG);
        assertRefused(submit("bad", LONG, fromTheFloodsAddress()).get(), Cause.OVERLOADED);
        startChecking();
        startFetching();

        assertThat(good.get()).isInstanceOfAny(Valid.class, Delayed.class);
    }

    @Test
    void connectionsThatHaveSentBadTokensLeaveRoomEvenAtTheirOwnAddress() throws Exception {
        List<Checker.Sender> flood = Stream.generate(CheckerTest::fromTheFloodsAddress)
                .limit(2 * MAX_QUEUED)
                .toList();
        startChecking();
        flood.forEach(sender -> assertThat(submit("bad", LONG, sender).join()).isInstanceOf(Invalid.class));
        var good = new CompletableFuture<CompletableFuture<Check>>();

        // On the checker's thread, so that the queue stays full.
        checker.submit(job("bad", LONG, flood.getFirst(), _ -> {
            flood.forEach(sender -> submit("bad", LONG, sender));
            good.complete(submit(token, LONG, fromTheFloodsAddress()));
            flood.forEach(sender -> submit("bad", LONG, sender));
        }));
        startFetching();

        assertThat(good.get().get()).isInstanceOfAny(Valid.class, Delayed.class);
    }

    /** Expected to fail: see journal/bugs/sign-in-flood-crowds-out-new-tokens.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aFloodOverNewConnectionsStillCrowdsOutANewTokenFromItsAddress() {
        for (int i = 1; i < MAX_QUEUED; i++) {
            submit("bad", LONG);
        }
        assertThat(submit("bad", LONG)).as("it has grown").isNotDone();

        CompletableFuture<Check> good = submit(token, LONG);

        assertThat(good).as("this known issue seems cured: expect a turn").isDone();
        assertRefused(good.join(), Cause.OVERLOADED);
    }

    private static Checker.Sender fromTheFloodsAddress() {
        return new Checker.Sender(FLOODS_ADDRESS, new Object(), 1_500);
    }

    private void fetchAfter(Duration time) throws InterruptedException {
        long now = nanos.addAndGet(time.toNanos());
        while (keys.last().startedAt() != now) {
            Thread.sleep(1);
        }
    }

    private void awaitTheQueue() {
        assertThat(submit("bad", LONG).join()).isInstanceOf(Invalid.class);
    }

    /** On a connection of its own. */
    private CompletableFuture<Check> submit(String text, Duration budget) {
        return submit(text, budget, new Checker.Sender(0, new Object(), 1_500));
    }

    private Checker.Job job(String text, Duration budget, Checker.Sender sender, Consumer<Check> done) {
        var digest = new TokenCache.Digest(text.hashCode(), 0, 0, 0);
        return new Checker.Job(text, digest, sender, nanos.get(), Deadline.after(budget, nanos::get), done);
    }

    private CompletableFuture<Check> submit(String text, Duration budget, Checker.Sender sender) {
        var check = new CompletableFuture<Check>();
        Check refusal = checker.submit(job(text, budget, sender, check::complete));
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
