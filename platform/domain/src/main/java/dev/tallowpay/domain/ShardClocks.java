package dev.tallowpay.domain;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.Slots;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the shards take the time to be. A gateway dates an offer by the clock that will judge it. A token's date meets its issuer's
 * clock, so there no one shard or gateway decides. Any thread may ask; only the {@link RevocationFollower} tells it.
 */
public final class ShardClocks {
    private static final long UNHEARD = 0;

    /** What is known of a shard's clock is behind by less. */
    private static final long LAG_S = 5;

    private static final long LEAST_JUMP_MS = 1_000;

    /** An answer that was on its way in a pause is as old as the pause. Later ones come within this. */
    private static final long AFTER_A_JUMP_NANOS = 3_000_000_000L;

    private final LongSupplier own;

    /** This machine's clock less the steady one, at the last answer. */
    private volatile long ownOffset = UNHEARD;

    private volatile @Nullable Long jumpedAt;

    /** Each is a shard's clock less the steady one. */
    private final AtomicLongArray offsets = new AtomicLongArray(Placement.SLOTS);

    /** Likewise of their median. */
    private volatile long agreedOffset = UNHEARD;

    ShardClocks(LongSupplier own) {
        this.own = own;
    }

    /** In Unix milliseconds, like all that follow. It is this machine's until some shard has been heard. */
    public long millis(int slot, long nowNanos) {
        long heard = offsets.get(slot);
        long offset = heard == UNHEARD ? agreedOffset : heard;
        return offset == UNHEARD ? own.getAsLong() : NANOSECONDS.toMillis(nowNanos) + offset;
    }

    /** Whether a token is dated ahead of this machine's clock, and of most shards'. */
    public boolean isAhead(long issuedS, long nowNanos) {
        return RevocationLists.isAhead(issuedS, agreedMillis(nowNanos))
                && RevocationLists.isAhead(issuedS, own.getAsLong());
    }

    /** A token that is in use has been issued, whatever it says. */
    public long issuedNoLaterThanS(long issuedS, long nowNanos) {
        long nowS = Math.max(agreedMillis(nowNanos), own.getAsLong()) / 1_000;
        return issuedS > nowS + LAG_S ? nowS : issuedS;
    }

    /**
     * By which to date a revocation, or 0 to leave that to the store. It is this machine's time if that and the operator's token
     * both show the shards to be behind.
     */
    public long revokingMillis(long operatorsIssuedS, long nowNanos) {
        long agreed = mayHaveMissedTime(nowNanos) ? 0 : agreedMillis(nowNanos);
        long here = own.getAsLong();
        boolean behind = operatorsIssuedS > agreed / 1_000 + LAG_S && operatorsIssuedS <= here / 1_000 + LAG_S;
        return agreed != 0 && behind ? here : agreed;
    }

    /** A virtual machine's steady clock can leave a pause out, so that all it has heard seems recent. Its wall clock then jumps. */
    boolean mayHaveMissedTime(long nowNanos) {
        Long at = jumpedAt;
        return hasJumped(nowNanos) || (at != null && nowNanos - at < AFTER_A_JUMP_NANOS);
    }

    private boolean hasJumped(long nowNanos) {
        return ownOffset != UNHEARD && own.getAsLong() - NANOSECONDS.toMillis(nowNanos) - ownOffset > LEAST_JUMP_MS;
    }

    private long agreedMillis(long nowNanos) {
        long offset = agreedOffset;
        return offset == UNHEARD ? 0 : NANOSECONDS.toMillis(nowNanos) + offset;
    }

    void hear(Slots slots, long clockMs, long nowNanos) {
        long offset = clockMs - NANOSECONDS.toMillis(nowNanos);
        slots.stream().forEach(slot -> offsets.set(slot, offset));
    }

    /** Takes the median of these shards' clocks. This machine's breaks a tie. */
    void agreeOn(Collection<Long> clocksMs, long nowNanos) {
        if (hasJumped(nowNanos)) {
            jumpedAt = nowNanos;
        }
        ownOffset = own.getAsLong() - NANOSECONDS.toMillis(nowNanos);
        if (!clocksMs.isEmpty()) {
            LongStream tieBreaker = clocksMs.size() % 2 == 0 ? LongStream.of(own.getAsLong()) : LongStream.empty();
            long[] all = LongStream.concat(clocksMs.stream().mapToLong(Long::longValue), tieBreaker)
                    .sorted()
                    .toArray();
            agreedOffset = all[all.length / 2] - NANOSECONDS.toMillis(nowNanos);
        }
    }
}
