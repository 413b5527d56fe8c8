package dev.tallowpay.harness.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one machine's generator says of itself. It is written last, so a part that has one is whole.
 *
 * @param originNanos time zero of the history's entries, on the harness clock
 * @param startNanos the run's agreed start, on the harness clock
 * @param stoppedS when the organic load stopped, since the start
 * @param devices of the whole run
 * @param entries how many the history files hold between them
 * @param connections the most that were open at once
 * @param loopCpuS CPU time of the event loops from the warm-up's start until the load stopped
 * @param attempts sent in that same time
 * @param auditFailure why the final read is incomplete; empty if it is whole
 * @param shortage what the generator ran out of, so that requests could not be sent; null if nothing
 */
public record LoadLog(
        int parts,
        long seed,
        long originNanos,
        long startNanos,
        double durationS,
        double stoppedS,
        long devices,
        Catalog catalog,
        long openingCredit,
        List<StreamInfo> streams,
        long entries,
        long connections,
        double loopCpuS,
        long attempts,
        Lag lag,
        String auditFailure,
        @Nullable String shortage) {
    /** The run's start, as the history's entries tell time. */
    public long startUs() {
        return (startNanos - originNanos) / 1_000;
    }

    /**
     * A stream, as far as the checker needs to know it.
     *
     * @param ours whether its devices run the client under test, which the limit at the gateway binds
     */
    public record StreamInfo(String name, String population, boolean ours) {}

    /** How late the generator began attempts, from the run's start on. */
    public record Lag(double percentile99Ms, double maxMs) {}
}
