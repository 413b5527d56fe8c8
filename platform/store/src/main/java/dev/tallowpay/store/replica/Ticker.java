package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Starvation;

/** Ticks, and learns from its own lateness how starved of CPU the process is. */
final class Ticker {
    /** A write waits for its leader's CPU on arrival, at the followers' reply, and to be applied. */
    private static final int WAITS_PER_WRITE = 3;

    private final Starvation starvation;

    Ticker(Loop loop) {
        starvation = new Starvation(loop, Raft.TICK);
    }

    void start(Runnable tick) {
        starvation.sample(() -> {
            start(tick);
            tick.run();
        });
    }

    /** About how much starvation would add to a write if this replica led. */
    long starvationNanos() {
        return WAITS_PER_WRITE * starvation.meanNanos();
    }
}
