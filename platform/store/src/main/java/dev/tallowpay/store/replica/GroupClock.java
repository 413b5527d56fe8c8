package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.format.KnownCommands;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The wall clock that a leader logs. A group's time never goes back, so one clock that is far ahead would expire every
 * hold and misdate all later events. So the leader's own counts only while it is near the time that a majority of the voters have reached. Use on the loop.
 */
final class GroupClock {
    /** What is known of the others is behind by the time that their reports took. */
    private static final long NEAR_MILLIS = 1_000;

    /** A time that is ahead of the clocks passes so many times slower. Holds and reservations still end, and the clocks catch up. */
    private static final int SLOWING = 2;

    private final SteadiedClock own;
    private final Supplier<List<Integer>> voters;
    private final LongSupplier groupTime;

    /** Each replica's wall clock, less the steady clock. It is kept for good, since a leader that wakes has no newer word. */
    private final Map<Integer, Long> offsets = new HashMap<>();

    /** The most that the group's time has been, less the slowed steady clock. */
    private long groupOffset = Long.MIN_VALUE;

    GroupClock(LongSupplier own, Clock steady, Supplier<List<Integer>> voters, LongSupplier groupTime) {
        this.own = new SteadiedClock(own, () -> TimeUnit.NANOSECONDS.toMillis(steady.nanos()));
        this.voters = voters;
        this.groupTime = groupTime;
    }

    /** Takes what another replica's wall clock has just shown. */
    void hear(int replica, long millis) {
        own.millis();
        offsets.put(replica, millis - steadyMillis());
    }

    /** Whether it has heard so many voters that a minority of wrong clocks cannot put it ahead. */
    boolean isKnown() {
        List<Integer> all = voters.get();
        int heard = 1;
        for (Integer voter : all) {
            heard += offsets.containsKey(voter) ? 1 : 0;
        }
        return heard >= majorityOf(all);
    }

    /** What this replica tells the others. */
    long ownMillis() {
        return own.millis();
    }

    /** Dates an entry. Offers and revocations go by the clocks themselves, so it also says how far they are behind. */
    Batch.Builder date(Batch.Builder batch) {
        long agreed = agreedMillis();
        long logged = loggedMillis(agreed);
        return batch.setTimeMs(logged)
                .setTimeAheadMs(batch.getFormat() >= KnownCommands.WARRANT_FORMAT ? logged - agreed : 0);
    }

    private long loggedMillis(long agreed) {
        long slowed = steadyMillis() / SLOWING;
        groupOffset = Math.max(groupOffset, groupTime.getAsLong() - slowed);
        return Math.max(agreed, groupOffset + slowed);
    }

    long agreedMillis() {
        long now = ownMillis();
        long steadyNow = steadyMillis();
        List<Integer> all = voters.get();
        long[] clocks = new long[1 + all.size()];
        int count = 0;
        clocks[count++] = now;
        for (Integer voter : all) {
            Long offset = offsets.get(voter);
            if (offset != null) {
                clocks[count++] = steadyNow + offset;
            }
        }
        Arrays.sort(clocks, 0, count);
        // One that is unheard counts as the earliest: a time that is behind mends itself.
        long reached = clocks[Math.max(0, count - majorityOf(all))];
        return Math.abs(now - reached) <= NEAR_MILLIS ? now : reached;
    }

    private static int majorityOf(List<Integer> all) {
        return all.size() / 2 + 1;
    }

    private long steadyMillis() {
        return own.pacedMillis();
    }
}
