package dev.tallowpay.control.leader;

import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.ClusterState;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Works out the next step towards the spec. It reads the state and what has been heard, and returns another state. It
 * sends no orders: nodes act on committed views. So a deposed leader can do nothing, and a new one has nothing to recover.
 */
final class Reconciler {
    private final List<Consumer<Draft>> jobs;

    Reconciler(Observations heard, Absences absences) {
        HostSteps hosts = new HostSteps(heard);
        KeySteps keys = new KeySteps(heard, absences);
        ReplicaSteps replicas = new ReplicaSteps(heard, absences);
        GroupSteps groups = new GroupSteps(heard, absences);
        SlotSteps slots = new SlotSteps(heard);
        NodeSteps nodes = new NodeSteps(heard, absences);
        // The most urgent first.
        jobs = List.of(
                hosts::admit,
                keys::advance,
                new IssuerStep(heard)::finish,
                replicas::finish,
                replicas::repair,
                nodes::list,
                whenAllHaveJoined(nodes::resize),
                whenAllHaveJoined(nodes::move),
                groups::advance,
                whenAllHaveJoined(groups::resize),
                whenAllHaveJoined(replicas::relocate),
                whenAllHaveJoined(replicas::widen),
                slots::learn,
                slots::divide,
                slots::order,
                whenAllHaveJoined(replicas::balance),
                LeaderSpread::improve,
                hosts::forget,
                new FormatStep(heard)::raise,
                Reconciler::finishApply);
    }

    Optional<Draft> next(ClusterState state) {
        for (Consumer<Draft> job : jobs) {
            Draft draft = new Draft(state);
            job.accept(draft);
            if (draft.changed()) {
                return Optional.of(draft);
            }
        }
        return Optional.empty();
    }

    /** Or the hosts that join first would be given everything, only to hand it on. */
    private static Consumer<Draft> whenAllHaveJoined(Consumer<Draft> job) {
        return draft -> {
            if (Progress.awaitedHosts(draft).isEmpty()) {
                job.accept(draft);
            }
        };
    }

    private static void finishApply(Draft draft) {
        if (draft.state().getApplying()
                && Progress.isDivided(draft)
                && Progress.outstanding(draft).isEmpty()) {
            draft.edit().setApplying(false);
            draft.because("reached the topology");
        }
    }
}
