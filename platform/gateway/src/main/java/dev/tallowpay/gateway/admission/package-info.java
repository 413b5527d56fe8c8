/**
 * Joins the overload library's admission to a gateway's loop. {@link CoordinatedEdge} decides whether an attempt is
 * sent, waits or is refused, and {@link Forwarding} carries it to pricing.
 *
 * <p>A retry may come to any gateway, so {@link Broadcast} tells the others of each refusal and of the traffic.
 * Refusing takes CPU too, so a loop that has fallen behind asks {@link Triage} what it need not read.
 */
package dev.tallowpay.gateway.admission;
