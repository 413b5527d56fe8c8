package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.raft.RaftConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A store group, modelled by its rules: who may rejoin, who leads, and how its leader moves the votes to the replicas that
 * its own view names. Each replica goes by its own view, however old.
 */
final class GroupModel {
    private static final long COPY_NANOS = 3 * SECONDS;
    private static final long VOTE_OUT_NANOS = RaftConfig.PATIENCE.toNanos();

    final Set<Integer> voters = new TreeSet<>();
    GroupData data;
    /** The newest data, while the group runs on an old copy. */
    @Nullable
    GroupData mislaid;

    long ledAt = Long.MIN_VALUE / 2;
    long leaderlessAt;
    LogPosition markHeardUnasked = LogPosition.getDefaultInstance();
    /** By replica, when its leader last missed it, and when it had last answered for some seconds on end. */
    final Map<Integer, Long> missedAt = new HashMap<>();

    final Map<Integer, Long> steadyAt = new HashMap<>();

    boolean toldMarkFromDisk;

    private final Set<Integer> seated = new HashSet<>();

    private final Sim sim;
    private final List<NodeProgram> replicas = new ArrayList<>();
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private @Nullable NodeProgram leader;
    private long doubt;
    private boolean lacksHistory;
    /** The replicas that say so of themselves. */
    final Set<Integer> belowWatermark = new TreeSet<>();

    /** Replicas whose logs are as short, but which have not heard the watermark. */
    final Set<Integer> unaware = new TreeSet<>();

    /** Replicas that report neither the watermark nor the end of their logs. */
    final Set<Integer> ofEarlierRelease = new TreeSet<>();

    /** Hosts on which a replica runs, but has no room for the group's data. */
    final Set<String> withoutRoom = new TreeSet<>();

    final Set<Integer> oldDisks = new TreeSet<>();

    GroupModel(Sim sim, int id) {
        this.sim = sim;
        data = new GroupData(id);
    }

    void join(NodeProgram replica) {
        replicas.add(replica);
    }

    boolean hasBegun() {
        return !voters.isEmpty();
    }

    boolean isServedBy(NodeProgram replica) {
        return replica.equals(leader) && serves();
    }

    /** Whether it takes new keys. */
    boolean serves() {
        return leader != null && leader.isAwake() && doubt == 0 && !lacksHistory;
    }

    boolean lacksHistory() {
        return lacksHistory;
    }

    boolean reaches(GroupModel other) {
        return leader != null && other.leader != null && leader.reaches(other.leader);
    }

    Optional<NodeProgram> leader() {
        return Optional.ofNullable(leader);
    }

    /** Whether it has these voters and no others, each running with all the data. */
    boolean isWhole(List<Integer> wanted) {
        return serves()
                && voters.equals(new TreeSet<>(wanted))
                && replicas.stream().filter(this::votes).count() == voters.size();
    }

    /** Stops all replicas, and gives them other data. */
    void exchangeData(GroupData other) {
        replicas.forEach(Program::kill);
        leader = null;
        lacksHistory = false;
        data = other;
    }

    /** Stops all replicas, and gives them data from the time of these voters. */
    void goBackTo(Set<Integer> earlierVoters) {
        exchangeData(data);
        voters.clear();
        voters.addAll(earlierVoters);
        seated.retainAll(earlierVoters);
    }

    void step(long nanos) {
        replicas.removeIf(replica -> !replica.isAlive());
        if (!hasBegun()) {
            replicas.stream().findFirst().ifPresent(this::begin);
        }
        replicas.forEach(replica -> replica.rejoined |= mayRejoin(replica));
        if (leader != null && !hasMajority(leader)) {
            leader = null;
        }
        if (leader == null) {
            leaderlessAt = sim.world.now();
            replicas.stream().filter(this::votes).forEach(this::pairAnew);
            replicas.stream().filter(this::hasMajority).findFirst().ifPresent(this::elect);
        } else {
            lead(leader, nanos);
        }
    }

    private List<NodeProgram> around(NodeProgram replica) {
        return replicas.stream().filter(replica::reaches).toList();
    }

