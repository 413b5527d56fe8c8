package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Seats;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Declares replicas lost, and waits until their groups serve and their seats are rebuilt wherever a host answers. */
public record Replacement(Cluster cluster, boolean acceptLoss, Consumer<String> progress) {
    private static final Duration ELECTION = Duration.ofSeconds(5);

    /** The control group chooses where to rebuild them, unless a host is given. */
    public void run(List<String> names, Optional<String> host) {
        Copies.refuse(cluster);
        Optional<Host> newHost = host.flatMap(this::newHost);
        try (Watch watch = new Watch(cluster, progress)) {
            List<Daemon> lost = names.stream().distinct().map(this::replica).toList();
            boolean revived = watch.session().status(ELECTION).isEmpty() && reviveControlGroup(watch, lost, host);
            try {
                replace(watch, lost.stream().map(Daemon::name).toList(), host, newHost);
            } catch (InputException refused) {
                throw revived
                        ? new ClusterException(
                                "the control group has gone on, but the rest is refused: " + refused.getMessage())
                        : refused;
            }
        }
    }

    private void replace(Watch watch, List<String> lost, Optional<String> host, Optional<Host> newHost) {
        if (newHost.isPresent()) {
            ControlSession.resultOf(watch.session().admin(admin -> admin.checkReplace(lost, acceptLoss)));
            add(watch, newHost.get());
        }
        List<Node> before = cluster.view().getNodesList();
        watch.run(admin -> admin.replace(lost, host.orElse(""), acceptLoss));
        lost.forEach(name -> describe(name, before));
    }

    /** Empty if the cluster has it. The view is saved before the topology, so it also shows what a killed command added. */
    private Optional<Host> newHost(String name) {
        if (cluster.view().getHostsList().stream()
                .anyMatch(host -> host.getName().equals(name))) {
            return Optional.empty();
        }
        List<Host> hosts = cluster.topology().hosts();
        Host added = cluster.folder().topologies().wanted().hosts().stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow(() -> new InputException(
                        "the cluster has no host '%s'; add it to topology.yaml first".formatted(name)));
        if (takesStore(added) && hosts.stream().filter(Replacement::takesStore).count() == 1) {
            throw new InputException(
                    "with %s, two hosts would take the store tier, and one would hold a group's majority. Leave --host out, and then 'apply' a topology with three"
                            .formatted(name));
        }
        return Optional.of(added);
    }

    private static boolean takesStore(Host host) {
        return host.tiers().contains(Tier.STORE);
    }

    private Daemon replica(String name) {
        Daemon node = cluster.daemon(name);
        if (node instanceof Slot slot ? !slot.isReplica() : name.equals(ControlDaemon.AGENT)) {
            throw new InputException(name + " holds no data; start it, or move it with 'apply'");
        }
        return node;
    }

    /**
     * A member that is silent on a lost replica's host has gone with it. Returns whether any was declared lost. Only a leader
     * can check the request, so none is for one that it is likely to refuse.
     */
    private boolean reviveControlGroup(Watch watch, List<Daemon> lost, Optional<String> host) {
        Advice advice = new Advice(cluster);
        List<ControlDaemon> silent = advice.silentMembers();
        List<String> gone = silent.stream()
                .filter(member -> lost.stream().map(Daemon::host).anyMatch(member.host()::equals))
                .map(Daemon::name)
                .toList();
        boolean named = lost.stream().map(Daemon::name).anyMatch(gone::contains);
        if (gone.isEmpty()
                || 2 * silent.size() >= cluster.layout().members().size()
                || !advice.areSilent(lost)
                || host.filter(name -> breaksZoneRule(lost, name)).isPresent()) {
            watch.requireLeader();
            return false;
        }
        if (!named) {
            progress.accept("The control group goes on without " + String.join(", ", gone));
            watch.run(admin -> admin.replace(gone, "", acceptLoss));
        }
        return true;
    }

    private boolean breaksZoneRule(List<Daemon> lost, String hostName) {
        Draft draft = new Draft(cluster.view());
        var host = draft.host(hostName).orElse(null);
        if (host == null) {
            return false;
        }
        for (Node node : draft.nodes(each -> dev.tallowpay.control.state.Cluster.stays(each)
                && each.hasSeat()
                && lost.stream().anyMatch(named -> named.id() == each.getId()))) {
            if (!new HostChooser(draft)
                    .allows(draft.groupOf(node), node.getSeat().getNumber(), host)) {
                return true;
            }
            Seats.moveTo(draft, node, host);
        }
        return false;
    }

    /** Of the edited topology only this host is taken. Removing one is left to {@code apply}. */
    private void add(Watch watch, Host host) {
        Topology next = with(host);
        Limits.checkRunning(cluster, next, watch.requireLeader());
        Spec spec = TopologySpec.addingHosts(next, cluster.folder().topologies().portableText(next), cluster.view());
        watch.run(
                admin -> admin.apply(spec),
                status -> status.getHeardList().stream()
                        .anyMatch(agent -> agent.getHost().equals(host.name())));
    }

    /** It takes its place in the edit, so that a copy of an edit that only adds it is the same topology. */
    Topology with(Host host) {
        List<Host> hosts = Stream.concat(cluster.topology().hosts().stream(), Stream.of(host))
                .toList();
        List<Host> edited = cluster.folder().topologies().wanted().hosts().stream()
                .filter(hosts::contains)
                .toList();
        return cluster.topology().withHosts(edited.containsAll(hosts) ? edited : hosts);
    }

    private void describe(String name, List<Node> before) {
        Optional<Node> holder = cluster.view().getNodesList().stream()
                .filter(node -> node.hasSeat()
                        && node.getStage() != Node.Stage.LOST
                        && dev.tallowpay.control.state.Cluster.name(node).equals(name))
                .max(Comparator.comparingInt(Node::getId));
        progress.accept(holder.map(node -> node.getStage() == Node.Stage.STARTING
                        ? "Its group serves without %s, which is rebuilt when host %s is up"
                                .formatted(name, node.getHost())
                        : before.contains(node)
                                ? "%s is sound on %s. To discard its data all the same, stop it first"
                                        .formatted(name, node.getHost())
                                : "%s has been rebuilt on %s".formatted(name, node.getHost()))
                .orElse("A spare has taken the seat of " + name));
    }
}
