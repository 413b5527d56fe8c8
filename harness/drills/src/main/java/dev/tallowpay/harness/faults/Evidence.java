package dev.tallowpay.harness.faults;

import java.util.Locale;

/** What was observed of a fault. A run in which one did not take hold proves nothing, and is void. */
record Evidence(boolean tookHold, String text) {
    static Evidence ofAll(long affected, int nodes, String what) {
        return new Evidence(affected == nodes, "%s of %s %s".formatted(affected, nodes, what));
    }

    static Evidence ofAny(long count, String what) {
        return new Evidence(count > 0, String.format(Locale.ROOT, "%,d %s", count, what));
    }
}