    private void begin(NodeProgram first) {
        List<NodeProgram> founders = around(first).stream()
                .filter(replica -> new Cluster(replica.cache.view()).mayBegin(replica.self))
                .toList();
        if (founders.size()
                == new Cluster(first.cache.view()).groupOf(first.self).getFounders()) {
            founders.forEach(founder -> {
                voters.add(founder.replicaId());
                founder.machine.volume.replicas.add(founder.self.getId());
            });
            data.learn(first.cache.view().getSlotsList());
        }
    }

    /** One of three must hear from all others, and one of five from all but one, or from a leader. */
    private boolean mayRejoin(NodeProgram replica) {
        Set<Integer> unheard = new HashSet<>(voters);
        around(replica).forEach(peer -> unheard.remove(peer.replicaId()));
        unheard.removeAll(replica.declaredLost);
        return hasBegun()
                && (unheard.isEmpty()
                        || (voters.size() > 3 && (unheard.size() == 1 || (leader != null && replica.reaches(leader)))));
    }

    private boolean votes(NodeProgram replica) {
        return replica.isAlive() && replica.rejoined && replica.hasData() && voters.contains(replica.replicaId());
    }

    /** A replica that has lost its data still lets its partner in a pair lead, and so be copied. */
    private boolean hasMajority(NodeProgram replica) {
        long votes = around(replica).stream()
                .filter(peer -> !peer.machine.volume.full)
                .filter(peer -> votes(peer) || (voters.size() == 2 && voters.contains(peer.replicaId())))
                .count();
        return votes(replica) && 2 * votes > voters.size();
    }

    /** The survivor of a pair takes another partner, on an operator's word. */
    private void pairAnew(NodeProgram survivor) {
        if (voters.size() == 2 && voters.stream().anyMatch(survivor.declaredLost::contains)) {
            around(survivor).stream()
                    .filter(peer ->
                            !voters.contains(peer.replicaId()) && !survivor.declaredLost.contains(peer.replicaId()))
                    .findFirst()
                    .ifPresent(partner -> {
                        voters.removeIf(voter -> voter != survivor.replicaId());
                        voters.add(partner.replicaId());
                        seated.add(partner.replicaId());
                    });
        }
    }

    private void elect(NodeProgram winner) {
        leader = winner;
        ledAt = sim.world.now();
        data.openTerm(sim.world.random.nextInt());
        long undisturbed = replicas.stream()
                .filter(replica -> votes(replica) && !replica.restarted)
                .count();
        doubt = doubt != 0 || 2 * undisturbed <= voters.size() ? sim.world.random.nextLong() | 1 : 0;
    }

    void confirm(NodeProgram replica, Confirmation confirmation) {
        if (confirmation.getDoubt() == 0) {
            markHeardUnasked = confirmation.getMark();
        }
        if (!replica.equals(leader) || doubt == 0 || confirmation.getDoubt() != doubt) {
            return;
        }
        toldMarkFromDisk |= confirmation.getMarkFromDisk();
        if (!data.holds(confirmation.getMark())) {
            lacksHistory = true;
        } else if (confirmation.getLiveGroupsList().stream()
                .map(sim.store::group)
                .allMatch(this::reaches)) {
            doubt = 0;
        }
    }

    private void lead(NodeProgram own, long nanos) {
        long now = sim.world.now();
        ledAt = now;
        Cluster view = new Cluster(own.cache.view());
        List<NodeProgram> fed = fed(own);
        for (Node known : view.replicas(data.id)) {
            int id = known.getSeat().getReplica();
            missedAt.putIfAbsent(id, now);
            if (fed.stream().noneMatch(replica -> replica.replicaId() == id)) {
                missedAt.put(id, now);
            } else if (now - missedAt.getOrDefault(id, now) > SILENCE_NANOS + SECONDS) {
                steadyAt.put(id, now);
            }
        }
        for (NodeProgram replica : fed) {
            heardAt.put(replica.replicaId(), now);
            replica.restarted &= doubt != 0;
            replica.copiedNanos += lacksRoom(replica) ? 0 : nanos;
            if (replica.copiedNanos >= COPY_NANOS) {
                replica.machine.volume.replicas.add(replica.self.getId());
            }
        }
        data.index += serves() ? 1 : 0;
        view.group(data.id).ifPresent(group -> reconfigure(own, SeatPlacement.of(view, group), fed));
    }

