package dev.tallowpay.harness.load;

/**
 * What a short spell at one rate came to.
 *
 * @param goodShare requests whose only attempt got a good answer, over all requests
 * @param p99Ms over good answers, from the planned start
 * @param generatorLagged whether the generator fell behind, so that the trial says nothing of the cluster
 */
public record Trial(
        double offeredPerS,
        double goodputPerS,
        double goodShare,
        double p50Ms,
        double p99Ms,
        boolean generatorLagged) {}
