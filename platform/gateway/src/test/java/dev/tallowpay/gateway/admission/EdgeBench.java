package dev.tallowpay.gateway.admission;

import com.google.protobuf.Empty;
import dev.tallowpay.domain.Request;
import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real edges in virtual time. Unless it is replaced, their pricing tier refuses everything while it is down. */
final class EdgeBench {
    static final long SECOND = 1_000_000_000L;

    /** Calls that reached the pricing tier while it was up, in each tenth of a second. */
    final int[] forwarded = new int[1800];

    boolean down;

    /** Of all messages between gateways. */
    long newsBytes;

    long messages;
    long saves;

    Consumer<byte[]> wiretap = _ -> {};

    Service pricing = (call, done) -> {
        forwarded[(int) (nanos() * 10 / SECOND)] += down ? 0 : 1;
        done.accept(down ? new Reply.Refused(Cause.STALLED) : new Reply.Answer(new byte[0]));
    };

    private final VirtualTime time = new VirtualTime();
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private final Roster roster;
    private final CatchUp catchUp;
    private boolean guarded;

    EdgeBench(int count) {
        this(count, 1);
    }

    EdgeBench(int count, int shards) {
        this(count, shards, CatchUp.PACED);
    }

    EdgeBench(int count, int shards, CatchUp catchUp) {
        this.catchUp = catchUp;
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        roster = new Roster(IntStream.range(0, count + shards * 3)
                .mapToObj(
                        i -> i < count ? new Peer(Tier.GATEWAY, i, address) : new Peer(Tier.STORE, i - count, address))
                .toList());
        roster.tier(Tier.GATEWAY).forEach(peer -> gateways.add(new Gateway(peer)));
        gateways.forEach(gateway -> edges.add(gateway.start()));
    }

    void checkOut(
            int gateway,
            long intention,
            int number,
            long patienceNanos,
            @Nullable String ticket,
            Consumer<Verdict> done) {
        checkOut(gateway, intention, intention, number, patienceNanos, ticket, done);
    }

    void checkOut(
            int gateway,
            long caller,
            long intention,
            int number,
            long patienceNanos,
            @Nullable String ticket,
            Consumer<Verdict> done) {
        edges.get(gateway)
                .submit(
                        new Attempt(
                                new Head(
                                        Flow.PAYMENT,
                                        0,
                                        intention,
                                        true,
                                        false,
                                        caller,
                                        nanos(),
                                        new Deadline(nanos() + 2 * SECOND),
                                        number,
                                        patienceNanos,
                                        ticket),
                                Empty.getDefaultInstance(),
                                Trace.NONE,
                                intention,
                                1),
                        done);
    }

    /** Hands an attempt to a gateway, which reads it as soon as it runs. */
    void submit(int gateway, Attempt attempt, Consumer<Verdict> done) {
        gateways.get(gateway).run(() -> edges.get(gateway).submit(attempt, done));
    }

    boolean promiseRoom(int gateway, long source) {
        return edges.get(gateway).promiseRoom(source);
    }

    /** Sends an unmarked request that has no key. */
    void ask(Request request, long intention, Consumer<Verdict> done) {
        edges.getFirst()
                .submit(
                        new Attempt(
                                new Head(
                                        Flow.ACCOUNT,
                                        0,
                                        intention,
                                        false,
                                        true,
                                        intention,
                                        nanos(),
                                        new Deadline(nanos() + 2 * SECOND),
                                        0,
                                        0,
                                        null),
                                request,
                                Trace.NONE,
                                intention,
                                1),
                        done);
    }

    Edge edge(int gateway) {
        return edges.get(gateway);
    }

    /** Puts the product's concurrency limit and stall detector in front of {@link #pricing}, on every route. */
    void guardRoutes() {
        guarded = true;
    }

    /** Has the present processes judge each other. */
    List<Health> judgeGateways() {
        List<Health> all = gateways.stream().map(Health::new).toList();
        IntStream.range(0, all.size()).forEach(index -> edges.get(index).reportTo(all.get(index)));
        return all;
    }

