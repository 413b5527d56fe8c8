package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.harness.faults.FaultPlan;
import dev.tallowpay.harness.history.Threshold;
import dev.tallowpay.harness.load.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;

/**
 * A scenario file, checked against the topology that it will run on.
 *
 * @param duration from the start of the run, which follows the warm-up
 * @param workload the traffic, given the cluster's capacity in requests a second
 * @param needsCapacity whether any rate is a share of capacity
 * @param faults with pulses and chaos spelled out, in the order in which they start
 * @param thresholds given the capacity likewise
 */
public record Scenario(
        String name,
        Topology topology,
        Duration warmUp,
        Duration duration,
        DoubleFunction<Workload> workload,
        boolean needsCapacity,
        List<FaultPlan> faults,
        DoubleFunction<List<Threshold>> thresholds,
        boolean expectsRefusals,
        Optional<Supervision> supervisor,
        Optional<Scaling> autoscaler) {

    /** What an operator's automation looks at. */
    public enum Signals {
        /** What the nodes publish for the purpose: liveness, and first attempts. */
        OURS,
        /** What is often used in their place: a probe of the node's error rate, and CPU use. */
        NAIVE
    }

    /** A node that fails this many probes in a row is killed and launched again. */
    public record Supervision(Signals signals, Duration every, int failures) {}

    /** Each stateless tier is resized to keep the load on a node where it was at the start. */
    public record Scaling(Signals signals, Duration every) {}

    public boolean needsPrivateNetwork() {
        return faults.stream().anyMatch(FaultPlan::needsPrivateNetwork);
    }

    /** How long the run goes on after the last fault. */
    public Duration tail() {
        return duration.minus(lastEnd(faults));
    }

    static Duration lastEnd(List<FaultPlan> faults) {
        return faults.stream().map(FaultPlan::end).max(Duration::compareTo).orElse(Duration.ZERO);
    }
}
