package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.RefusedException.refuseIf;

import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Seats;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Tier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Declares replicas lost on an operator's word. Unlike a repair it needs no leader in their groups, which then do
 * without them even after a cold start. That is safe only if the others' disks are not old, so nothing does it unasked.
 */
record Replacement(Observations heard) {
    void run(Draft draft, Request.Replace request) {
        for (int id : request.getNodesList()) {
            refuseIf(id <= 0 || id >= draft.state().getNextId(), "the cluster has never had node %s", id);
            // A node that is lost or gone was replaced by an earlier copy of this request.
            draft.node(id).filter(node -> node.getStage() != Node.Stage.LOST).ifPresent(node -> {
                refuseIf(!node.hasSeat(), "%s holds no data; start it, or move it with 'apply'", Cluster.name(node));
                Group group = draft.groupOf(node);
                if ((request.getAcceptLoss() || hasEveryWrite(draft, group))
                        && ForgottenMembers.reinstate(draft, group, heard)) {
                    return;
                }
                requireSurvivors(draft, node, request.getAcceptLoss());
                declare(draft, node, request.getHost());
            });
        }
    }

    /**
     * A seat that has a successor already keeps it. Without a better place a new one waits for the old host, and the
     * group serves one short meanwhile.
     */
    private void declare(Draft draft, Node lost, String hostName) {
        if (Cluster.stays(lost)) {
            int firstNew = draft.state().getNextId();
            giveSuccessor(draft, lost, hostName);
            draft.nodes(node -> node.getId() >= firstNew && node.getTier() == Tier.STORE)
                    .forEach(successor -> inherit(draft, lost, successor));
        }
        draft.put(draft.node(lost.getId()).orElseThrow().toBuilder().setStage(Node.Stage.LOST));
        draft.because("%s of %s is declared lost", Cluster.name(lost), lost.getHost());
    }

    /** A lost replica runs no more, so its folder, which may be a mount, is free. On one host the two swap ports. */
    private static void inherit(Draft draft, Node lost, Node successor) {
        Node.Builder heir = successor.toBuilder();
        // On another host, a replica that is leaving may have a folder of that name.
        if (draft.usersOfFolder(lost.getFolder(), draft.hostOf(successor)).stream()
                .allMatch(user -> user.getId() == lost.getId())) {
            heir.setFolder(lost.getFolder());
        }
        if (successor.getHost().equals(lost.getHost())) {
            heir.setLinkPort(lost.getLinkPort()).setAdminPort(lost.getAdminPort());
            draft.put(lost.toBuilder().setLinkPort(successor.getLinkPort()).setAdminPort(successor.getAdminPort()));
        }
        draft.put(heir);
    }

    private void giveSuccessor(Draft draft, Node lost, String hostName) {
        Host old = draft.hostOf(lost);
        if (!hostName.isEmpty()) {
            Seats.moveTo(draft, lost, chosenHost(draft, lost, hostName));
        } else if ((heard.answers(old) && draft.isWelcome(lost)) || !new Successors(draft, heard).choose(lost)) {
            Seats.moveTo(draft, lost, old);
        }
    }

    /** The rule on zones gives way only when no host that keeps it is left. The seat moves on once there is one. */
    private Host chosenHost(Draft draft, Node lost, String name) {
        Host host = draft.host(name)
                .filter(known -> known.getTiersList().contains(lost.getTier()))
                .orElseThrow(() -> new RefusedException("no host '%s' takes the %s tier; add it with 'apply'"
                        .formatted(name, Cluster.label(lost.getTier()))));
        HostChooser chooser = new HostChooser(draft);
        Group group = draft.groupOf(lost);
        if (!chooser.allows(group, lost.getSeat().getNumber(), host)) {
            chooser.forSeat(group, lost.getSeat().getNumber(), heard::answers).ifPresent(better -> {
                throw new RefusedException("on %s, one zone or host would have the majority of %s; choose %s"
                        .formatted(name, Cluster.name(group.getId()), better.getName()));
            });
        }
        return host;
    }

    private List<ReplicaReport> reportsOf(List<Node> replicas) {
        return replicas.stream()
                .flatMap(node -> heard.of(node).stream())
                .map(Heartbeat::getReplica)
                .toList();
    }

    private AppliedWrites appliedWrites(Cluster cluster, Group group, List<ReplicaReport> reports) {
        // While the group is led, its mark may be newer than any survivor's report.
        return new AppliedWrites(
                reports,
                heard.leader(group.getId()).isPresent()
                        ? LogPosition.getDefaultInstance()
                        : StateMachine.markOf(cluster.state(), group.getId()).getLastWrite());
    }

    private boolean hasEveryWrite(Cluster cluster, Group group) {
        List<ReplicaReport> reports = reportsOf(cluster.replicas(group.getId()));
        return reports.stream().anyMatch(appliedWrites(cluster, group, reports)::areOn);
    }

    private static boolean inEveryMajority(List<Integer> some, List<Integer> all) {
        return 2 * all.stream().filter(some::contains).count() >= all.size();
    }

    private void requireSurvivors(Cluster cluster, Node lost, boolean acceptLoss) {
        Group group = cluster.groupOf(lost);
        String name = Cluster.name(group.getId());
        List<Node> survivors = cluster.replicas(group.getId()).stream()
                .filter(node -> !node.equals(lost) && node.getStage() != Node.Stage.LOST && heard.answers(node))
                .toList();
        List<ReplicaReport> reports = reportsOf(survivors);
        ReplicaReport newest = reports.stream()
                .filter(report -> report.getMembersCount() > 0)
                .reduce((one, other) -> StateMachine.isAhead(other.getApplied(), one.getApplied()) ? other : one)
                .orElse(ReplicaReport.getDefaultInstance());
        List<Integer> members = newest.getMembersList();
        refuseIf(members.isEmpty(), "no other replica of %s answers with its data; start one", name);
        Set<Integer> missing = new HashSet<>(members);
        survivors.forEach(node -> missing.remove(node.getSeat().getReplica()));
        // Either one of a pair holds all that the pair has committed.
        int dispensable = members.size() == 2 ? 1 : (members.size() - 1) / 2;
        refuseIf(
                missing.size() > dispensable,
                "%s cannot go on without %s and the others that do not answer; start them",
                name,
                Cluster.name(lost));
        List<Integer> withData = survivors.stream()
                .filter(node -> heard.of(node)
                        .filter(beat -> beat.getReplica().getMembersCount() > 0)
                        .isPresent())
                .map(node -> node.getSeat().getReplica())
                .toList();
        refuseIf(
                !inEveryMajority(withData, members) && !inEveryMajority(withData, newest.getVotersList()),
                "%s cannot go on without %s, since too few other replicas have its data; start it, let them catch up, or put their data back",
                name,
                Cluster.name(lost));
        AppliedWrites writes = appliedWrites(cluster, group, reports);
        refuseIf(
                !acceptLoss
                        && survivors.stream()
                                .filter(node -> members.contains(node.getSeat().getReplica()))
                                .flatMap(node -> heard.of(node).stream())
                                .noneMatch(member -> writes.areOn(member.getReplica())),
                "writes that %s had applied may be on %s alone; start it, put the newest data back, or add --accept-loss",
                name,
                Cluster.name(lost));
        refuseIf(
                !acceptLoss && reports.stream().anyMatch(ReplicaReport::getLacksHistory),
                "another replica of %s has an old disk; let it catch up, or add --accept-loss to give up what only %s has",
                name,
                Cluster.name(lost));
    }
}
