package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Who sends the requests of one loop, so that a gateway which cannot read them all reads the right ones. A <em>crowd</em> is
 * a caller or a merchant with over a sixteenth of them. Nothing is counted while all is well. See journal/full-gateway.md.
 */
final class Crowds {
    /** All counts are halved this often. */
    private static final long HALF_LIFE_NANOS = Duration.ofMillis(100).toNanos();

    private static final long WATCH_NANOS = Duration.ofSeconds(1).toNanos();

    /** Short of the wait at which requests are refused unread, so that the counts are ready by then. */
    private static final long LATE_NANOS = Duration.ofMillis(15).toNanos();

    /** A wait this long shows that refusing the crowds is not enough. */
    private static final long TOO_LATE_NANOS = Duration.ofMillis(75).toNanos();

    private static final int FAIR_PARTS = 16;

    /** Fewer requests than this are no crowd, and cost nothing to read. */
    private static final int LEAST = 64;

    /** Each holds whoever has sent the majority of the requests that hash to it. */
    private static final int SLOTS = 256;

    /** One caller or merchant. */
    static final class Crowd {
        private long sender;
        private int votes;
        private int asked;

        /** Those that were refused with no slot, by the edge or by {@link #throttles}. */
        private int inVain;

        private double credit;
        private long shedUntil;

        /**
         * Whether it has more requests than the tiers can take and the book can hold. A retry of its own would then only
         * displace another, so it leaves the slots to its bystanders, whatever it is refused for.
         */
        boolean isBeingShed(long now) {
            return now - shedUntil < 0;
        }

        /**
         * Whether a request is refused unread, since the edge would only do the same. A loop that has time reads twice what
         * has lately been of use: new room is then found quickly, and one full shard costs no other.
         */
        boolean throttles(long waitedNanos) {
            double worthReading = LEAST + (waitedNanos > LATE_NANOS ? 1.0 : 2.0) * Math.max(0, asked - inVain);
            credit += Math.min(1, worthReading / asked);
            if (credit >= 1) {
                credit--;
                return false;
            }
            inVain++;
            return true;
        }
    }

    private final Clock clock;
    private final Senders senders;
    private final Crowd[] slots = new Crowd[SLOTS];
    private long watchUntil;
    private long halvedAt;
    private int identified;
    private int inCrowds;
    private int payments;
    private int others;

    Crowds(Clock clock, long seed) {
        this.clock = clock;
        this.senders = new Senders(seed);
        this.watchUntil = clock.nanos();
        this.halvedAt = watchUntil;
        Arrays.setAll(slots, _ -> new Crowd());
    }

    /** Counts a request, and returns the crowd that it belongs to. */
    @Nullable
    Crowd count(Inbound request, Flow flow) {
        long now = clock.nanos();
        if (now - request.readyAt() > LATE_NANOS) {
            watchUntil = now + WATCH_NANOS;
        }
        if (now - halvedAt >= HALF_LIFE_NANOS) {
            forget(now);
        }
        if (now - watchUntil >= 0) {
            identified = 0;
            inCrowds = 0;
            payments = 0;
            others = 0;
            return null;
        }
        identified++;
        // A shopper's flood must not be laid at its merchants' door.
        Crowd crowd = vote(senders.callerOf(request));
        if (crowd == null) {
            crowd = vote(senders.merchantOf(request));
        }
        if (crowd == null) {
            countFlow(flow, 1);
        } else {
            inCrowds++;
            crowd.asked++;
        }
        return crowd;
    }

    /** Counts requests that are taken to belong to no crowd. */
    void countFlow(Flow flow, int requests) {
        if (flow == Flow.PAYMENT) {
            payments += requests;
        } else {
            others += requests;
        }
    }

    /** Hears how an attempt that was read in time ended, of this crowd or of none. */
    void ended(@Nullable Crowd crowd, Verdict verdict) {
        if (verdict.ticket() == null && verdict.reply() instanceof Reply.Refused(Cause cause)) {
            if (cause == Cause.UNFAIR) {
                watchUntil = clock.nanos() + WATCH_NANOS;
                if (crowd != null) {
                    crowd.shedUntil = watchUntil;
                }
            }
            if (crowd != null && (cause == Cause.UNFAIR || cause == Cause.RETRY_BUDGET)) {
                crowd.inVain++;
            }
        }
    }

    /** Whether crowds send most of the requests. */
    boolean prevail() {
        return 2 * inCrowds > identified;
    }

    /** Whether they send two in three. Refusing them is then a loop's main work, and worth taking CPU from the tiers for. */
    boolean swamp() {
        return 3 * inCrowds > 2 * identified;
    }

    /** Whether most requests rank below those of this flow that belong to no crowd. Refusing them should be enough to catch up. */
    boolean outnumber(Flow flow, long waitedNanos) {
        return flow == Flow.PAYMENT ? others + inCrowds > payments + LEAST : prevail() && waitedNanos < TOO_LATE_NANOS;
    }

    private @Nullable Crowd vote(long sender) {
        if (sender == 0) {
            return null;
        }
        Crowd slot = slots[(int) sender & (SLOTS - 1)];
        if (slot.sender == sender) {
            return ++slot.votes > Math.max(LEAST, identified / FAIR_PARTS) ? slot : null;
        }
        if (--slot.votes < 0) {
            slot.sender = sender;
            slot.votes = 1;
            slot.asked = 0;
            slot.inVain = 0;
            slot.shedUntil = clock.nanos();
        }
        return null;
    }

    private void forget(long now) {
        int halvings = (int) Math.min(Integer.SIZE - 1, (now - halvedAt) / HALF_LIFE_NANOS);
        halvedAt = now;
        identified >>= halvings;
        inCrowds >>= halvings;
        payments >>= halvings;
        others >>= halvings;
        for (Crowd slot : slots) {
            slot.votes >>= halvings;
            slot.asked >>= halvings;
            slot.inVain >>= halvings;
        }
    }
}
