package dev.tallowpay.rpc;

/**
 * A node's room for retries, for a handler that must call a tier a second time for the same call. Under a policy that keeps
 * such room, the taker of a live call's reply is one.
 */
public interface RetryRoom {
    /** Runs the task when the second call has been paid for, or is past its deadline. False if there is no memory to wait in. */
    boolean awaitTurn(Runnable task);
}
