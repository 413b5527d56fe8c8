import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.StoreSettings;
import dev.tallowpay.store.replica.Replica;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The store's own replica, on its own links, with a state machine that does nothing. */
final class Ours {
    /** Arguments: replica, folder, commands a second, mode (unused), three ports. */
    public static void main(String[] args) throws Exception {
        List<Peer> peers = IntStream.range(0, 3)
                .mapToObj(i -> new Peer(Tier.STORE, i, new InetSocketAddress("127.0.0.1", Integer.parseInt(args[4 + i]))))
                .toList();
        RpcNode rpc = RpcNode.start(
                new RpcSettings(
                        peers.get(Integer.parseInt(args[0])), new Roster(peers), new byte[32], null, 0.15, Duration.ofNanos(500_000)),
                new CoordinatedPolicy(),
                WorkObserver.NONE);
        Load load = new Load();
        CompletableFuture<Service> handler = new CompletableFuture<>();
        Node node = (Node) Proxy.newProxyInstance(Node.class.getClassLoader(), new Class<?>[] {Node.class}, (_, method, values) -> {
            switch (method.getName()) {
                case "serve" -> handler.complete((Service) values[0]);
                case "advertise" -> load.setLeading(values[0] == Standing.SERVING);
                default -> {
                    return method.invoke(rpc, values);
                }
            }
            return null;
        });
        rpc.loop()
                .netty()
                .submit(() -> Replica.start(node, StoreSettings.in(Path.of(args[1])), new Idle(), FileLog.SEGMENT_BYTES))
                .get();
        Service store = handler.join();
        load.run(due -> rpc.loop().execute(() -> due.forEach(planned -> {
            byte[] command = new byte[Load.COMMAND_BYTES];
            command[0] = 1 << 3 | 2; // marks a write
            CallContext context = CallContext.of(Flow.PAYMENT, Deadline.after(Duration.ofSeconds(9), Clock.SYSTEM), Trace.NONE);
            store.call(new Call(context, 0, command), reply -> load.finished(planned, reply instanceof Reply.Answer));
        })), Integer.parseInt(args[2]));
    }

    private static final class Idle implements StateMachine {
        @Override
        public Map<String, Object> status() {
            return Map.of();
        }

        private long index;
        private long term;
        private long time;

        @Override
        public List<byte[]> apply(long index, long term, long time, List<byte[]> commands, boolean answer) {
            this.index = index;
            this.term = term;
            this.time = time;
            return Collections.nCopies(answer ? commands.size() : 0, new byte[0]);
        }

        @Override
        public byte[] read(byte[] query, long logTimeMillis) {
            return query;
        }

        @Override
        public boolean maintain() {
            return true;
        }

        @Override
        public long appliedIndex() {
            return index;
        }

        @Override
        public long appliedTerm() {
            return term;
        }

        @Override
        public long appliedTimeMillis() {
            return time;
        }

        @Override
        public long durableIndex() {
            return index;
        }

        @Override
        public long checkpoint(Path folder) throws IOException {
            throw new IOException("the benchmark takes no snapshots");
        }

        @Override
        public void restore(Path folder) throws IOException {
            throw new IOException("the benchmark takes no snapshots");
        }

        @Override
        public void close() {}
    }
}
