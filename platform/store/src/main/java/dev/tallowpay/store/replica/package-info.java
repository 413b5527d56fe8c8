/**
 * Joins the Raft core and the state machine to a node's loop. Start at {@link Replica}.
 *
 * <p>On a leader, a write passes {@link Probation}, waits in {@link ColdRequests} if it needs the disk, and gathers
 * with others in {@link Intake}. Until it is in the log it can be refused; from then on, silence is unknown.
 * {@link Delivery} hands committed entries to the {@link Applier}'s thread, and its answers to the callers.
 *
 * <p>The log and applying each have a thread. All else is for the loop, unless its class says otherwise.
 */
package dev.tallowpay.store.replica;
