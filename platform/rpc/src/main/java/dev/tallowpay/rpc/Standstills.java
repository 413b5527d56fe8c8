package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import java.lang.System.Logger.Level;
import java.time.Duration;

/**
 * The times that this node's clocks have all stood still, as in a virtual machine that was paused without its knowledge.
 * Only its peers' clocks can show that. Every instant from before then seems more recent than it is, by an unknown amount.
 */
final class Standstills {
    /** What a peer's clock must have gained, beyond any drift. Less is not worth the calls that it costs. */
    static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

    private final Clock clock;
    private Runnable listener = () -> {};
    private boolean any;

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
            any = true;
            noticedAt = now;
            System.getLogger(Standstills.class.getName())
                    .log(Level.WARNING, "this machine's clocks have stood still; dropping the calls from before then");
            listener.run();
        }
    }

    boolean anySince(long instant) {
        return any && noticedAt - instant >= 0;
    }
}
