package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has heard lately. None of it is logged, so a new leader counts every silence from its own start: that
 * can delay a repair, and never hastens one.
 */
final class Observations {
    private record Heard(Heartbeat heartbeat, Endpoint from, long at) {}

    private final LongSupplier nanos;
    private final long since;
    private final Map<Integer, Heard> nodes = new TreeMap<>();
    private final Map<String, Heard> agents = new TreeMap<>();
    private final Map<Integer, Heard> groupLeaders = new HashMap<>();
    private final Map<String, Long> hostHeardAt = new HashMap<>();
    private final Set<Integer> marked;
    /** By host, the other place from which somebody has spoken in its name. */
    private final Map<String, Heard> claims = new TreeMap<>();

    private ClusterState newestView = ClusterState.getDefaultInstance();

    Observations(LongSupplier nanos, Collection<Integer> witnessed) {
        marked = new TreeSet<>(witnessed);
        this.nanos = nanos;
        since = nanos.getAsLong();
    }

    /** Returns why the sender is not believed, or an empty string. */
    String hear(Cluster cluster, Endpoint from, Heartbeat heartbeat) {
        if (heartbeat.getNewerView().getVersion() > newestView.getVersion()) {
            newestView = heartbeat.getNewerView();
        }
        Optional<Node> node = cluster.node(heartbeat.getNode());
        Optional<Host> host = heartbeat.hasHost() ? cluster.host(heartbeat.getHost()) : node.map(cluster::hostOf);
        if (host.isEmpty()) {
            return "the cluster has no such host or node; add it with 'apply'";
        }
        Heard heard = new Heard(heartbeat.toBuilder().clearNewerView().build(), from, now());
        String name = host.get().getName();
        if (!from.getAddress().equals(host.get().getAddress())
                || (heartbeat.hasHost() && from.getPort() != host.get().getPort())) {
            claims.put(name, heard);
            return "host %s is at %s, and cannot move until it is silent there"
                    .formatted(name, host.get().getAddress());
        }
        hostHeardAt.put(name, heard.at());
        if (heartbeat.hasHost()) {
            agents.put(name, heard);
        } else {
            nodes.put(heartbeat.getNode(), heard);
            node.filter(replica -> replica.hasSeat() && heartbeat.getReplica().hasLeader())
                    .ifPresent(replica -> hearLeader(replica.getSeat().getGroup(), heard));
        }
        return "";
    }

    private void hearLeader(int group, Heard heard) {
        LeaderReport report = heard.heartbeat().getReplica().getLeader();
        long term = report.getTerm();
        if (leader(group).filter(known -> known.getTerm() > term).isEmpty()) {
            groupLeaders.put(group, heard);
            if (report.hasMark() && report.getDoubt() == 0) {
                marked.add(group);
            }
        }
    }

    /** The groups that have reported a mark to this leader, or to those that it follows without a break. */
    List<Integer> witnessed() {
        return List.copyOf(marked);
    }

    long now() {
        return nanos.getAsLong();
    }

    long ageNanos() {
        return now() - since;
    }

    /** Forgets those who have left the cluster. */
    void prune() {
        Stream.of(nodes.values(), agents.values(), groupLeaders.values(), claims.values())
                .forEach(all -> all.removeIf(heard -> !isFresh(heard)));
    }

    private boolean isFresh(Heard heard) {
        return now() - heard.at() < SILENCE_NANOS;
    }

    private Optional<Heartbeat> fresh(@Nullable Heard heard) {
        return Optional.ofNullable(heard).filter(this::isFresh).map(Heard::heartbeat);
    }

    Optional<Heartbeat> of(Node node) {
        return fresh(nodes.get(node.getId()));
    }

    Optional<Heartbeat> of(Host host) {
        return fresh(agents.get(host.getName()));
    }

    boolean answers(Node node) {
        return of(node).isPresent();
    }

    /** Whether its agent is there to start a node. */
    boolean answers(Host host) {
        return of(host).isPresent();
    }

    boolean takesNodes(Host host) {
        return answers(host) && !host.getDrained();
    }

    boolean isReady(Node node) {
        return of(node).filter(Heartbeat::getReady).isPresent();
    }

    /** Whether a replica's process runs, but its disk is full or failing, or does not even let it open. */
    boolean cannotStore(Node replica) {
        return of(replica)
                .filter(beat -> !beat.hasReplica() || beat.getReplica().getDiskFailing())
                .isPresent();
    }

    /** A copy to a disk that is full or failing may never end. */
    boolean isStuck(Node node) {
        return node.getStage() == Node.Stage.STARTING
                && of(node).filter(beat -> beat.getReplica().getDiskFailing()).isPresent();
    }

    /** How long neither its agent nor any of its nodes has been heard. */
    long silenceNanos(Host host) {
        return now() - hostHeardAt.getOrDefault(host.getName(), since);
    }

    boolean hasBeenHeard(Host host) {
        return hostHeardAt.containsKey(host.getName());
    }

    /** Where the host now says that it is, if that is not where the state has it. */
    Optional<Endpoint> claim(Host host) {
        return Optional.ofNullable(claims.get(host.getName()))
                .filter(this::isFresh)
                .map(heard -> heard.heartbeat().hasHost()
                        ? heard.from()
                        : heard.from().toBuilder().setPort(host.getPort()).build())
                .filter(claimed -> !claimed.equals(Cluster.endpoint(host)));
    }

    /** Present only while the group has a leader, and so a majority. */
    Optional<LeaderReport> leader(int group) {
        return fresh(groupLeaders.get(group))
                .map(heartbeat -> heartbeat.getReplica().getLeader());
    }

    /** The report of a leader whose history is known to be whole. No other says anything about the group's data. */
    Optional<ReplicaReport> trusted(int group) {
        return fresh(groupLeaders.get(group))
                .map(Heartbeat::getReplica)
                .filter(report -> report.getLeader().getDoubt() == 0 && !report.getLacksHistory());
    }

    /** Whether the group's leader knows it to have lost writes. */
    boolean lacksHistory(int group) {
        return fresh(groupLeaders.get(group))
                .filter(heartbeat -> heartbeat.getReplica().getLacksHistory())
                .isPresent();
    }

    boolean reports(int group, Predicate<LeaderReport> fact) {
        return trusted(group).map(ReplicaReport::getLeader).filter(fact).isPresent();
    }

    ClusterState newestView() {
        return newestView;
    }

    List<Heartbeat> all() {
        return Stream.concat(agents.values().stream(), nodes.values().stream())
                .filter(this::isFresh)
                .map(Heard::heartbeat)
                .toList();
    }
}
