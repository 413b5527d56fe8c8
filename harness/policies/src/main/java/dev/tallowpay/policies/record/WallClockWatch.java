package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Node;
import java.lang.System.Logger.Level;
import java.time.Duration;

/** Logs each step of a node's wall clock. Its reads also let the harness see that a clock fault took hold. */
public final class WallClockWatch {
    private static final System.Logger LOG = System.getLogger(WallClockWatch.class.getName());
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final long LEAST_STEP_MILLIS = 500;

    private long offsetMillis = offsetMillis();

    private WallClockWatch() {}

    public static void start(Node node) {
        node.loop().every(PERIOD, new WallClockWatch()::look);
    }

    private void look() {
        long stepMillis = offsetMillis() - offsetMillis;
        offsetMillis += stepMillis;
        if (Math.abs(stepMillis) >= LEAST_STEP_MILLIS) {
            LOG.log(Level.INFO, "the wall clock stepped by " + stepMillis + " ms");
        }
    }

    private static long offsetMillis() {
        return System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    }
}
