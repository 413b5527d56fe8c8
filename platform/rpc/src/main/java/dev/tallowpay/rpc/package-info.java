/**
 * Calls between nodes, on one event loop for each.
 *
 * <p>A call leaves through a {@link GatedRoute}, which refuses it if the way is stalled or full. {@link Route} picks a
 * peer and sends it once or not at all. At the peer, {@link AdmissionFilter} checks the deadline and the retry budget
 * before the handler starts.
 *
 * <p>A deadline is translated to the peer's clock by {@link PeerClock}, and never comes out late. A reply carries
 * {@link Feedback} up: how long the call queued, and how many retries the tiers below take. A refusal means that
 * nothing was done; silence is unknown.
 */
package dev.tallowpay.rpc;
