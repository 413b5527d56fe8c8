package dev.tallowpay.gateway.health;

import java.time.Duration;
import java.util.Locale;

/** Why a gateway is unfit, the gravest first. */
enum Ailment {
    DRAINED(0, 0),
    /** Frozen, dead or cut off. */
    UNHEARD(0, 1_000),
    /** Its payments get no answers, and the others' do. When a stall ends, all are served again within its onset. */
    STUCK(1_000, 5_000),
    /** It waits for a CPU far longer than the median does. */
    SLOW(400, 5_000);

    /** For how long it must have shown. */
    final long onsetNanos;

    /** For how long it must have been gone. */
    final long recoveryNanos;

    Ailment(long onsetMillis, long recoveryMillis) {
        onsetNanos = Duration.ofMillis(onsetMillis).toNanos();
        recoveryNanos = Duration.ofMillis(recoveryMillis).toNanos();
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
