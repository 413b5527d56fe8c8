package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.ForwardingNode;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A real replica on real sockets and files. Tests call its handler directly, leader or not, and can cut it off. */
final class TestReplica extends ForwardingNode {
    /** So small that a few writes outgrow the log that is kept. */
    private static final int SEGMENT_BYTES = 1 << 10;

    final Set<Path> synced = ConcurrentHashMap.newKeySet();
    final AtomicInteger appendsHeard = new AtomicInteger();
    volatile boolean toldToRest;
    volatile boolean isolated;
    volatile boolean diskFull;

    /** Makes each snapshot seem to stand so many entries before the one that it does. */
    volatile long snapshotsFallShortBy;

    volatile Callers callers = Callers.NONE;
    volatile WorkObserver observer = WorkObserver.NONE;

    /** Runs on the apply thread before each call of the state machine, and may hold it up or fail it. */
    volatile StateHook beforeState = _ -> {};

    /** Makes each call of the state machine, and may change its result. */
    volatile StateWrapper aroundState = (_, _, call) -> call.call();

    interface StateWrapper {
        Object around(StateMachine state, String method, Callable<Object> call) throws Exception;
    }

    interface StateHook {
        void before(String method) throws IOException;
    }

    private final RpcNode node;
    private final CompletableFuture<Service> handler = new CompletableFuture<>();
    private final GroupView group;
    private final Replica role;
    private volatile Standing standing = Standing.STANDBY;
    private volatile boolean stopped;

    TestReplica(
            Peer self,
            Roster roster,
            GroupView group,
            TestControl control,
            Path dataDir,
            Duration patience,
            Clock electionClock) {
        this(
                RpcNode.start(
                        new RpcSettings(self, roster, new byte[32], null, 0.15, Duration.ZERO),
                        new CoordinatedPolicy(),
                        WorkObserver.NONE),
                group,
                control,
                dataDir,
                patience,
                electionClock);
    }

    private TestReplica(
            RpcNode node, GroupView group, TestControl control, Path dataDir, Duration patience, Clock electionClock) {
        super(node);
        this.node = node;
        this.group = group;
        role = onLoop(() -> start(dataDir, patience, electionClock));
        instruct(replica -> loop().every(Duration.ofMillis(10), () -> control.hear(replica)));
    }

