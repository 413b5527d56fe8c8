package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import java.time.Duration;

/** The result of asking for some products' prices. */
sealed interface Lookup {
    /**
     * A price for every product.
     *
     * @param each in the order asked for
     * @param asOf none of these had been replaced at this instant. It is when a read was sent, not
     *     when it was answered: an answer may have spent any time in a frozen node's socket.
     * @param copiedMs the time of the merchant's shard at which their copy was confirmed; 0 if they were read afresh
     */
    record Prices(long[] each, Terms terms, long asOf, long copiedMs) implements Lookup {
        /** The promise is that a price replaced longer ago than this is never used. */
        private static final Duration PROMISE = Duration.ofSeconds(30);

        /** Pricing stops earlier, to leave a checkout time to reach the store. */
        private static final Duration MAX_AGE = Duration.ofSeconds(25);

        static boolean tooOld(long asOf, Loop loop) {
            return loop.roughClock().nanos() - asOf > MAX_AGE.toNanos() || loop.missedTimeSince(asOf);
        }

        /** Whether they were read from the store after they were asked for. */
        boolean afresh() {
            return copiedMs == 0;
        }

        /** A write at these prices must reach the log by then, whatever its caller's deadline. */
        Deadline useBy() {
            return new Deadline(asOf + PROMISE.toNanos());
        }
    }

    record Unknown(String sku) implements Lookup {
        Rejection rejection() {
            return Rejection.newBuilder()
                    .setReason(Rejection.Reason.UNKNOWN_PRODUCT)
                    .setSubject(sku)
                    .build();
        }
    }

    /** The merchant's shard has lost history, so its prices may have been replaced. */
    record Lost() implements Lookup {
        Rejection rejection() {
            return Rejection.newBuilder()
                    .setReason(Rejection.Reason.HISTORY_LOST)
                    .build();
        }
    }

    /** The merchant's shard gave no prices. */
    record Failed(int shard, Cause cause) implements Lookup {
        static final Rejection ELSEWHERE = Rejection.newBuilder()
                .setReason(Rejection.Reason.PRICES_UNAVAILABLE)
                .build();

        /**
         * If not, the caller's own shard may be well and have an answer under its key. A refusal would also tell the
         * gateway that the way to that shard is closed.
         */
        boolean onCallersShard(Exchange exchange) {
            return shard == exchange.call().shard();
        }
    }
}
