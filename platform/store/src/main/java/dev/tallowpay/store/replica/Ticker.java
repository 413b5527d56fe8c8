package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Starvation;
import java.time.Duration;
import java.util.function.IntConsumer;

/** Ticks, and learns from its own lateness how starved of CPU the process is. */
final class Ticker {
    /** A write waits for its leader's CPU on arrival, at the followers' reply, and to be applied. */
    private static final int WAITS_PER_WRITE = 3;

    private final Starvation starvation;

    private IntConsumer tick = _ -> {};
    private Duration rest = Duration.ZERO;

    /** The part of the rests so far that no tick has stood for. */
    private long restedNanos;

    private long timers;

    Ticker(Loop loop) {
        starvation = new Starvation(loop, Raft.TICK);
    }

    /** Each tick is told how many usual ones it stands for. */
    void start(IntConsumer each) {
        tick = each;
        setTimer();
    }

    /** Call during a tick. The next comes after this time, or at the usual one if it is zero. */
    void restFor(Duration time) {
        rest = time;
    }

    /** Ends a rest, if there is one. */
    void stir() {
        if (rest.isPositive()) {
            rest = Duration.ZERO;
            setTimer();
        }
    }

    private void setTimer() {
        long timer = ++timers;
        Runnable due = () -> {
            if (timer == timers) {
                runTick();
            }
        };
        if (rest.isPositive()) {
            starvation.sampleAfter(rest.toNanos(), due);
        } else {
            starvation.sample(due);
        }
    }

    private void runTick() {
        restedNanos += rest.toNanos();
        int ticks = (int) (restedNanos / Raft.TICK.toNanos());
        restedNanos %= Raft.TICK.toNanos();
        rest = Duration.ZERO;
        tick.accept(Math.max(1, ticks));
        setTimer();
    }

    /** About how much starvation would add to a write if this replica led. */
    long starvationNanos() {
        return WAITS_PER_WRITE * starvation.meanNanos();
    }
}
