package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What each slot's shard takes the time to be. A gateway dates by the clock that will judge the date, so its own may say
 * anything. Any thread may ask; only the {@link RevocationFollower} tells it.
 */
public final class ShardClocks {
    private static final long UNHEARD = 0;

    /** Each is a shard's clock less the steady one. */
    private final AtomicLongArray offsets = new AtomicLongArray(Placement.SLOTS);

    /** For the slots of a shard that has not been heard. */
    private volatile long anyOffset = UNHEARD;

    /** In Unix milliseconds. It is this machine's until some shard has been heard. */
    public long millis(int slot, long nowNanos) {
        long own = offsets.get(slot);
        long offset = own == UNHEARD ? anyOffset : own;
        return offset == UNHEARD ? System.currentTimeMillis() : TimeUnit.NANOSECONDS.toMillis(nowNanos) + offset;
    }

    void hear(Slots slots, long clockMs, long nowNanos) {
        long offset = clockMs - TimeUnit.NANOSECONDS.toMillis(nowNanos);
        slots.stream().forEach(slot -> offsets.set(slot, offset));
        anyOffset = offset;
    }
}
