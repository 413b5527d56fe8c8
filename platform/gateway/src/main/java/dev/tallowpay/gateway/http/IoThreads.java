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
 * @param gatherAfter for how many periods on end the load must be that low
 */
public record IoThreads(int helpers, double spreadAbove, double gatherBelow, Duration period, int gatherAfter) {
    /** A request costs a helper two to three times what it costs the node's loop, so more would only wait for that. */
    public static final IoThreads DEFAULT = upTo(3);

    public static final IoThreads NONE = upTo(0);

    /** Helpers that do not get more than one core between them are all cost. */
    public static IoThreads upTo(int helpers) {
        return new IoThreads(helpers, 0.8, 1.05, Duration.ofMillis(200), 10);
    }
}
