/** Samples who is calling, for {@code top}, and holds named callers to their limits over all gateways. */
package dev.tallowpay.gateway.callers;
