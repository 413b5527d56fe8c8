package dev.tallowpay.store.replica;

import static org.awaitility.Awaitility.await;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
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
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    private final Roster roster;
    private final List<TestReplica> replicas = new ArrayList<>();

    TestShard(Path folder) throws IOException {
        this.folder = folder;
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket a = new ServerSocket(0, 1, loopback);
                ServerSocket b = new ServerSocket(0, 1, loopback);
                ServerSocket c = new ServerSocket(0, 1, loopback)) {
            List<Peer> peers = new ArrayList<>();
            for (ServerSocket socket : List.of(a, b, c)) {
                peers.add(new Peer(Tier.STORE, peers.size(), new InetSocketAddress(loopback, socket.getLocalPort())));
            }
            roster = new Roster(peers);
        }
        roster.replicas(0).forEach(peer -> replicas.add(new TestReplica(peer, roster, dataDir(peer))));
        eventually()
                .until(() -> replicas.stream()
                        .allMatch(replica -> !replica.status("applied").equals(0L)));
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
        return folder.resolve(peer.name());
    }

    List<TestReplica> replicas() {
        return replicas;
    }

    List<TestReplica> others(TestReplica replica) {
        return replicas.stream().filter(other -> !other.equals(replica)).toList();
    }

    TestReplica restart(TestReplica replica) {
        replica.stop();
        TestReplica fresh = new TestReplica(replica.self(), roster, dataDir(replica.self()));
        replicas.set(replica.self().index(), fresh);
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

    /** Repeats the request until a leader answers it. */
    StoreResponse ask(StoreRequest request) {
        Reply reply = eventually().until(() -> leader().call(request, AMPLE).join(), Reply.Answer.class::isInstance);
        return ((Reply.Answer) reply).as(StoreResponse.parser());
    }

    long count() {
        return ask(READ).getFindings().getFound(0).getNumber();
    }

    @Override
    public void close() {
        replicas.forEach(TestReplica::stop);
    }
}
