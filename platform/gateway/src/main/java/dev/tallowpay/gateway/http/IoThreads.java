package dev.tallowpay.gateway.http;

import java.time.Duration;

/**
 * When a server's connections leave the node's loop for threads of their own. Those cost wake-ups and a little latency,
 * so they are used only while the loop would be full without them. Loads are in cores.
 *
 * @param helpers how many such threads; they start when first needed
 * @param spreadAbove the load of the node's loop at which connections move to the helpers
 * @param gatherBelow the load of all the threads together at which they move back
 * @param period how often the load is looked at
 */
public record IoThreads(int helpers, double spreadAbove, double gatherBelow, Duration period) {
    /** A request costs a helper two to three times what it costs the node's loop, so more would only wait for that. */
    private static final int MAX_HELPERS = 3;

    public static final IoThreads NONE = forCores(1);

    /** For a process that may run on this many cores. */
    public static IoThreads forCores(int cores) {
        return new IoThreads(Math.clamp(cores - 1, 0, MAX_HELPERS), 0.8, 0.5, Duration.ofMillis(200));
    }
}
