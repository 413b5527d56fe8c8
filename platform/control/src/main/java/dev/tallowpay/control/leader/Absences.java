package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long each replica has been missed by its own group's leader, or its first copy has been stuck. That the control group
 * cannot hear a replica proves nothing. The count starts again whenever its group has no leader, and after a storm, when
 * machines return one by one.
 */
final class Absences {
    private static final int MOST_DOUBLINGS = 8;

    private final Observations heard;
    private Map<Integer, Long> missedSince = Map.of();
    private long updatedAt;
    private boolean storm;

    Absences(Observations heard) {
        this.heard = heard;
        updatedAt = heard.now();
    }

    void update(Cluster cluster) {
        // A leader that could not log for a while has not looked, and may have missed a storm.
        if (heard.now() - updatedAt >= SILENCE_NANOS) {
            missedSince = Map.of();
        }
        updatedAt = heard.now();
        storm = isStorm(cluster);
        Map<Integer, Long> next = new HashMap<>();
        for (Node replica : cluster.nodes(Node::hasSeat)) {
            if (!storm && hasLeader(replica) && (!answersItsLeader(replica) || heard.isStuck(replica))) {
                next.put(replica.getId(), missedSince.getOrDefault(replica.getId(), heard.now()));
            }
        }
        missedSince = next;
    }

    /**
     * More of the store seems dead than a lost zone would explain. Then the network or a release is the likelier cause,
     * and copying data would only add load. Hosts that the operator has taken out or drained are explained.
     */
    private boolean isStorm(Cluster cluster) {
        List<Group> groups = cluster.storeGroups(group -> group.getStage() != Group.Stage.FOUNDING);
        long silent = groups.stream()
                .flatMap(group -> cluster.holders(group.getId()).stream())
                .filter(holder -> holder.getStage() == Node.Stage.SERVING && cluster.isWelcome(holder))
                .filter(holder -> !cluster.isDrained(holder))
                .filter(holder -> !heard.answers(holder) && !answersItsLeader(holder))
                .count();
        return silent > groups.stream().mapToInt(Cluster::minority).sum();
    }

    boolean storm() {
        return storm;
    }

    boolean hasLeader(Node replica) {
        return heard.leader(replica.getSeat().getGroup()).isPresent();
    }

    boolean answersItsLeader(Node replica) {
        return heard.leader(replica.getSeat().getGroup())
                .filter(leader ->
                        leader.getAnsweringList().contains(replica.getSeat().getReplica()))
                .isPresent();
    }

    /** Each successor that was given up doubles the wait for the next, or slow starts would breed replicas without end. */
    boolean isOverdue(Cluster cluster, Node replica) {
        int givenUp = Math.clamp(cluster.holdersOf(replica.getSeat()).size() - 2L, 0, MOST_DOUBLINGS);
        return heard.now() - missedSince.getOrDefault(replica.getId(), heard.now())
                >= repairAfterNanos(cluster) << givenUp;
    }

    /** Whether a change may give up waiting for the host. */
    boolean isOverdue(Cluster cluster, Host host) {
        return !storm && heard.silenceNanos(host) >= repairAfterNanos(cluster);
    }

    private static long repairAfterNanos(Cluster cluster) {
        return Duration.ofMillis(cluster.state().getSpec().getRepairAfterMillis())
                .toNanos();
    }
}
