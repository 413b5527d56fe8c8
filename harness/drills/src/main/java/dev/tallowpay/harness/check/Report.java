package dev.tallowpay.harness.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tallowpay.harness.history.Hardware;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The checker's result, and the content of {@code report.json}. Rates, latencies and CPU are from
 * the warm period before the first fault, or from the whole run if it has none. Times are seconds
 * since the run's start.
 *
 * @param promises the five promises by name, in the order of docs/promises.md
 * @param findings the five promises, then the other checks, then the user's thresholds
 * @param amplification each tier's worst window; at the gateway, of our own client alone
 * @param rawGatewayAmplification the worst window of all attempts over all organic requests
 * @param backgroundCalls calls that stand for no attempt, such as settlement, by flow
 * @param unknownShare the share of write attempts that were answered {@code unknown} or not at all
 * @param connections the most real connections that were open at once
 * @param generatorLagP99Ms how late the generator sent requests
 * @param generatorCpuUsPerAttempt CPU time of the generator's event loops
 * @param handledByNode live calls that each node started to handle
 * @param notes what the harness did and saw
 */
public record Report(
        Verdict verdict,
        List<String> voidCauses,
        String scenario,
        String policy,
        long seed,
        String replay,
        List<Hardware> machines,
        List<String> streams,
        long devices,
        long connections,
        Map<String, Integer> nodes,
        Map<String, Status> promises,
        double offeredPerS,
        double goodputPerS,
        @JsonProperty("p50_ms") double p50Ms,
        @JsonProperty("p99_ms") double p99Ms,
        @JsonProperty("p999_ms") double p999Ms,
        @JsonProperty("refusal_p99_ms") double refusalP99Ms,
        double serverCpuUsPerRequest,
        Map<String, Double> amplification,
        double rawGatewayAmplification,
        Map<String, Long> backgroundCalls,
        double unknownShare,
        long requests,
        long attempts,
        @JsonProperty("generator_lag_p99_ms") double generatorLagP99Ms,
        double generatorCpuUsPerAttempt,
        Map<String, Long> handledByNode,
        List<String> notes,
        List<FaultResult> faults,
        List<Finding> findings,
        Series series) {
    /** Whether a write was lost or an answer was wrong, which nothing that voids a run can excuse. */
    public boolean hasWrongAnswers() {
        return findings.stream()
                .anyMatch(finding -> finding.status() == Status.BROKEN && Safety.NAMES.contains(finding.name()));
    }

    public enum Verdict {
        PASS(0),
        FAIL(1),
        VOID(3);

        private final int exitCode;

        Verdict(int exitCode) {
            this.exitCode = exitCode;
        }

        public int exitCode() {
            return exitCode;
        }
    }

    /**
     * What one spell of a fault cost.
     *
     * @param endS null if the fault is permanent
     * @param recoveryS the later of the recoveries of all traffic and of checkouts; null if it never came
     * @param ownRecoveryS as {@code recoveryS}, from this fault's end even if another followed
     * @param recovery999S until 99.9% of new reads are good at once, and of checkouts in every store group and population
     * @param firstAttemptRecoveryS as {@code recoveryS}, without answers to retries
     * @param latencyRecoveryS until 95% of new checkouts stay under 250 ms
     * @param checkoutsFinishedShare of the checkouts that began during the fault; null if none did
     * @param checkoutsFinishedP50S how long those of them took that got an answer, retries included
     * @param checkoutsLost of the affected checkouts, which began from the fault's start until 30 s after its end
     * @param waitP50S of the affected checkouts; an unfinished one counts as its whole patience; null if there were none
     * @param populations the affected checkouts, by population
     * @param refusalP99Ms from the fault's start until recovery
     * @param expiredWaiters attempts that began to wait in the first 10 s of a longer fault, and expired
     * @param timeoutShare the share that timed out, of the attempts of requests that began during the fault
     */
    public record FaultResult(
            String id,
            String kind,
            List<String> nodes,
            double startS,
            @Nullable Double endS,
            @Nullable Double recoveryS,
            @Nullable Double ownRecoveryS,
            @JsonProperty("recovery_999_s") @Nullable Double recovery999S,
            @Nullable Double firstAttemptRecoveryS,
            @Nullable Double latencyRecoveryS,
            @Nullable Double checkoutsFinishedShare,
            @JsonProperty("checkouts_finished_p50_s") double checkoutsFinishedP50S,
            long checkouts,
            long checkoutsLost,
            @JsonProperty("wait_p50_s") @Nullable Double waitP50S,
            @JsonProperty("wait_p99_s") @Nullable Double waitP99S,
            Map<String, Shoppers> populations,
            @JsonProperty("refusal_p99_ms") double refusalP99Ms,
            long expiredWaiters,
            double timeoutShare,
            @JsonProperty("p99_ms") double p99Ms,
            @JsonProperty("p999_ms") double p999Ms) {}

    /** One population's share of the checkouts that a fault affected. */
    public record Shoppers(
            long checkouts,
            long checkoutsLost,
            @JsonProperty("wait_p50_s") @Nullable Double waitP50S,
            @JsonProperty("wait_p99_s") @Nullable Double waitP99S) {}
}
