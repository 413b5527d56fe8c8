/**
 * The fleet's verdict on each gateway. All hear the same {@link Vitals}, and each {@link Jury} holds them against the
 * median. So gateways agree without a vote, and trouble that all share moves nobody.
 */
package dev.tallowpay.gateway.health;
