package dev.tallowpay.gateway.oidc;

import dev.tallowpay.files.Sha256;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.WaitQueue;
import io.netty.util.AsciiString;
import java.lang.System.Logger.Level;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How one loop has providers' tokens checked. The loop itself only hashes them. */
public final class ProviderTokens {
    private static final System.Logger LOG = System.getLogger(ProviderTokens.class.getName());

    private final MessageDigest sha256 = Sha256.digest();
    private final TokenCache cache;
    private final Checker checker;
    private final Executor loop;
    private final Clock clock;
    private final InstantSource wallClock;

    ProviderTokens(TokenCache cache, Checker checker, Executor loop, Clock clock, InstantSource wallClock) {
        this.cache = cache;
        this.checker = checker;
        this.loop = loop;
        this.clock = clock;
        this.wallClock = wallClock;
    }

    /**
     * Returns what the token amounts to, if that is known at once. Otherwise it returns null, and {@code later} is told on
     * the loop.
     */
    public @Nullable Check check(AsciiString token, Inbound request, Deadline deadline, Consumer<Check> later) {
        sha256.update(token.array(), token.arrayOffset(), token.length());
        byte[] hash = sha256.digest();
        var digest =
                new TokenCache.Digest(Words.at(hash, 0), Words.at(hash, 8), Words.at(hash, 16), Words.at(hash, 24));
        Check known = cache.find(digest, wallClock.millis());
        if (known != null) {
            return known;
        }
        var sender = new Checker.Sender(request.source(), request.connection(), request.heldBytes());
        long now = clock.nanos();
        var job = new Checker.Job(
                token.toString(), digest, sender, now, deadline, check -> deliver(check, deadline, later));
        boolean heldUp =
                request.outlastsItsBacklog(deadline, now) && WaitQueue.outlastsStall(deadline, request.readyAt());
        return heldUp ? checker.submitHeldUp(job) : checker.submit(job);
    }

    private void deliver(Check check, Deadline deadline, Consumer<Check> later) {
        try {
            loop.execute(() -> later.accept(deadline.expiredAt(clock.nanos()) ? SignIn.TOO_LATE : check));
        } catch (RejectedExecutionException stopped) {
            LOG.log(Level.DEBUG, "the loop has stopped, so the caller has gone");
        }
    }
}
