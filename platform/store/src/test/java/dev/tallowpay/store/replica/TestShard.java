package dev.tallowpay.store.replica;

import static org.awaitility.Awaitility.await;

import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.rpc.Holder;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.core.ConditionFactory;

/** Three replicas in this process, holding one counter. */
final class TestShard implements AutoCloseable {
    static final Duration AMPLE = Duration.ofSeconds(60);

    private static final String OWNER = "shopper:ada";
    private static final Counter COUNTER = Counter.newBuilder().setTotal(0).build();
    static final StoreRequest READ = StoreRequest.newBuilder()
            .setQuery(Query.newBuilder()
                    .setOwner(OWNER)
                    .addReads(Read.newBuilder().setCounter(COUNTER)))
            .build();

    private final Path folder;
    private final Duration patience;
    private final List<Socket> reservations = new ArrayList<>();
    private final List<Holder> holders = new ArrayList<>();
    private final List<Peer> dead = new ArrayList<>();
    private final List<TestReplica> replicas = new CopyOnWriteArrayList<>();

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
        for (int node = 0; node < deadGroups * Roster.REPLICAS; node++) {
            dead.add(peerAt(Roster.REPLICAS + node));
        }
        for (int seat = 0; seat < Roster.REPLICAS; seat++) {
            holders.add(new Holder(peerAt(seat), 0));
        }
        holders.forEach(holder -> replicas.add(start(holder.peer())));
        eventually()
                .until(() -> replicas.stream()
                        .allMatch(replica -> !replica.status("applied").equals(0L)));
    }

    /** A socket that is bound but does not listen lets the replica listen there, and keeps the port from anybody else. */
    private Peer peerAt(int seat) throws IOException {
        var reservation = new Socket();
        reservations.add(reservation);
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return new Peer(Tier.STORE, seat, (InetSocketAddress) reservation.getLocalSocketAddress());
    }

    private TestReplica start(Peer peer) {
        return new TestReplica(peer, roster(), dataDir(peer), patience);
    }

    /** Of two holders of a seat, the earlier has it. */
    private Roster roster() {
        Map<Integer, Peer> seats = new HashMap<>();
        holders.forEach(holder -> seats.putIfAbsent(holder.peer().index(), holder.peer()));
        dead.forEach(peer -> seats.put(peer.index(), peer));
        List<Holder> later =
                holders.stream().filter(holder -> holder.generation() > 0).toList();
        return new Roster(List.copyOf(seats.values()), SlotTable.founding(seats.size() / Roster.REPLICAS), later);
    }

    /** Starts generation 1 of the seat, at another address and on an empty folder. */
    TestReplica addSuccessor(int seat) throws IOException {
        holders.add(new Holder(peerAt(seat), 1));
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

    private void publish() {
        replicas.stream().filter(TestReplica::running).forEach(replica -> replica.follow(roster()));
    }

    static ConditionFactory eventually() {
        return await().atMost(AMPLE).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(10));
    }

    /** Adds one to the counter, once for each key. */
    static StoreRequest increment(String key) {
        Mutation.Builder add = Mutation.newBuilder()
                .setAdd(Mutation.Add.newBuilder().setCounter(COUNTER).setDelta(1));
        return StoreRequest.newBuilder()
                .setTransaction(Transaction.newBuilder()
                        .setOwner(OWNER)
                        .setOnce(OnceKey.newBuilder().setKey(key))
                        .addBranches(Branch.newBuilder().addMutations(add)))
                .build();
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

    /** Taken while it serves. */
    Map<String, Object> statusOfLeader() {
        return eventually()
                .until(() -> leader().statusIfServing(), Optional::isPresent)
                .orElseThrow();
    }

    /** Repeats the request until a leader answers it. */
    StoreResponse ask(StoreRequest request) {
        Reply reply = eventually().until(() -> leader().call(request, AMPLE).join(), Reply.Answer.class::isInstance);
        return ((Reply.Answer) reply).as(StoreResponse.parser());
    }

    long count() {
        return ask(READ).getFindings().getFound(0).getNumber();
    }

    @Override
    public void close() throws IOException {
        replicas.forEach(TestReplica::stop);
        for (Socket reservation : reservations) {
            reservation.close();
        }
    }
}
