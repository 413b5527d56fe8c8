package dev.tallowpay.gateway.oidc;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Delayed;
import dev.tallowpay.gateway.auth.TokenVerifier.Expired;
import dev.tallowpay.gateway.auth.TokenVerifier.Invalid;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses and verifies the tokens that are not in the cache, on one thread, which never waits for a provider. */
final class Checker {
    /** Where a request came from, and the memory that it holds. */
    record Sender(long address, Object connection, int heldBytes) {}

    /** One request's token. {@code done} is called once, on any thread. */
    record Job(
            String token,
            TokenCache.Digest digest,
            Sender sender,
            long queuedAt,
            Deadline deadline,
            Consumer<Check> done) {
        int bytes() {
            return BYTES_BESIDE_REQUEST + token.length() + sender.heldBytes();
        }
    }

    /** How many tokens may wait for a check, and the memory for those that wait for their keys. */
    record Limits(int queuedTokens, long parkedBytes) {}

    /** A job whose key is not among those {@code seen}. */
    private record Parked(Job job, KeySet keys, KeySet.Fetch seen) {}

    /** A job, its callbacks and its place in a queue, rounded up. */
    private static final int BYTES_BESIDE_REQUEST = 1_024;

    private static final long SWEEP_NANOS = Duration.ofMillis(10).toNanos();
    private static final long IDLE_NANOS = Duration.ofHours(1).toNanos();
    private static final Check BUSY =
            new Undecided(Cause.OVERLOADED, "too many new tokens wait to be checked", 0, null);
    private static final Check NOT_SIGNED = new Invalid("the token was not signed with a current key of its issuer");

    private final List<Issuer> issuers;
    private final int tokenKey;
    private volatile List<Issuer> stillAccepted;
    private final Map<URI, KeySet> keySets;
    private final TokenCache cache;
    private final Clock clock;
    private final InstantSource wallClock;
    private final SignInMetrics metrics;
    private final FairQueue<Job> queue;
    private final FairQueue<Parked> parked;

    /** Those whose wait for keys, or through a pause, is over. They may be many, so they take turns with the newcomers. */
    private final FairQueue<Job> released;

    /** The connections whose latest token was invalid. However many they are, together they get every second turn. */
    private final Set<Object> suspects = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /** When each of the latest tokens whose key is unknown first came. */
    private final SequencedMap<TokenCache.Digest, Long> firstCame = new LinkedHashMap<>();

    private final long mostRemembered;

    /** @param tokenKey see {@link CallContext#tokenKey} */
    Checker(
            List<Issuer> issuers,
            int tokenKey,
            Map<URI, KeySet> keySets,
            TokenCache cache,
            Limits limits,
            Clock clock,
            InstantSource wallClock,
            SignInMetrics metrics) {
        this.issuers = issuers;
        this.tokenKey = tokenKey;
        stillAccepted = issuers;
        this.mostRemembered = limits.parkedBytes() / BYTES_BESIDE_REQUEST;
        this.keySets = keySets;
        this.cache = cache;
        this.clock = clock;
        this.wallClock = wallClock;
        this.metrics = metrics;
        this.queue = new FairQueue<>(limits.queuedTokens(), _ -> 1);
        this.parked =
                new FairQueue<>(limits.parkedBytes(), waiter -> waiter.job().bytes());
        this.released = new FairQueue<>(limits.parkedBytes(), Job::bytes);
    }

    /** Call on any thread. Returns the refusal if there is no room, and {@code done} is then never called. */
    @Nullable
    Check submit(Job job) {
        return offer(queue, job);
    }

    /** The same, for one of the many that a pause has held up, and whose callers can wait. Only memory limits those. */
    @Nullable
    Check submitHeldUp(Job job) {
        Check refusal = offer(released, job);
        queue.wake();
        return refusal;
    }

    @SuppressWarnings("ReferenceEquality") // Equal jobs are still two requests.
    private @Nullable Check offer(FairQueue<Job> line, Job job) {
        for (Job dropped : line.offer(turnOf(job), job)) {
            if (dropped == job) {
                metrics.checked(BUSY);
                return BUSY;
            }
            finish(dropped, BUSY);
        }
        return null;
    }

    private List<Object> turnOf(Job job) {
        Sender sender = job.sender();
        return List.of(suspects.contains(sender.connection()), sender.address(), sender.connection());
    }

