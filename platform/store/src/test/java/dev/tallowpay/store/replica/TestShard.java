package dev.tallowpay.store.replica;

import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.gainOf;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Seat;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.rpc.Holder;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.ReservedPorts;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** Three replicas in this process, holding one counter. */
final class TestShard implements AutoCloseable {
    static final Duration AMPLE = Duration.ofSeconds(60);

    private static final String OWNER = "shopper:ada";
    static final Request READ = account(OWNER);

    private static final int REPLICAS = 3;

    private static final Set<TestShard> OPEN = ConcurrentHashMap.newKeySet();

    final TestControl control = new TestControl();

    private final Spec.Builder spec = Spec.newBuilder().setRepairAfterMillis(3_000);
    private final Thread test = Thread.currentThread();
    private final StoppableClock electionClock = new StoppableClock();
    private final Path folder;
    private final Duration patience;
    private final List<Holder> holders = new ArrayList<>();
    private final List<Holder> dead = new ArrayList<>();
    private final List<TestReplica> replicas = new CopyOnWriteArrayList<>();
    private int peersMade;

    TestShard(Path folder) throws IOException {
        this(folder, RaftConfig.PATIENCE);
    }

    TestShard(Path folder, Duration patience) throws IOException {
        this(folder, patience, 0);
    }

    /** The roster also lists so many groups that never answer. */
    TestShard(Path folder, Duration patience, int deadGroups) throws IOException {
        this.folder = folder;
        this.patience = patience;
        OPEN.add(this);
        for (int node = 0; node < deadGroups * REPLICAS; node++) {
            dead.add(new Holder(peerAt(REPLICAS + node), 1 + node / REPLICAS, node % REPLICAS, node % REPLICAS));
        }
        for (int seat = 0; seat < REPLICAS; seat++) {
            holders.add(new Holder(peerAt(seat), 0, seat, seat));
        }
        holders.forEach(holder -> replicas.add(start(holder.peer())));
        eventually()
                .until(() -> replicas.stream()
                        .allMatch(replica -> !replica.status("applied").equals(0L)));
    }

    private Peer peerAt(int seat) {
        return new Peer(Tier.STORE, seat, ReservedPorts.onLoopback(), ++peersMade);
    }

    private TestReplica start(Peer peer) {
        Node self = node(roster().holder(peer).orElseThrow());
        return new TestReplica(
                peer, roster(), new GroupView(view(), self), control, dataDir(peer), patience, electionClock);
    }

    private Roster roster() {
        return new Roster(
                List.of(),
                Stream.concat(holders.stream(), dead.stream()).toList(),
                SlotTable.founding(1 + dead.size() / REPLICAS));
    }

    /** Only these get the view that says so. */
    void removeAnIssuer(List<TestReplica> told) {
        ClusterState.Builder view = view().toBuilder();
        view.getSpecBuilder().setIssuerRemovals(1);
        told.forEach(replica -> replica.follow(roster(), view.build()));
    }

    /** The group may always begin on empty disks. */
    private ClusterState view() {
        ClusterState.Builder view = ClusterState.newBuilder()
                .setSpec(spec)
                .addGroups(Group.newBuilder().setFounders(REPLICAS).setSeats(REPLICAS));
        view.getIdentityBuilder().setCluster(1);
        holders.forEach(holder -> view.addNodes(node(holder)));
        return view.build();
    }

    private Node node(Holder holder) {
        boolean leaving = holders.stream().anyMatch(other -> other.seat() == holder.seat() && other.id() > holder.id());
        return Node.newBuilder()
                .setTier(dev.tallowpay.control.wire.Tier.STORE)
                .setIndex(holder.peer().index())
                .setStage(leaving ? Node.Stage.LEAVING : Node.Stage.SERVING)
                .setSeat(Seat.newBuilder().setNumber(holder.seat()).setReplica(holder.id()))
                .build();
    }

    /** Starts generation 1 of the seat, at another address and on an empty folder. */
    TestReplica addSuccessor(int seat) throws IOException {
        holders.add(new Holder(peerAt(seat), 0, seat, SeatPlacement.id(seat, 1)));
        replicas.add(start(holders.getLast().peer()));
        publish();
        return replicas.getLast();
    }

    void drop(TestReplica replica) {
        replica.stop();
        replicas.remove(replica);
        holders.removeIf(holder -> holder.peer().equals(replica.self()));
        publish();
    }

    void archiveIn(Path archive) {
        archiveAt(archive).addTo(spec);
        publish();
    }

