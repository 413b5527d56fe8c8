package dev.tallowpay.overload.service;

import dev.tallowpay.overload.RetryBudget;

/**
 * Where a service stands in a chain of calls.
 *
 * @param edge whether its callers are the ones who retry
 * @param retryShare the most retries per first attempt that it takes; the edge learns the least on each path
 */
public record Position(boolean edge, double retryShare) {
    /** Called by devices, browsers or strangers. It gives refused callers a time to return. */
    public static final Position EDGE = new Position(true, RetryBudget.MAX_SHARE);

    /** Called by services that you trust. It tells them not to retry. */
    public static final Position INNER = new Position(false, RetryBudget.MAX_SHARE);

    public Position {
        if (!(retryShare >= 0 && retryShare <= RetryBudget.MAX_SHARE)) {
            throw new IllegalArgumentException("the retry share must be from 0 to 1/6: " + retryShare);
        }
    }

    /** For a service that can take fewer retries than the usual sixth. */
    public Position withRetryShare(double share) {
        return new Position(edge, share);
    }
}
