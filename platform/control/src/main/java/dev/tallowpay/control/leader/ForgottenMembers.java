package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.control.wire.Seat;
import java.util.List;

/**
 * Brings back a group whose newest data is from before seats changed hands. That data counts on replicas which no
 * longer exist, so the seats' holders start again under those replicas' ids. The earlier processes stay fenced by their nodes'
 * ids. See journal/bugs/runbook-one-of-three-after-two-replaces.md.
 */
public final class ForgottenMembers {
    private ForgottenMembers() {}

    /** Returns whether that was the group's case. */
    static boolean reinstate(Draft draft, Group group, Observations heard) {
        List<Integer> forgotten = of(draft, group, heard.all());
        for (int member : forgotten) {
            Node holder = draft.holders(group.getId()).get(SeatPlacement.seat(member));
            draft.remove(holder::equals);
            Node again = draft.add(
                    Node.newBuilder()
                            .setTier(holder.getTier())
                            .setIndex(holder.getIndex())
                            .setSeat(holder.getSeat().toBuilder().setReplica(member)),
                    draft.hostOf(holder));
            draft.put(again.toBuilder().setFolder(holder.getFolder()));
            draft.because("%s starts again as the replica that its group's data names", Cluster.name(holder));
        }
        return !forgotten.isEmpty();
    }

    /** Their ids, if the group cannot do without them. Every replica must have been heard, since silent ones might be serving. */
    public static List<Integer> of(Cluster cluster, Group group, List<Heartbeat> heard) {
        List<Node> replicas = cluster.replicas(group.getId());
        List<ReplicaReport> reports = heard.stream()
                .filter(beat -> replicas.stream().anyMatch(node -> node.getId() == beat.getNode()) && beat.hasReplica())
                .map(Heartbeat::getReplica)
                .toList();
        // A replica without data names no members. All others must name the same.
        List<List<Integer>> accounts = reports.stream()
                .map(report -> report.getMembersList().stream().sorted().toList())
                .filter(members -> !members.isEmpty())
                .distinct()
                .toList();
        if (reports.size() < replicas.size()
                || reports.stream().anyMatch(ReplicaReport::hasLeader)
                || accounts.size() != 1) {
            return List.of();
        }
        List<Integer> members = accounts.getFirst();
        List<Integer> seatsOfOutsiders = cluster.holders(group.getId()).stream()
                .map(Node::getSeat)
                .filter(seat -> !members.contains(seat.getReplica()))
                .map(Seat::getNumber)
                .toList();
        List<Integer> forgotten = members.stream()
                .filter(member ->
                        replicas.stream().noneMatch(node -> node.getSeat().getReplica() == member))
                .toList();
        // After a cold start, a group can do without one member fewer than while it runs.
        return forgotten.size() < Cluster.minority(group)
                ? List.of()
                : forgotten.stream()
                        .filter(member -> seatsOfOutsiders.contains(SeatPlacement.seat(member)))
                        .toList();
    }
}
