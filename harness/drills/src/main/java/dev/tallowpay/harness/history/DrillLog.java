package dev.tallowpay.harness.history;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What was done to the cluster on one machine. Times are seconds since the run's start.
 *
 * @param nodes the whole cluster's size, by tier
 * @param storeGroups when the run began
 * @param replay the command that runs the same drill again
 * @param cpu CPU time of this machine's nodes, about once a second; it never falls, even if one dies
 * @param voidCauses why the run proves nothing, such as a fault that did not take hold
 * @param expectsRefusals whether the scenario is about overload or declines; otherwise 99% of the
 *     checkouts before the first fault must be applied
 * @param notes what the harness did and saw, such as the evidence that a fault took hold
 * @param observed the metrics that the history cannot tell
 */
public record DrillLog(
        String scenario,
        String policy,
        Map<String, Integer> nodes,
        int storeGroups,
        String replay,
        List<Fault> faults,
        List<Threshold> thresholds,
        List<CpuSample> cpu,
        List<String> voidCauses,
        boolean expectsRefusals,
        List<String> notes,
        Map<Threshold.Metric, Double> observed,
        Hardware hardware) {
    /**
     * One spell of a fault. Spells with the same id that overlap, on any machines, are one spell.
     *
     * @param endS when it was undone or the process launched; null if it is permanent
     * @param gateways the gateways that it hit, by their position in the generator's list
     * @param storeGroups the groups of its nodes; null unless all of them are known to be store replicas
     * @param silentShare the share of its time in which they were frozen, dead or cut off from clients
     * @param clientLink whether it drops, delays or holds their clients' traffic
     */
    public record Fault(
            String id,
            String kind,
            List<String> nodes,
            double startS,
            @Nullable Double endS,
            List<Integer> gateways,
            @Nullable List<Integer> storeGroups,
            double silentShare,
            ClientLink clientLink) {}

    public enum ClientLink {
        SOUND,
        /** Held up, and the generator timed each write. */
        TIMED,
        /** Held up from outside the harness, where the generator cannot time it. */
        UNTIMED
    }

    /** User plus system time so far. */
    public record CpuSample(double atS, double cpuS) {}
}
