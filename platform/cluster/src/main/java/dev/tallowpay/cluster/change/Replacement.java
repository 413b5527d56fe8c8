package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Host;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.Copies;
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
            if (watch.session().status(ELECTION).isEmpty()) {
                reviveControlGroup(watch, lost);
            }
            newHost.ifPresent(added -> add(watch, added));
            List<Node> before = cluster.view().getNodesList();
            watch.run(admin -> admin.replace(lost.stream().map(Daemon::name).toList(), host.orElse(""), acceptLoss));
            lost.forEach(node -> describe(node.name(), before));
        }
    }

    /** Empty if the cluster has it. */
    private Optional<Host> newHost(String name) {
        List<Host> hosts = cluster.topology().hosts();
        if (hosts.stream().map(Host::name).anyMatch(name::equals)) {
            return Optional.empty();
        }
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

    /** A member that is silent on a lost replica's host has gone with it. The word lapses if that member is heard again. */
    private void reviveControlGroup(Watch watch, List<Daemon> lost) {
        List<ControlDaemon> silent = new Advice(cluster).silentMembers();
        List<String> gone = silent.stream()
                .filter(member -> lost.stream().map(Daemon::host).anyMatch(member.host()::equals))
                .map(Daemon::name)
                .toList();
        if (gone.isEmpty() || 2 * silent.size() >= cluster.layout().members().size()) {
            watch.requireLeader();
        } else if (lost.stream().map(Daemon::name).noneMatch(gone::contains)) {
            progress.accept("The control group goes on without " + String.join(", ", gone));
            watch.run(admin -> admin.replace(gone, "", acceptLoss));
        }
    }

    /** Of the edited topology only this host is taken. Removing one is left to {@code apply}. */
    private void add(Watch watch, Host host) {
        Topology next = cluster.topology()
                .withHosts(Stream.concat(cluster.topology().hosts().stream(), Stream.of(host))
                        .toList());
        Limits.checkRunning(cluster, next, watch.requireLeader());
        Spec spec = TopologySpec.of(
                next,
                cluster.folder().topologies().portableText(next),
                cluster.view(),
                cluster.view().getSpec().getBasePort());
        watch.run(
                admin -> admin.apply(spec),
                status -> status.getHeardList().stream()
                        .anyMatch(agent -> agent.getHost().equals(host.name())));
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
