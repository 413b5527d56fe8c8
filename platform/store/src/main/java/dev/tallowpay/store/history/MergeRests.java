package dev.tallowpay.store.history;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spreads out a long merge of runs. Even shards fill alike, so all replicas on a machine begin theirs together, and at
 * full speed they take the cores and the disk from the requests. See journal/slow-spells.md. For the merge's thread.
 */
final class MergeRests {
    /** Most merges end sooner, and never rest. */
    static final long HEAD_START_NANOS = Duration.ofMillis(300).toNanos();

    static final long SPELL_NANOS = Duration.ofMillis(4).toNanos();

    /** At capacity, the merges of one size take a twentieth of the time, so they still keep up. */
    static final int RESTS_PER_SPELL = 6;

    private final BooleanSupplier hurried;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private long dueAt;

    /** @param hurried while it holds, the merge does not rest */
    MergeRests(BooleanSupplier hurried, LongSupplier clock, LongConsumer sleep) {
        this.hurried = hurried;
        this.clock = clock;
        this.sleep = sleep;
        dueAt = clock.getAsLong() + HEAD_START_NANOS;
    }

    void restIfDue() {
        if (clock.getAsLong() - dueAt >= 0 && !hurried.getAsBoolean()) {
            sleep.accept(RESTS_PER_SPELL * SPELL_NANOS);
            dueAt = clock.getAsLong() + SPELL_NANOS;
        }
    }
}
