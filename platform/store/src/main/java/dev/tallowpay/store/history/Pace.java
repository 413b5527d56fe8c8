package dev.tallowpay.store.history;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Holds work to so many bytes a second, in spells of about a millisecond. For the thread that works. */
final class Pace {
    static final int SPELL_BYTES = 256 << 10;

    private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();

    private final LongSupplier bytesPerSecond;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private long spellBeganAt;
    private long bytes;

    /** @param bytesPerSecond may change at any time */
    Pace(LongSupplier bytesPerSecond, LongSupplier clock, LongConsumer sleep) {
        this.bytesPerSecond = bytesPerSecond;
        this.clock = clock;
        this.sleep = sleep;
        spellBeganAt = clock.getAsLong();
    }

    /** Work that has fallen behind does not make up for it in a burst. */
    void made(long more) {
        bytes += more;
        if (bytes >= SPELL_BYTES) {
            long rest = spellBeganAt + bytes * NANOS_PER_SECOND / bytesPerSecond.getAsLong() - clock.getAsLong();
            if (rest > 0) {
                sleep.accept(rest);
            }
            spellBeganAt = clock.getAsLong();
            bytes = 0;
        }
    }
}
