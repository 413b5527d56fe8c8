package dev.tallowpay.store.commands;

import java.time.Duration;
import java.util.Map;

/** Tells the operator that sales are being refused for want of a recount. It is no part of the state: applying never reads it. */
public final class WithheldSales {
    /** The product may have been removed, or have moved away, with no recount here. */
    private static final Duration REMEMBERED = Duration.ofMinutes(5);

    private boolean any;
    private long lastAtNanos;

    void note() {
        any = true;
        lastAtNanos = System.nanoTime();
    }

    void forget() {
        any = false;
    }

    public void addTo(Map<String, Object> facts) {
        if (any && System.nanoTime() - lastAtNanos < REMEMBERED.toNanos()) {
            facts.put(
                    "awaits_recount", "its limited products are off sale until 'accept-loss' has been run to its end");
        }
    }
}
