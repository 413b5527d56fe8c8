package dev.tallowpay.gateway.admission;

import com.google.protobuf.Empty;
import dev.tallowpay.domain.Request;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Cause;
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
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real edges in virtual time, in front of a pricing tier that refuses everything while it is down. */
final class EdgeBench implements Loop {
    static final long SECOND = 1_000_000_000L;

    private record Event(long at, Runnable action) {}

    /** Calls that reached the pricing tier while it was up, in each tenth of a second. */
    final int[] forwarded = new int[1200];

    boolean down;

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::at));
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private final Roster roster;
    private long now;

    EdgeBench(int count) {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        roster = new Roster(IntStream.range(0, count + Roster.REPLICAS)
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
        edges.get(gateway)
                .submit(
                        new Attempt(
                                Flow.PAYMENT,
                                0,
                                Empty.getDefaultInstance(),
                                Trace.NONE,
                                intention,
                                true,
                                intention,
                                intention,
                                1,
                                now,
                                new Deadline(now + 2 * SECOND),
                                number,
                                patienceNanos,
                                ticket),
                        done);
    }

    /** Sends an unmarked request that has no key. */
    void ask(Request request, long intention, Consumer<Verdict> done) {
        edges.getFirst()
                .submit(
                        new Attempt(
                                Flow.ACCOUNT,
                                0,
                                request,
                                Trace.NONE,
                                intention,
                                false,
                                intention,
                                intention,
                                1,
                                now,
                                new Deadline(now + 2 * SECOND),
                                0,
                                0,
                                null),
                        done);
    }

    /** Replaces a gateway that has had no traffic for a while by a new process, which finds what the old one saved. */
    void restart(int index) {
        Gateway old = gateways.get(index);
        var fresh = new Gateway(old.self);
        fresh.savedRate = old.savedRate;
        fresh.savedAt = old.savedAt;
        gateways.set(index, fresh);
        edges.set(index, fresh.start());
    }

    void runUntil(long nanos) {
        for (Event next = events.peek(); next != null && next.at <= nanos; next = events.peek()) {
            events.remove();
            now = next.at;
            next.action.run();
        }
        now = nanos;
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void after(Duration delay, Runnable task) {
        events.add(new Event(now + delay.toNanos(), task));
    }

    @Override
    public void execute(Runnable task) {
        after(Duration.ZERO, task);
    }

    @Override
    public void atEndOfTurn(Runnable action) {
        execute(action);
    }

    @Override
    public long previousPoll() {
        return now;
    }

    @Override
    public void every(Duration period, Runnable task) {
        after(period, () -> {
            task.run();
            every(period, task);
        });
    }

    @Override
    public EventLoop netty() {
        throw new UnsupportedOperationException();
    }

    private final class Gateway implements Node, Messenger, RateMemory {
        private double savedRate;
        private long savedAt;
        private final Peer self;
        private final PrometheusRegistry metrics = new PrometheusRegistry();
        private BiConsumer<Peer, byte[]> receiver = (from, message) -> {};

        Gateway(Peer self) {
            this.self = self;
        }

        Edge start() {
            return new CoordinatedEdge(this, RetryBudget.MAX_SHARE, this);
        }

        @Override
        public void recall(BiConsumer<Double, Duration> found) {
            if (savedRate > 0) {
                found.accept(savedRate, Duration.ofNanos(now - savedAt));
            }
        }

        @Override
        public void save(double perSecond) {
            savedRate = perSecond;
            savedAt = now;
        }

        @Override
        public Service dependency(Tier tier) {
            return (call, done) -> {
                forwarded[(int) (now * 10 / SECOND)] += down ? 0 : 1;
                done.accept(down ? new Reply.Refused(Cause.STALLED) : new Reply.Answer(new byte[0]));
            };
        }

        @Override
        public boolean send(Peer to, byte[] message) {
            after(Duration.ofMillis(1), () -> gateways.get(to.index()).receiver.accept(self, message));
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
            return EdgeBench.this;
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
