/**
 * The pieces of overload control, with no I/O, threads or dependencies. Each is given its clock, so it also runs in
 * simulated time.
 *
 * <p>A call carries a {@link Deadline}, and passes a {@link Gate} on each path out of a service. The gate tells two
 * troubles apart. In an overload calls complete late, and {@link QueueDelayLimit} lowers the concurrency. In a stall
 * none completes, which says nothing of capacity, so {@link StallDetector} lets only probes pass and the limit stays.
 *
 * <p>Only the edge invites retries; the package {@code admission} paces them. Inner tiers hold marked retries to a
 * {@link RetryBudget}, and a device follows a {@link RetryPlan}.
 */
package dev.tallowpay.overload;
