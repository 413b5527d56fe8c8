package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.Arrays;

/**
 * The requests of one flow that can neither be served nor come back. Reading one only to refuse it costs several times what
 * refusing it unread does, so a loop reads little more than has lately been of use. See journal/goodput-past-the-limit.md.
 */
final class Excess {
    private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();

    /** How long a full limit and book are taken to stay so. */
    private static final long FULL_NANOS = 2 * WINDOW_NANOS;

    /** So much more than is of use keeps the limit filled, and shows when it grows. */
    private static final double MARGIN = 1.15;

    /** A hiccup refuses all for a moment, and then has room for all, so the share falls slowly and rises fast. */
    private static final double FASTEST_FALL = 0.9;

    private static final double FASTEST_RISE = 1.3;
    private static final double LEAST_SHARE = 0.02;

    /** So many refusals on end, with no answer between them, show that no shard has room. */
    private static final int SHUT_FROM = 2 * Stages.BATCH;

    private static final double SHARE_WHILE_SHUT = 1.0 / 16;

    /** Fewer verdicts in a window say little, and cost nothing to read. */
    private static final int LEAST_VERDICTS = 64;

    /** What was of use before so long a lull says nothing of the room after it. */
    private static final int LULL_WINDOWS = 4;

    /** The retry budget takes so many seconds of traffic back within a caller's usual patience of 30. */
    private static final double RETURNING_WINDOWS = RetryBudget.MAX_SHARE * 30e9 / WINDOW_NANOS;

    private final Clock clock;

    // Of this window, by shard. Shards that share a place count as one.
    private final int[] verdicts = new int[64];
    private final int[] inVain = new int[verdicts.length];
    private int asked;
    private int exempt;
    private long windowEnd;

    private double share = 1;
    private double credit;
    private int inVainOnEnd;
    private long fullUntil;
    private double usualVerdicts;

    /** Late callers who were told to come back, and for whom the budget has had no room so far. */
    private double returning;

    Excess(Clock clock) {
        this.clock = clock;
        this.windowEnd = clock.nanos();
        this.fullUntil = windowEnd;
    }

    /** Whether the next request that could be refused unread is. If not, tell {@link #reads} of it. */
    boolean sheds() {
        advance();
        if (shareNow() == 1 || credit >= 1) {
            return false;
        }
        credit += shareNow();
        asked++;
        return true;
    }

    void reads() {
        advance();
        credit = Math.max(0, credit + shareNow() - 1);
        asked++;
    }

    /** In a hiccup nothing is of use until the next answer comes, which is too soon for a window to show. */
    private double shareNow() {
        return inVainOnEnd < SHUT_FROM ? share : Math.min(share, SHARE_WHILE_SHUT);
    }

    /** Hears that a request has found room. */
    void passed() {
        inVainOnEnd = 0;
    }

    /** Counts a request that is always read, and takes room from the others. */
    void readsAnyway() {
        exempt++;
    }

    /** Hears how an attempt that was read in time ended. */
    void ended(int shard, Verdict verdict) {
        advance();
        int place = shard & (verdicts.length - 1);
        verdicts[place]++;
        if (verdict.ticket() == null
                && verdict.reply() instanceof Reply.Refused(Cause cause)
                && cause == Cause.OVERLOADED) {
            inVain[place]++;
            inVainOnEnd++;
            fullUntil = clock.nanos() + FULL_NANOS;
        } else {
            inVainOnEnd = 0;
        }
    }

    /** Whether a late caller would find room if it came back. */
    boolean hasRoomForReturn() {
        return share == 1
                && clock.nanos() - fullUntil >= 0
                && returning < RETURNING_WINDOWS * Math.max(LEAST_VERDICTS, usualVerdicts);
    }

    void toldToReturn(int callers) {
        advance();
        returning += callers;
    }

    private void advance() {
        long now = clock.nanos();
        if (now - windowEnd >= 0) {
            endWindow(1 + (double) (now - windowEnd) / WINDOW_NANOS);
            windowEnd = now + WINDOW_NANOS;
        }
    }

    private void endWindow(double windows) {
        int all = 0;
        // The shard with most room decides, so that a full one costs no other.
        double ofUse = 0;
        for (int place = 0; place < verdicts.length; place++) {
            all += verdicts[place];
            ofUse = verdicts[place] == 0 ? ofUse : Math.max(ofUse, 1 - (double) inVain[place] / verdicts[place]);
        }
        boolean unknown = all < LEAST_VERDICTS || windows > LULL_WINDOWS;
        double change =
                unknown || ofUse == 1 ? Math.pow(FASTEST_RISE, windows) : Math.max(FASTEST_FALL, MARGIN * ofUse);
        inVainOnEnd = unknown ? 0 : inVainOnEnd;
        // Those who are always read must not gain much by it.
        double least = Math.max(LEAST_SHARE, 2.0 * exempt / Math.max(1, asked + exempt));
        share = Math.min(1, Math.max(least, share * change));
        usualVerdicts += Math.min(1, windows / 20) * (all / windows - usualVerdicts);
        returning = Math.max(0, returning - RetryBudget.MAX_SHARE * Math.max(all, windows * LEAST_VERDICTS));
        Arrays.fill(verdicts, 0);
        Arrays.fill(inVain, 0);
        asked = 0;
        exempt = 0;
    }
}
