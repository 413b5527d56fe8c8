package dev.tallowpay.harness.load;

/**
 * A device as it begins one request.
 *
 * @param device its number in its {@link Crowd}
 * @param gateways how many addresses it knows
 * @param home the one that it tries first
 */
record Caller(Population population, int device, long patienceNanos, int gateways, int home) {}