    /** Only this replica finds the archive there. */
    void archiveIn(Path archive, TestReplica replica) {
        ClusterState.Builder view = view().toBuilder();
        archiveAt(archive).addTo(view.getSpecBuilder());
        replica.follow(roster(), view.build());
    }

    private static ArchiveSettings archiveAt(Path archive) {
        return new ArchiveSettings(new ArchiveLocation(archive.toString(), null, null, null), 0);
    }

    private void publish() {
        replicas.stream().filter(TestReplica::running).forEach(replica -> replica.follow(roster(), view()));
    }

    static ConditionFactory eventually() {
        return await().atMost(AMPLE)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .conditionEvaluationListener(new TimeoutReport(TestShard::states));
    }

    /** Of the shards that this thread has started, or else of all. */
    private static String states() {
        List<TestShard> own = OPEN.stream()
                .filter(shard -> shard.test.equals(Thread.currentThread()))
                .toList();
        return (own.isEmpty() ? OPEN.stream() : own.stream())
                .flatMap(shard -> shard.replicas.stream())
                .map(replica -> "\n" + replica.describe())
                .collect(Collectors.joining());
    }

    /** Adds one to the counter, once for each key. */
    static Request increment(String key) {
        return transfer(OWNER, key, "merchant:counter", 1);
    }

    Path dataDir(Peer peer) {
        return folder.resolve(peer.name() + "-" + peer.address().getPort());
    }

    List<TestReplica> replicas() {
        return replicas;
    }

    List<TestReplica> others(TestReplica replica) {
        return replicas.stream().filter(other -> !other.equals(replica)).toList();
    }

    TestReplica restart(TestReplica replica) {
        replica.stop();
        TestReplica fresh = start(replica.self());
        replicas.set(replicas.indexOf(replica), fresh);
        return fresh;
    }

    TestReplica leader() {
        return eventually()
                .until(
                        () -> replicas.stream()
                                .filter(replica -> replica.serving() && !replica.isolated)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** It leads until {@link #allowElections}, however slow the machine is. All replicas must be up and in touch. */
    TestReplica steadyLeader() {
        return eventually().until(this::stopElections, Optional::isPresent).orElseThrow();
    }

    /** A timeout that ran out just before the clock stopped takes effect at the next tick. */
    private Optional<TestReplica> stopElections() {
        allowElections();
        TestReplica leader = leader();
        electionClock.setStopped(true);
        replicas.forEach(TestReplica::awaitTick);
        awaitHeartbeats(leader);
        boolean oneTerm = replicas.stream()
                        .map(replica -> replica.status("term"))
                        .distinct()
                        .count()
                == 1;
        return Optional.of(leader).filter(_ -> oneTerm && leader.serving());
    }

    private void awaitHeartbeats(TestReplica leader) {
        replicas.forEach(replica -> replica.appendsHeard.set(0));
        eventually()
                .until(() ->
                        !leader.serving() || others(leader).stream().allMatch(other -> other.appendsHeard.get() > 0));
    }

    /** Runs a steady leader's timers, and its followers', a tick at a time. All hear each other between the ticks. */
    void assertLeadsFor(TestReplica leader, Duration time) {
        Object term = leader.status("term");
        for (long tick = 0; tick < time.dividedBy(Raft.TICK); tick++) {
            skip(Raft.TICK);
            awaitHeartbeats(leader);
            assertThat(leader.call(READ, AMPLE).join()).isInstanceOf(Reply.Answer.class);
        }
        assertThat(replicas).extracting(replica -> replica.status("term")).containsOnly(term);
    }

    /** Moves the clock that {@link #steadyLeader} stopped. The Raft core takes more than two ticks for a pause. */
    void skip(Duration time) {
        electionClock.skip(time);
    }

    void allowElections() {
        electionClock.setStopped(false);
    }

    /** Taken while it serves. */
    Map<String, Object> statusOfLeader() {
        return eventually()
                .until(() -> leader().statusIfServing(), Optional::isPresent)
                .orElseThrow();
    }

    /** Repeats the request until a leader answers it. */
    Answer ask(Request request) {
        Reply reply = eventually().until(() -> leader().call(request, AMPLE).join(), Reply.Answer.class::isInstance);
        return ((Reply.Answer) reply).as(Answer.parser());
    }

    long count() {
        return -gainOf(OWNER, ask(READ).getFindings().getAccount());
    }

    @Override
    public void close() throws IOException {
        OPEN.remove(this);
        allowElections();
        replicas.forEach(TestReplica::stop);
    }
}
