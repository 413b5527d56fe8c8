package dev.tallowpay.harness.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;

/**
 * A run over time. Entry {@code i} of every array covers {@code i * stepS} to {@code (i + 1) * stepS}.
 *
 * @param attemptsPerS attempts sent to each tier
 * @param organicCallsPerS the calls that organic requests would make to each tier without faults
 * @param amplification the ratio that the promise judges, for the window that starts with each step
 * @param windowEnds the step at which each of those windows ends; light traffic widens them
 * @param concurrencyLimit the sum of the limits that each tier's nodes keep
 * @param timeoutsPerS attempts that ended {@code unknown} or without an answer
 * @param p50Ms of good answers; 0 for a step without any
 * @param waitP50S of the checkouts that began in each step, until they were finished or given up
 */
public record Series(
        double stepS,
        double[] offeredPerS,
        double[] goodputPerS,
        double[] checkoutGoodputPerS,
        double[] refusalsPerS,
        double[] timeoutsPerS,
        Map<String, double[]> attemptsPerS,
        Map<String, double[]> organicCallsPerS,
        Map<String, double[]> amplification,
        Map<String, int[]> windowEnds,
        Map<String, double[]> concurrencyLimit,
        @JsonProperty("p50_ms") double[] p50Ms,
        @JsonProperty("p99_ms") double[] p99Ms,
        @JsonProperty("wait_p50_s") double[] waitP50S,
        @JsonProperty("wait_p99_s") double[] waitP99S) {}
