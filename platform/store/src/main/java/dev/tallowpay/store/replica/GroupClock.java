package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The wall clock that a leader logs. A group's time never goes back, so one clock that is far ahead would expire every
 * hold and misdate all later events. So the leader's own counts only while it is near the time that a majority of the voters have reached. Use on the loop.
 */
final class GroupClock {
    /** What is known of the others is behind by the time that their reports took. */
    private static final long NEAR_MILLIS = 1_000;

    /** A time that is ahead of the clocks passes so many times slower. Holds and reservations still end, and the clocks catch up. */
    private static final int SLOWING = 2;

    /** Gateways hear of a clock within this. */
    private static final long SETTLING_MILLIS = 3_000;

    /** @param offset its wall clock, less the steady clock */
    private record Heard(long offset, long pending, long ownPendingThen) {
        /** It may have shared a step that this replica has seen since. */
        long stepBeside(long ownPending) {
            return pending + Math.max(0, ownPending - ownPendingThen);
        }
    }

    private final SteadiedClock own;
    private final Supplier<List<Integer>> voters;
    private final LongSupplier groupTime;

    /** By replica. It is kept for good, since a leader that wakes has no newer word. */
    private final Map<Integer, Heard> heard = new HashMap<>();

    private @Nullable Long doubtedAt;

    /** The most that the group's time has been, less the slowed steady clock. */
    private long groupOffset = Long.MIN_VALUE;

    GroupClock(LongSupplier own, Clock steady, Supplier<List<Integer>> voters, LongSupplier groupTime) {
        this.own = new SteadiedClock(own, () -> TimeUnit.NANOSECONDS.toMillis(steady.nanos()));
        this.voters = voters;
        this.groupTime = groupTime;
    }

    /** Takes what another replica's wall clock has just shown, and the step forward that it has yet to take. */
    void hear(int replica, long millis, long pendingMillis) {
        own.millis();
        heard.put(replica, new Heard(millis - steadyMillis(), pendingMillis, own.pendingMillis()));
        doubtMillis();
    }

    /**
     * By how much the time may be later than {@link #agreedMillis}. A step that most voters have just seen may be a wrong clock, or
     * the end of a pause that their steady clocks left out.
     */
    long doubtMillis() {
        long doubt = reached(true) - reached(false);
        if (doubt <= NEAR_MILLIS) {
            return 0;
        }
        doubtedAt = steadyMillis();
        return doubt;
    }

    /** Whether there has been no doubt for so long that gateways know the clock too. */
    boolean isSettled() {
        return doubtMillis() == 0 && (doubtedAt == null || steadyMillis() - doubtedAt > SETTLING_MILLIS);
    }

    /** Whether it has heard so many voters that a minority of wrong clocks cannot put it ahead. */
    boolean isKnown() {
        List<Integer> all = voters.get();
        int known = 1;
        for (Integer voter : all) {
            known += heard.containsKey(voter) ? 1 : 0;
        }
        return known >= majorityOf(all);
    }

    /** What this replica tells the others. */
    long ownMillis() {
        return own.millis();
    }

    long ownPendingMillis() {
        return own.pendingMillis();
    }

    /** While the clock is not {@linkplain #isSettled settled}: whether the doubt could decide the command for good. */
    boolean mustWait(byte[] command) {
        try {
            Write write = RequestChecks.parse(command).getCommand().getWrite();
            long leftMs = write.getCheckout().getTerms().getExpiresMs() - agreedMillis();
            return write.hasRevoke() || (leftMs > 0 && leftMs <= doubtMillis());
        } catch (InvalidRequest _) {
            return false;
        }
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
        long reached = reached(false);
        return Math.abs(now - reached) <= NEAR_MILLIS ? now : reached;
    }

    /** The latest time that a majority's clocks show. One that is unheard counts as the earliest, since that mends itself. */
    private long reached(boolean withSteps) {
        long now = ownMillis();
        long steadyNow = steadyMillis();
        List<Integer> all = voters.get();
        long[] clocks = new long[1 + all.size()];
        int count = 0;
        clocks[count++] = now + (withSteps ? own.pendingMillis() : 0);
        for (Integer voter : all) {
            Heard other = heard.get(voter);
            if (other != null) {
                clocks[count++] = steadyNow + other.offset + (withSteps ? other.stepBeside(own.pendingMillis()) : 0);
            }
        }
        Arrays.sort(clocks, 0, count);
        return clocks[Math.max(0, count - majorityOf(all))];
    }

    private static int majorityOf(List<Integer> all) {
        return all.size() / 2 + 1;
    }

    private long steadyMillis() {
        return own.pacedMillis();
    }
}
