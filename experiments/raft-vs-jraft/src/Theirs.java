import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** SOFAJRaft with its own log and transport, made durable, and given our timeouts. */
final class Theirs implements Load.Engine {
    private static final long SPACING_NANOS = 5_000_000;
    private static final int MAX_BATCH = 2_048;

    private final Load load;
    private final Node node;
    private final boolean batched;
    private final List<Long> waiting = new ArrayList<>();
    private long nextEntryAt = System.nanoTime();

    private Theirs(Load load, Node node, boolean batched) {
        this.load = load;
        this.node = node;
        this.batched = batched;
    }

    /** Arguments: replica, folder, commands a second, "batched" or "single", three ports. */
    public static void main(String[] args) throws Exception {
        List<PeerId> peers = IntStream.range(0, 3)
                .mapToObj(i -> new PeerId("127.0.0.1", Integer.parseInt(args[4 + i])))
                .toList();
        Load load = new Load();
        NodeOptions options = new NodeOptions();
        options.setInitialConf(new Configuration(peers));
        options.setLogUri(args[1] + "/log");
        options.setRaftMetaUri(args[1] + "/meta");
        options.setDisableCli(true);
        options.setElectionTimeoutMs(400);
        options.setRpcConnectTimeoutMs(100);
        options.setSharedTimerPool(true);
        options.getRaftOptions().setMaxElectionDelayMs(100);
        options.getRaftOptions().setElectionHeartbeatFactor(8);
        options.getRaftOptions().setSync(true);
        options.getRaftOptions().setSyncMeta(true);
        options.getRaftOptions().setEnableLogEntryChecksum(true);
        options.setFsm(new StateMachineAdapter() {
            @Override
            public void onApply(Iterator entries) {
                for (; entries.hasNext(); entries.next()) {
                    if (entries.done() != null) {
                        entries.done().run(Status.OK());
                    }
                }
            }

            @Override
            public void onLeaderStart(long term) {
                load.setLeading(true);
            }

            @Override
            public void onLeaderStop(Status status) {
                load.setLeading(false);
            }
        });
        Node node = new RaftGroupService("bench", peers.get(Integer.parseInt(args[0])), options).start();
        load.run(new Theirs(load, node, args[3].equals("batched")), Integer.parseInt(args[2]));
    }

    /** Batched, it packs entries by the same rule as the store: a round every 5 ms, or when 256 KiB wait. */
    @Override
    public void offer(List<Long> plannedNanos) {
        waiting.addAll(plannedNanos);
        if (batched && waiting.size() < MAX_BATCH && System.nanoTime() - nextEntryAt < 0) {
            return;
        }
        nextEntryAt = System.nanoTime() + SPACING_NANOS;
        int size = batched ? MAX_BATCH : 1;
        for (int from = 0; from < waiting.size(); from += size) {
            List<Long> entry = List.copyOf(waiting.subList(from, Math.min(waiting.size(), from + size)));
            node.apply(new Task(
                    ByteBuffer.allocate(entry.size() * Load.COMMAND_BYTES),
                    status -> entry.forEach(planned -> load.finished(planned, status.isOk()))));
        }
        waiting.clear();
    }
}
