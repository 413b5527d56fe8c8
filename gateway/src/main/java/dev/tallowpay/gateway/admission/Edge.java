package dev.tallowpay.gateway.admission;

import java.util.function.Consumer;

/** Decides whether an attempt goes on to the pricing tier, and when a caller without an answer may return. */
@FunctionalInterface
public interface Edge {
    /** Runs on the loop, and calls {@code done} exactly once, before the attempt's deadline. */
    void submit(Attempt attempt, Consumer<Verdict> done);
}