    void pause(int index) {
        gateways.get(index).freeze();
    }

    void resume(int index) {
        gateways.get(index).thaw();
    }

    void stop(int index) {
        edges.get(index).leaving();
        pause(index);
    }

    /** Replaces a gateway by a new process, which finds what the old one saved. */
    void restart(int index) {
        pause(index);
        Gateway old = gateways.get(index);
        var fresh = new Gateway(old.self);
        fresh.savedReport = old.savedReport;
        fresh.savedAt = old.savedAt;
        gateways.set(index, fresh);
        edges.set(index, fresh.start());
    }

    /** The same, and it prepares as it does before it opens its port. That takes up to half a second. */
    void start(int index) {
        restart(index);
        edges.get(index).whenReady(() -> {});
    }

    void runUntil(long nanos) {
        time.runUntil(nanos);
    }

    long nanos() {
        return time.nanos();
    }

    void after(Duration delay, Runnable task) {
        time.after(delay, task);
    }

    void at(long nanos, Runnable task) {
        time.at(nanos, task);
    }

    private final class Gateway extends VirtualLoop implements Node, Messenger, ReportStore {
        private byte @Nullable [] savedReport;
        private long savedAt;
        private final Peer self;
        private final CoordinatedPolicy policy = new CoordinatedPolicy();
        private final PrometheusRegistry metrics = new PrometheusRegistry();
        private BiConsumer<Peer, byte[]> receiver = (from, message) -> {};

        Gateway(Peer self) {
            super(time);
            this.self = self;
        }

        Edge start() {
            var settings = new EdgeSettings(RetryBudget.MAX_SHARE, this, new byte[32], 0, 1L << 30, catchUp);
            return new CoordinatedEdge(this, settings, new SplittableRandom(nanos() + self.index()));
        }

        @Override
        public void recall(BiConsumer<byte[], Duration> found) {
            if (savedReport != null) {
                found.accept(savedReport, Duration.ofNanos(nanos() - savedAt));
            }
        }

        @Override
        public void save(byte[] report) {
            saves++;
            savedReport = report;
            savedAt = nanos();
        }

        @Override
        public Service dependency(Tier tier) {
            Service wire = (call, done) -> pricing.call(call, reply -> run(() -> done.accept(reply)));
            Map<Integer, Service> routes = new HashMap<>();
            return new Service() {
                @Override
                public void call(Call call, Consumer<Reply> done) {
                    (guarded ? route(call.context().flow(), call.shard()) : wire).call(call, done);
                }

                @Override
                public @Nullable Reply turnAway(Flow flow, int shard) {
                    return (guarded ? route(flow, shard) : pricing).turnAway(flow, shard);
                }

                private Service route(Flow flow, int shard) {
                    return routes.computeIfAbsent(
                            flow.ordinal() * roster.shards() + shard,
                            _ -> policy.outbound(Gateway.this, tier, flow, shard, wire));
                }
            };
        }

        @Override
        public boolean send(Peer to, byte[] message) {
            newsBytes += message.length;
            messages++;
            wiretap.accept(message);
            Gateway reader = gateways.get(to.index());
            reader.after(Duration.ofMillis(1), () -> reader.receiver.accept(self, message));
            return true;
        }

        @Override
        public void onMessage(BiConsumer<Peer, byte[]> next) {
            receiver = next;
        }

        @Override
        public Peer self() {
            return self;
        }

        @Override
        public Roster roster() {
            return roster;
        }

        @Override
        public Loop loop() {
            return this;
        }

        @Override
        public Messenger messenger() {
            return this;
        }

        @Override
        public WorkObserver observer() {
            return WorkObserver.NONE;
        }

        @Override
        public PrometheusRegistry metrics() {
            return metrics;
        }

        @Override
        public void serve(Service handler) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void advertise(Standing standing) {
            throw new UnsupportedOperationException();
        }
    }
}