    private List<NodeProgram> fed(NodeProgram own) {
        Cluster view = new Cluster(own.cache.view());
        return around(own).stream()
                .filter(replica -> view.node(replica.self.getId()).isPresent())
                .toList();
    }

    private void reconfigure(NodeProgram own, SeatPlacement placement, List<NodeProgram> fed) {
        List<Integer> wanted = placement.voters();
        IntPredicate fenced = id -> seated.stream().anyMatch(later -> placement.replaces(later, id));
        for (int voter : List.copyOf(voters)) {
            long heard = heardAt.computeIfAbsent(voter, _ -> sim.world.now());
            long silent = sim.world.now() - heard;
            if (voters.size() > 2 && (silent > VOTE_OUT_NANOS || placement.givesUpOn(voter, silent / World.MILLIS))) {
                voters.remove(voter);
            }
        }
        Optional<NodeProgram> entrant = fed.stream()
                .filter(replica -> replica.hasData() && replica.rejoined)
                .filter(replica -> wanted.contains(replica.replicaId()) && !voters.contains(replica.replicaId()))
                .filter(replica -> !fenced.test(replica.replicaId()))
                .findFirst();
        Optional<Integer> leaver = voters.stream()
                .filter(voter -> fenced.test(voter)
                        || (!wanted.contains(voter) && voters.stream().noneMatch(fenced::test)))
                .filter(voter -> voters.size() > wanted.size()
                        || (voters.size() > 2 && (fenced.test(voter) || own.declaredLost.contains(voter))))
                .findFirst();
        if (leaver.isPresent() || entrant.isPresent()) {
            leaver.ifPresentOrElse(voters::remove, () -> {
                voters.add(entrant.orElseThrow().replicaId());
                seated.add(entrant.orElseThrow().replicaId());
            });
        } else if (own.replicaId() != wanted.getFirst() && doubt == 0) {
            fed.stream()
                    .filter(replica -> replica.replicaId() == wanted.getFirst() && hasMajority(replica))
                    .findFirst()
                    .ifPresent(this::elect);
        }
    }

    private boolean lacksRoom(NodeProgram replica) {
        return replica.machine.volume.full || withoutRoom.contains(replica.self.getHost());
    }

    ReplicaReport report(NodeProgram replica) {
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setLacksHistory(lacksHistory || oldDisks.contains(replica.replicaId()))
                .setDiskFailing(lacksRoom(replica))
                .setBelowWatermark(belowWatermark.contains(replica.replicaId()));
        if (replica.hasData()) {
            int id = replica.replicaId();
            LogPosition end = belowWatermark.contains(id) || unaware.contains(id)
                    ? LogPosition.getDefaultInstance()
                    : data.position();
            report.addAllMembers(voters).addAllVoters(voters).setApplied(end);
            if (!ofEarlierRelease.contains(id)) {
                report.setLogEnd(end).setWatermark(unaware.contains(id) ? end : data.position());
            }
        }
        if (replica.equals(leader)) {
            report.setLeader(LeaderReport.newBuilder()
                    .setTerm(data.term)
                    .addAllAnswering(
                            fed(replica).stream().map(NodeProgram::replicaId).toList())
                    .addAllVoters(voters)
                    .setDoubt(doubt)
                    .setMark(data.position().toBuilder().setLastWrite(data.position()))
                    .setTokenFloor(data.tokenFloor)
                    .setFormat(data.format)
                    .setLastMove(data.lastMove)
                    .setMoving(!data.moving.isEmpty())
                    .addAllSlots(data.ranges())
                    .addAllClosed(data.closed));
            sim.store.addLoad(data, report.getLeaderBuilder());
        }
        return report.build();
    }
}
