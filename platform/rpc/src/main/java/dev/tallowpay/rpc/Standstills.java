package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import java.lang.System.Logger.Level;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The times that this node's clocks have all stood still, as in a virtual machine that was paused without its knowledge.
 * Only its peers' clocks can show that. Every instant from before then seems more recent than it is, by an unknown amount.
 */
final class Standstills {
    /** What a peer's clock must have gained, beyond any drift. Less is not worth the calls that it costs. */
    static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

    private final Clock clock;
    private Runnable listener = () -> {};
    private @Nullable Long latestAfter;

    /** At first the start, since what a peer knows from before then is of another process. */
    private long noticedAt;

    Standstills(Clock clock) {
        this.clock = clock;
        noticedAt = clock.nanos();
    }

    void onNoticed(Runnable action) {
        listener = action;
    }

    /** A peer's clock has gained on this one since that instant. Many peers show the same standstill, and it counts once. */
    void provedSince(long instant) {
        long now = clock.nanos();
        if (instant - noticedAt > 0 && now - instant >= 0) {
            latestAfter = instant;
            noticedAt = now;
            System.getLogger(Standstills.class.getName())
                    .log(Level.WARNING, "this machine's clocks have stood still; dropping the calls from before then");
            listener.run();
        }
    }

    /** An instant from before the latest standstill; null if there was none. */
    @Nullable
    Long latestAfter() {
        return latestAfter;
    }

    boolean anySince(long instant) {
        return latestAfter != null && noticedAt - instant >= 0;
    }
}