    private Replica start(Path dataDir, Duration patience, Clock electionClock) {
        Disk disk = new Disk() {
            @Override
            public void sync(Path file, FileChannel channel, long length) throws IOException {
                if (diskFull) {
                    throw new IOException("No space left on device");
                }
                Disk.super.sync(file, channel, length);
                synced.add(file);
            }
        };
        try {
            DataFolder folder = new DataFolder(dataDir, group.seat());
            return Replica.start(
                    this,
                    group,
                    folder,
                    new StoreSettings(
                            dataDir,
                            StoreSettings.in(dataDir).watermark(),
                            disk,
                            ApplyPriority.FIXED,
                            patience,
                            Converter.NONE,
                            Backlog.SMALL_HEAP_BYTES),
                    hooked(RocksStateMachine.open(dataDir.resolve("state"), 0, 1, metrics())),
                    new SegmentArchive(folder, group::archive, group::viewpoint, metrics()),
                    SEGMENT_BYTES,
                    electionClock);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private StateMachine hooked(StateMachine state) {
        InvocationHandler calls = (_, method, arguments) -> {
            beforeState.before(method.getName());
            return aroundState.around(state, method.getName(), () -> {
                try {
                    Object result = method.invoke(state, arguments);
                    return method.getName().equals("indexOf")
                            ? (Object) ((long) result - snapshotsFallShortBy)
                            : result;
                } catch (InvocationTargetException e) {
                    throw e.getCause() instanceof Exception cause ? cause : e;
                }
            });
        };
        return (StateMachine)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {StateMachine.class}, calls);
    }

    boolean serving() {
        return standing == Standing.SERVING;
    }

    Object status(String fact) {
        return Objects.requireNonNull(status().get(fact));
    }

    Map<String, Object> status() {
        return onLoop(role::status);
    }

    /** Also if its loop is stuck. */
    String describe() {
        String state = stopped
                ? "stopped"
                : CompletableFuture.supplyAsync(() -> standing + " " + role.status(), loop())
                        .completeOnTimeout("its loop does not answer", 5, TimeUnit.SECONDS)
                        .join();
        return self().name() + (isolated ? ", cut off: " : ": ") + state;
    }

    void awaitTick() {
        CompletableFuture<Boolean> ticked = new CompletableFuture<>();
        loop().execute(() ->
                loop().after(Raft.TICK.multipliedBy(2), () -> loop().atEndOfTurn(() -> ticked.complete(true))));
        ticked.join();
    }

    boolean ready() {
        return onLoop(role::ready);
    }

    Optional<Map<String, Object>> statusIfServing() {
        return onLoop(() -> Optional.of(role.status()).filter(_ -> serving()));
    }

    double gauge(String name) {
        return ((GaugeSnapshot) metrics().scrape(name::equals).get(0))
                .getDataPoints()
                .getFirst()
                .getValue();
    }

    byte[] command(String words) {
        return onLoop(() -> role.console().answer(List.of(words.split(" ", -1))))
                .join();
    }

    boolean running() {
        return !stopped;
    }

    ReplicaReport report() {
        return onLoop(() -> role.controlled().report());
    }

    void instruct(Consumer<StoreReplica> instruction) {
        CompletableFuture.runAsync(() -> instruction.accept(role.controlled()), loop())
                .join();
    }

    void follow(Roster roster, ClusterState view) {
        node.follow(roster);
        CompletableFuture.runAsync(() -> group.follow(view), loop()).join();
    }

    CompletableFuture<Reply> call(Request request, Duration budget) {
        return call(request, payment(budget));
    }

    /** So many copies reach the replica in one turn of its loop. */
    List<CompletableFuture<Reply>> callAtOnce(int copies, Request request, Flow flow) {
        List<CompletableFuture<Reply>> replies =
                Stream.generate(CompletableFuture<Reply>::new).limit(copies).toList();
        loop().execute(() -> replies.forEach(reply -> {
            var context = CallContext.of(flow, Deadline.after(TestShard.AMPLE, Clock.SYSTEM), Trace.NONE);
            handler.join().call(new Call(context, 0, request.toByteArray()), reply::complete);
        }));
        return replies;
    }

    /** On the loop: the replica has the call before this returns. */
    CompletableFuture<Reply> callNow(Request request, Duration budget) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        handler.join().call(new Call(payment(budget), 0, request.toByteArray()), reply::complete);
        return reply;
    }

    CompletableFuture<Reply> callWithKey(Request request, int tokenKey) {
        CallContext plain = payment(TestShard.AMPLE);
        return call(
                request,
                new CallContext(
                        plain.flow(),
                        plain.deadline(),
                        plain.refuseBy(),
                        plain.trace(),
                        false,
                        false,
                        plain.feedback(),
                        plain.claim(),
                        tokenKey));
    }

    private static CallContext payment(Duration budget) {
        return CallContext.of(Flow.PAYMENT, Deadline.after(budget, Clock.SYSTEM), Trace.NONE);
    }

    private CompletableFuture<Reply> call(Request request, CallContext context) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop().execute(() -> handler.join().call(new Call(context, 0, request.toByteArray()), reply::complete));
        return reply;
    }

    <T> T onLoop(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, loop()).join();
    }

    void stop() {
        if (!stopped) {
            stopped = true;
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            loop().execute(() -> role.stop(() -> done.complete(true)));
            done.join();
            node.close();
        }
    }

    @Override
    public Messenger messenger() {
        return new Messenger() {
            @Override
            public boolean send(Peer to, byte[] message) {
                return isolated || node.messenger().send(to, message);
            }

            @Override
            public void onMessage(BiConsumer<Peer, byte[]> receiver) {
                node.messenger().onMessage((from, message) -> {
                    if (!isolated) {
                        receiver.accept(from, message);
                        Message heard = InPlace.parse(Message.parser(), ByteString.copyFrom(message));
                        if (heard.hasAppend()) {
                            toldToRest = heard.getAppend().getRests();
                            appendsHeard.incrementAndGet();
                        }
                    }
                });
            }
        };
    }

    @Override
    public Recollections recollections() {
        return node.recollections();
    }

    @Override
    public Callers callers() {
        return callers;
    }

    @Override
    public void serve(Service service) {
        handler.complete(service);
    }

    @Override
    public void advertise(Standing advertised) {
        standing = advertised;
    }

    @Override
    public WorkObserver observer() {
        return observer;
    }
}
