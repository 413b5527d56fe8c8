/**
 * What the control group's leader decides.
 *
 * <p>It gives no orders. {@link Reconciler} compares the cluster's state with the wanted shape and with what nodes have
 * reported, and works out one next state. That is logged, and spreads as a view; nodes act on it and report again.
 * {@link Observations} are not logged, so a new leader counts every silence anew: that can delay a repair, and never
 * hastens one.
 */
package dev.tallowpay.control.leader;
