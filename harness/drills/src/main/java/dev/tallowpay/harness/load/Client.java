package dev.tallowpay.harness.load;

import java.time.Duration;
import java.util.List;

/** The software on a population's devices. */
public sealed interface Client {
    /**
     * Our client library, or the device side of a comparison policy when the run has one.
     *
     * @param ownConnection whether each device holds a real connection, or all share a few
     */
    record Ours(boolean ownConnection) implements Client {
        public Ours() {
            this(false);
        }
    }

    /**
     * Somebody else's client. It sends no ticket and does not say how long it will wait.
     *
     * @param retryAfter the wait before each retry; its length is the number of retries
     * @param jitter the share of each wait that is taken off at random; 0 keeps devices in lockstep
     * @param obeysHints whether {@code Retry-After}, in whole seconds, replaces the scheduled wait
     * @param sendsDeadline whether it sends {@code Deadline-Ms}
     * @param marksRetries whether it sends {@code Attempt}
     * @param datesCalls whether it sends {@code Began-Ms}, by a clock that it never corrects
     * @param reconnects whether it speaks HTTP/1.1 and opens a new connection after each failure
     * @param submitsTwiceShare the share of writes sent twice at once, as by a double click
     * @param paysAgainShare the share of checkouts given up as refused that are begun anew with a new key
     * @param pollsUnknown whether its user looks up a key that it gave up on as unknown
     */
    record Foreign(
            List<Duration> retryAfter,
            double jitter,
            boolean obeysHints,
            boolean sendsDeadline,
            boolean marksRetries,
            boolean datesCalls,
            boolean reconnects,
            double submitsTwiceShare,
            double paysAgainShare,
            boolean pollsUnknown)
            implements Client {
        public Foreign {
            retryAfter = List.copyOf(retryAfter);
            Require.that(retryAfter.stream().noneMatch(Duration::isNegative), "a wait must not be negative");
            Require.between("the number of retries", retryAfter.size(), 0, 200);
            Require.share("jitter", jitter);
            Require.share("the share that submits twice", submitsTwiceShare);
            Require.share("the share that pays again", paysAgainShare);
        }
    }
}