    /** Returns only by being interrupted. */
    void run() throws InterruptedException {
        long sweptAt = clock.nanos();
        while (true) {
            Job waiter = released.poll(0);
            if (waiter != null) {
                work(waiter, true);
            }
            Job job = queue.poll(waiter != null ? 0 : parked.isEmpty() ? IDLE_NANOS : SWEEP_NANOS);
            if (job != null) {
                work(job, false);
            }
            if ((job == null && waiter == null) || clock.nanos() - sweptAt >= SWEEP_NANOS) {
                sweep();
                sweptAt = clock.nanos();
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each fetch makes a new record.
    private void sweep() {
        long now = clock.nanos();
        for (Parked due : parked.removeIf(each ->
                each.keys().last() != each.seen() || each.job().deadline().expiredAt(now))) {
            released.offer(turnOf(due.job()), due.job()).forEach(dropped -> finish(dropped, BUSY));
        }
    }

    private void work(Job job, boolean wasHeldUp) {
        Check check = check(job);
        if (check != null) {
            finish(job, wasHeldUp && check instanceof Valid valid ? new Delayed(valid) : check);
        }
    }

    private void finish(Job job, Check check) {
        if (check instanceof Invalid) {
            suspects.add(job.sender().connection());
        } else if (check instanceof Valid || check instanceof Delayed) {
            suspects.remove(job.sender().connection());
        }
        metrics.checked(check);
        job.done().accept(check);
    }

    /** Null if the job has been parked. */
    private @Nullable Check check(Job job) {
        if (job.deadline().expiredAt(clock.nanos())) {
            return SignIn.TOO_LATE;
        }
        long nowMillis = wallClock.millis();
        // Requests that came together may share a token.
        Check known = cache.find(job.digest(), nowMillis);
        if (known != null) {
            return known;
        }
        try {
            ProviderToken token = ProviderToken.read(job.token(), issuers, nowMillis);
            return nowMillis < token.expiresAtMillis() ? verify(job, token) : new Expired();
        } catch (ProviderToken.Rejected rejected) {
            return new Invalid(rejected.reason);
        }
    }

    /** Ends the requests that wait with tokens of any other issuer. For any thread. */
    void giveWayTo(@Nullable Checker next) {
        stillAccepted = next == null ? List.of() : next.issuers;
    }

    private @Nullable Check verify(Job job, ProviderToken token) {
        KeySet keys = requireNonNull(keySets.get(token.issuer().jwksUrl()));
        KeySet.Fetch fetch = keys.last();
        List<SigningKey> candidates = token.candidates(fetch.keys());
        for (SigningKey key : candidates) {
            if (key.signed(token.jwt())) {
                Issuer issuer = token.issuer();
                Valid valid = new Valid(
                        token.subject(),
                        tokenKey,
                        token.expiresAtMillis(),
                        token.issuedAtS(),
                        token.readOnly(),
                        () -> key.withdrawn() || !stillAccepted.contains(issuer));
                firstCame.remove(job.digest());
                cache.add(job.digest(), valid, key);
                return valid;
            }
        }
        boolean keyIsKnown = token.namesKey() && !candidates.isEmpty();
        return keyIsKnown || fetch.succeededAfter(job.queuedAt())
                ? NOT_SIGNED
                : awaitKeys(new Parked(job, keys, fetch), token.subject());
    }

    private @Nullable Check awaitKeys(Parked waiter, String subject) {
        long wait = waiter.keys().requestFetch();
        long fetchAt = clock.nanos() + wait;
        Deadline deadline = waiter.job().deadline();
        // A caller who can outwait no fetch gets the result of the one that an earlier attempt asked for.
        if (waiter.seen().succeededAfter(noteArrival(waiter.job()))
                && deadline.expiredAt(fetchAt + waiter.seen().tookNanos())) {
            return NOT_SIGNED;
        }
        if (deadline.expiredAt(fetchAt)) {
            String reason = waiter.seen().failed()
                    ? "the keys of the token's issuer cannot be fetched"
                    : "the token's key is not known yet";
            return new Undecided(Cause.UNAVAILABLE, reason, wait, subject);
        }
        parked.offer(turnOf(waiter.job()), waiter).forEach(dropped -> finish(dropped.job(), BUSY));
        return null;
    }

    /** Returns when the job's token first came. */
    private long noteArrival(Job job) {
        long first = firstCame.computeIfAbsent(job.digest(), _ -> job.queuedAt());
        if (firstCame.size() > mostRemembered) {
            firstCame.pollFirstEntry();
        }
        return first;
    }
}
