package dev.tallowpay.control.leader;

import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Seats;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.Node;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Repairs, moves and adds replicas, of the store and of the control group alike. Each such step only names a new
 * holder. Its group feeds it, gives it a vote, and then takes the predecessor's away, so no step here lowers the
 * number of copies.
 */
record ReplicaSteps(Observations heard, Absences absences) {
    /** Each copy costs a leader's disk and network. */
    static final int MAX_COPIES = 3;

    /** A predecessor runs on until its group has committed to do without it. */
    void finish(Draft draft) {
        for (Node holder : draft.nodes(node -> node.hasSeat() && Cluster.stays(node))) {
            List<Integer> voters = heard.leader(holder.getSeat().getGroup())
                    .map(LeaderReport::getVotersList)
                    .orElse(List.of());
            boolean seated = voters.contains(holder.getSeat().getReplica());
            if (seated && holder.getStage() == Node.Stage.STARTING) {
                draft.put(holder.toBuilder().setStage(Node.Stage.SERVING));
                draft.because("%s has its seat on %s", Cluster.name(holder), holder.getHost());
            }
            for (Node old : draft.holdersOf(holder.getSeat())) {
                boolean out = seated && !voters.contains(old.getSeat().getReplica());
                if (out && !Cluster.stays(old)) {
                    draft.remove(old::equals);
                    draft.because("%s has left %s", Cluster.name(old), old.getHost());
                }
            }
        }
    }

    void repair(Draft draft) {
        for (Node holder : candidates(draft, 1)) {
            boolean excused = holder.getStage() == Node.Stage.SERVING && draft.isDrained(holder);
            if (!excused && absences.isOverdue(draft, holder) && new Successors(draft, heard).choose(holder)) {
                if (heard.cannotStore(holder)) {
                    draft.put(draft.hostOf(holder).toBuilder().setLacksRoom(true));
                }
                if (heard.isStuck(holder)) {
                    draft.because("giving up the copy of %s to %s", Cluster.name(holder), holder.getHost());
                } else {
                    draft.because("repairing %s of %s", Cluster.name(holder), holder.getHost());
                }
                return;
            }
        }
    }

    /** Moves a replica whose host has been taken out, or that shares a zone or a host with too many others. */
    void relocate(Draft draft) {
        for (Node holder : candidates(draft, 1)) {
            Group group = draft.groupOf(holder);
            boolean due = draft.isWelcome(holder)
                    ? isSettled(draft, group) && Progress.isMisplaced(draft, holder)
                    : othersAreSettled(draft, holder);
            Optional<Host> host = due
                    ? new HostChooser(draft)
                            .forSeat(group, holder.getSeat().getNumber(), to -> mayTake(draft, holder, to))
                    : Optional.empty();
            if (host.isPresent()) {
                move(draft, holder, host.get());
                return;
            }
        }
    }

    void widen(Draft draft) {
        for (Group group : List.copyOf(draft.state().getGroupsList())) {
            int lacking = Specs.seats(draft, Cluster.tierOf(group)) - group.getSeats();
            if (lacking > 0
                    && group.getStage() == Group.Stage.SERVING
                    && isSettled(draft, group)
                    && candidates(draft, Math.min(lacking, MAX_COPIES)).containsAll(draft.holders(group.getId()))) {
                if (Seats.widen(draft, group, heard::takesNodes)) {
                    draft.because("%s gets %s more replicas", Cluster.name(group.getId()), lacking);
                }
                return;
            }
        }
    }

    /** Only during an apply, so that neither a repair nor the operator's choice of a host is undone unasked. */
    void balance(Draft draft) {
        if (!Specs.evensOut(draft)) {
            return;
        }
        HostChooser chooser = new HostChooser(draft);
        for (Node holder : candidates(draft, 1)) {
            Group group = draft.groupOf(holder);
            if (group.getStage() != Group.Stage.SERVING || !isSettled(draft, group)) {
                continue;
            }
            Map<String, Integer> loads = chooser.loads(holder.getTier());
            Optional<Host> emptier = chooser.forNode(
                    holder.getTier(),
                    to -> loads.getOrDefault(to.getName(), 0) + 1 < loads.getOrDefault(holder.getHost(), 0)
                            && heard.takesNodes(to)
                            && !to.getLacksRoom()
                            && chooser.spreadsAsWell(holder, to));
            if (emptier.isPresent()) {
                move(draft, holder, emptier.get());
                return;
            }
        }
    }

    private static void move(Draft draft, Node holder, Host host) {
        Seats.moveTo(draft, holder, host);
        draft.because("moving %s from %s to %s", Cluster.name(holder), holder.getHost(), host.getName());
    }

    private boolean mayTake(Cluster cluster, Node holder, Host host) {
        return heard.takesNodes(host) && !host.equals(cluster.hostOf(holder));
    }

    /** The holders for whom so many copies may begin now: none in a storm, and none in a group without a majority. */
    private List<Node> candidates(Cluster cluster, int copies) {
        List<Node> led = cluster.nodes(node -> node.hasSeat()
                && Cluster.stays(node)
                && absences.hasLeader(node)
                && cluster.groupOf(node).getStage() != Group.Stage.FOUNDING);
        long underWay = led.stream()
                .filter(node -> node.getStage() == Node.Stage.STARTING && !absences.isOverdue(cluster, node))
                .filter(node -> !heard.isStuck(node))
                .count();
        return absences.storm() || underWay + copies > MAX_COPIES ? List.of() : led;
    }

    private static boolean isSettled(Cluster cluster, Group group) {
        return cluster.replicas(group.getId()).stream().allMatch(node -> node.getStage() == Node.Stage.SERVING);
    }

    /** A change that has stalled, or whose host has been taken out, holds up no other. */
    private boolean othersAreSettled(Cluster cluster, Node holder) {
        return cluster.holders(holder.getSeat().getGroup()).stream()
                .allMatch(other -> other.equals(holder)
                        || other.getStage() == Node.Stage.SERVING
                        || !cluster.isWelcome(other)
                        || absences.isOverdue(cluster, other));
    }
}
