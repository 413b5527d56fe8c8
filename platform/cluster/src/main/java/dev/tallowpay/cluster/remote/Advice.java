package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.leader.ForgottenMembers;
import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the command that brings back what waits for an operator. */
public record Advice(Cluster cluster) {
    /** Takes the status of the control group's leader, if there is one. */
    public List<String> lines(Optional<Response> status) {
        List<String> lines = new ArrayList<>();
        if (status.isEmpty()) {
            lines.add(onControlGroup());
        }
        status.ifPresent(known -> lines.addAll(onRepairsWithoutAPlace(known)));
        List<String> nodes = cluster.view().getNodesList().stream()
                .map(dev.tallowpay.control.state.Cluster::name)
                .toList();
        List<String> awaited =
                new Census(cluster).awaited().stream().filter(nodes::contains).toList();
        if (!awaited.isEmpty()) {
            lines.add(
                    ("Service waits for %s. Start what is missing if you can: going on without it loses writes if another replica's disk is"
                                    + " an old copy. If it is lost, or an earlier 'replace' did not finish, run:%n  tallowpay replace --dir %s %s")
                            .formatted(String.join(", ", awaited), cluster.dir(), String.join(" ", awaited)));
        }
        if (Files.exists(cluster.folder().unbookedLoss())) {
            lines.add(
                    "An 'accept-loss' on this host has not ended. Until it has, limited products may be off sale, and the books may not balance. If it no longer runs, run it again.");
        }
        status.ifPresent(known -> lines.addAll(onOutdatedGroups(known)));
        onUnknownGroups(status.map(Response::getState).orElse(cluster.view())).ifPresent(lines::add);
        return lines;
    }

    /** The store has told the control group of a group that it never founded, and no replica had a view to mend that. */
    public Optional<String> onUnknownGroups(ClusterState view) {
        var state = new dev.tallowpay.control.state.Cluster(view);
        List<Integer> holders = state.slots().groups();
        return holders.stream()
                .filter(group -> group >= view.getNextGroup())
                .findFirst()
                .map(group ->
                        ("Store group %s has slots, and their owners get no answer: the control group's data is from before that group was added."
                                        + " Leave all replicas' folders in place, and apply the topology that the cluster last had, with %s store groups:%n"
                                        + "  tallowpay apply --dir %s --topology FILE")
                                .formatted(group, holders.size(), cluster.dir()));
    }

    /**
     * Whether a replica or a member of the control group is silent on a machine that is there. While hosts come up, that is one
     * which has yet to start, and no reason to give anything up.
     */
    public boolean someAreStarting() {
        Consoles consoles = new Consoles(cluster);
        Set<Host> present = Consoles.each(
                        cluster.layout().agents(),
                        agent -> Optional.of(agent).filter(each -> cluster.isLocal(each) || answers(consoles, each)))
                .stream()
                .flatMap(Optional::stream)
                .map(Daemon::host)
                .collect(Collectors.toSet());
        List<Daemon> expected = Stream.<Daemon>concat(
                        cluster.layout().members().stream(),
                        cluster.slots().stream().filter(Slot::isReplica))
                .filter(daemon -> present.contains(daemon.host()))
                .toList();
        return Consoles.each(expected, daemon -> answers(consoles, daemon)).contains(false);
    }

    /** For each silent replica that only the rule on zones keeps from a host which its group does not use. */
    static List<String> onRepairsWithoutAPlace(Response status) {
        var state = new dev.tallowpay.control.state.Cluster(status.getState());
        List<Heartbeat> heard = status.getHeardList();
        List<String> lines = new ArrayList<>();
        for (Node lost : state.nodes(
                node -> node.hasSeat() && heard.stream().noneMatch(beat -> beat.getNode() == node.getId()))) {
            var free = state.hosts(lost.getTier()).stream()
                    .filter(host ->
                            heard.stream().anyMatch(beat -> beat.getHost().equals(host.getName())))
                    .filter(host -> state.replicas(lost.getSeat().getGroup()).stream()
                            .noneMatch(replica -> replica.getHost().equals(host.getName())))
                    .toList();
            if (!free.isEmpty()
                    && free.stream()
                            .noneMatch(host -> new HostChooser(state)
                                    .allows(state.groupOf(lost), lost.getSeat().getNumber(), host))) {
                lines.add(
                        ("A replica on %s is silent and cannot be repaired: on %s, zone %s would have its group's majority. Start it, or 'apply' a"
                                        + " topology without %1$s, or with another host in zone %s.")
                                .formatted(
                                        lost.getHost(),
                                        free.getFirst().getName(),
                                        free.getFirst().getZone(),
                                        state.hostOf(lost).getZone()));
            }
        }
        return lines.stream().distinct().toList();
    }

    private List<String> onOutdatedGroups(Response status) {
        var state = new dev.tallowpay.control.state.Cluster(status.getState());
        return state.storeGroups(_ -> true).stream()
                .flatMap(group -> ForgottenMembers.of(state, group, status.getHeardList()).stream()
                        .limit(1)
                        .map(member -> state.holders(group.getId()).get(SeatPlacement.seat(member))))
                .map(holder ->
                        ("The data of store group %s is from before store-%s was replaced. Put newer data back if there is any, or go on"
                                        + " from this, and give up any later writes, with:%n  tallowpay replace --dir %s store-%2$s --accept-loss")
                                .formatted(holder.getSeat().getGroup(), holder.getIndex(), cluster.dir()))
                .toList();
    }

    /** The members of the control group that do not answer. */
    public List<ControlDaemon> silentMembers() {
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(
                        cluster.layout().members(),
                        member -> Optional.of(member).filter(each -> !answers(consoles, each)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    public boolean areSilent(List<Daemon> daemons) {
        Consoles consoles = new Consoles(cluster);
        return !Consoles.each(daemons, daemon -> answers(consoles, daemon)).contains(true);
    }

    public String onControlGroup() {
        List<ControlDaemon> silent = silentMembers();
        String recover = "tallowpay recover --dir " + cluster.dir();
        String effect =
                "The control group has no leader, so changes, repairs and store groups that have restarted wait. ";
        if (silent.isEmpty()) {
            return effect + "If that lasts, and most of its members have lost their data, run:\n  " + recover;
        }
        String missing = silent.stream()
                .map(member -> member.name() + " on " + member.host().name())
                .collect(Collectors.joining(", "));
        return effect + "Start " + missing
                + (2 * silent.size() < cluster.layout().members().size()
                        ? ". If that is lost, run:\n  tallowpay replace --dir %s %s"
                                .formatted(
                                        cluster.dir(),
                                        silent.stream().map(Daemon::name).collect(Collectors.joining(" ")))
                        : ", or mend the network. Only if those are lost for good, run:\n  " + recover);
    }

    private static boolean answers(Consoles consoles, Daemon daemon) {
        try {
            consoles.connect(daemon, Duration.ofSeconds(1)).close();
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
