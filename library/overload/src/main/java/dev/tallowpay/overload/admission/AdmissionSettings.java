package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.RetryBudget;

/**
 * What an {@link AdmissionController} is given.
 *
 * @param classes how many classes of traffic there are; each has its own spare, queues and slots
 * @param server this server's number in the fleet, from 0
 * @param retryShare the most retries per first attempt; fewer are taken if a service below asks
 * @param queueBytes the most memory that waiting requests may keep
 */
public record AdmissionSettings(int classes, int server, double retryShare, long queueBytes, CatchUp catchUp) {
    /** How fast the first attempts that waited out a stall leave. */
    public enum CatchUp {
        /** Within the spare, so that no second carries over 1.2 times the usual calls. This is the default. */
        PACED,
        /**
         * As fast as the concurrency limit allows. After a 4 s stall on a mostly idle cluster, the queue was gone within 2 s
         * and not 24. It is off because one second then carried 5 times the usual calls, though each request still reaches
         * each tier once. Turn it on where the tiers below have capacity to spare, and the callers' wait matters more than
         * that bound. See journal/admission-core.md.
         */
        CAPACITY
    }

    public AdmissionSettings {
        if (classes < 1 || server < 0 || queueBytes < 0) {
            throw new IllegalArgumentException("classes must be positive, and server and queueBytes not negative");
        }
        if (!(retryShare >= 0 && retryShare <= RetryBudget.MAX_SHARE)) {
            throw new IllegalArgumentException("the retry share must be from 0 to 1/6: " + retryShare);
        }
    }
}
