package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Broadcast.Topic;
import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.InputQueue;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.overload.admission.AdmissionSettings;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tallowpay's edge. It runs the library's {@link AdmissionController} on a gateway's loop, with a class of traffic for each flow. */
public final class CoordinatedEdge implements Edge {
    /** They take up to a tenth of the heap. */
    static final int REFUSALS_REMEMBERED =
            (int) Long.highestOneBit(Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 80));

    private static final int MOST_NEWS_BYTES = 1 << 16;
    private static final int TICKS_PER_SAVE = 10;
    private static final Duration PUMP_PERIOD = Duration.ofMillis(2);

    /** Older requests are left from a pause or a cut, and say nothing of the demand now. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();

    private final Loop loop;
    private final StillClock clock;
    private final Forwarding.Way way;
    private final ReportStore store;
    private final Broadcast broadcast;
    private final RefusalCopy copy;
    private final StaleWorkFilter staleWork;
    private final AdmissionController controller;
    private final BooleanSupplier skipsAdmission;
    private final ByteBuffer news = ByteBuffer.allocate(MOST_NEWS_BYTES);
    private final InputQueue input = new InputQueue();
    private final EdgeSettings settings;
    private final long epochNanos;
    private @Nullable Health health;
    private Quotas quotas = new Quotas();
    private @Nullable IntSupplier connections;
    private long reportedIn;
    private boolean pumpDue;
    private long ticks;

    public CoordinatedEdge(Node node, EdgeSettings settings) {
        this(node, settings, new SplittableRandom());
    }

    CoordinatedEdge(Node node, EdgeSettings settings, RandomGenerator random) {
        this.loop = node.loop();
        this.clock = new StillClock(loop);
        this.staleWork = new StaleWorkFilter(clock);
        this.settings = settings;
        this.store = settings.memory();
        this.epochNanos = settings.epochNanos();
        this.way = new Forwarding.Way(node, clock, new EdgeMetrics(node.metrics()), this::pumpSoon);
        this.broadcast = new Broadcast(node, random.nextInt(), epochNanos);
        var refused = new RefusedKeys(REFUSALS_REMEMBERED, clock, this::tell);
        this.copy = new RefusalCopy(loop, broadcast, refused);
        int self = node.self().index();
        this.controller = new AdmissionController(
                new AdmissionSettings(
                        Flow.values().length, self, settings.retryShare(), settings.queueBytes(), settings.catchUp()),
                refused,
                new TicketOffice(clock, settings.secret(), settings.epochNanos()),
                clock,
                random);
        this.skipsAdmission = controller::skipTick;
        broadcast.listen(Topic.REPORT, (_, report) -> {
            if (health != null) {
                health.hear(report);
            }
            controller.hear(report);
        });
        broadcast.listen(Topic.QUOTAS, (_, admitted) -> quotas.hear(admitted, loop.nanos()));
        broadcast.listen(Topic.REFUSALS, (_, records) -> {
            clock.stopAt(loop.nanos());
            RefusalRecords.read(records, refused::learn);
            clock.release();
        });
        way.metrics().watch(node.metrics(), controller);
        int gateways = node.roster().tier(Tier.GATEWAY).size();
        controller.resize(gateways);
        node.onRoster(roster -> controller.resize(roster.tier(Tier.GATEWAY).size()));
        store.recall((report, age) -> controller.restore(ByteBuffer.wrap(report), age));
        loop.atEveryBeat(AdmissionController.TICK, (double) self / gateways, this::tick);
    }

    @Override
    public void leaveRoomFor(IntSupplier open) {
        connections = open;
    }

    private void tick() {
        // Idle gateways all report in the same tick, so that each passes the others' reports on in one message.
        long period = (loop.nanos() + epochNanos) / AdmissionController.IDLE_PERIOD.toNanos();
        if (period == reportedIn && (health == null ? controller.skipTick() : health.skipTick(skipsAdmission))) {
            broadcast.flush();
            return;
        }
        if (connections != null) {
            controller.limitQueues(settings.queueBytesBeside(connections.getAsInt()));
        }
        if (health != null) {
            controller.shun(health.view().unfit());
        }
        byte[] report = controller.tick();
        ByteBuffer remarked = health == null
                ? ByteBuffer.wrap(report)
                : health.tick(report, way.metrics().paymentsArrived, way.metrics().paymentsAnswered);
        if (!controller.idle() || period != reportedIn) {
            reportedIn = period;
            broadcast.publish(Topic.REPORT, remarked);
        }
        ByteBuffer admitted = quotas.news();
        if (admitted.hasRemaining()) {
            broadcast.publish(Topic.QUOTAS, admitted);
        }
        broadcast.flush();
        if (++ticks % TICKS_PER_SAVE == 0) {
            store.save(report);
        }
        pumpSoon();
    }

    private void tell(long intention, boolean booked, long atNanos) {
        if (news.remaining() < RefusalRecords.BYTES) {
            publishNews();
        }
        if (news.position() == 0) {
            loop.after(Broadcast.URGENT, this::publishNews);
        }
        RefusalRecords.write(news, intention, booked, atNanos);
    }

    private void publishNews() {
        broadcast.publish(Topic.REFUSALS, news.flip());
        broadcast.flush();
        news.clear();
    }

    private void pumpSoon() {
        if (!pumpDue && controller.hasWaiting()) {
            pumpDue = true;
            loop.after(PUMP_PERIOD, () -> {
                pumpDue = false;
                controller.pump();
                pumpSoon();
            });
        }
    }

    /** The others' reports must have come, and its own have reached them. */
    @Override
    public void whenReady(Runnable ready) {
        Deadline informed = Deadline.after(AdmissionController.TICK.multipliedBy(4), loop);
        copy.fetch(whole -> {
            if (whole) {
                controller.keysCopied();
            }
            long wait = broadcast.neighbours().isEmpty() ? 0 : Math.max(0, informed.remainingNanos(loop.nanos()));
            loop.after(Duration.ofNanos(wait), ready);
        });
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        Head head = attempt.head();
        long now = loop.renewClock();
        clock.stopAt(now);
        way.metrics()
                .arrived(
                        head.flow(),
                        controller.submit(
                                new Forwarding(way, attempt, input.isBehind(now - head.arrivedAt(), now), done)));
        clock.release();
        if (controller.hasWaiting(head.kind())) {
            pumpSoon();
        }
    }

    @Override
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        // Whatever passes here on an old reading meets the real clock when it is submitted.
        clock.stopAt(loop.roughClock().nanos());
        Cause cause = causeToTurnAway(head);
        AdmissionController.Refusal refusal =
                cause == null ? null : controller.turnAway(head, Forwarding.reasonOf(cause));
        clock.release();
        if (cause == null || refusal == null) {
            return false;
        }
        way.metrics().arrived(head.flow(), refusal.kind());
        var verdict = new Verdict(new Reply.Refused(cause), refusal.hint());
        way.metrics().ended(head.flow(), verdict);
        done.accept(verdict);
        return true;
    }

    private @Nullable Cause causeToTurnAway(Head head) {
        if (head.workDeadline().expiredAt(clock.nanos())) {
            return Cause.EXPIRED;
        }
        if (WaitQueue.isPatient(head)) {
            return null;
        }
        if (way.pricing().turnAway(head.flow(), head.shard()) instanceof Reply.Refused(Cause atRoute)) {
            return atRoute;
        }
        return staleWork.shouldDrop(clock.nanos() - head.arrivedAt()) ? Cause.OVERLOADED : null;
    }

    @Override
    public Triage triage(Loop reader) {
        return new CatchUp(reader, reader.roughClock(), reader::previousPoll);
    }

    @Override
    public void dismissed(Flow flow, long arrivedAt, Cause cause, int attempts) {
        way.metrics().dismissed(flow, cause, attempts);
        // A crowd must not shorten everybody else's queue.
        boolean isDemand = cause != Cause.UNFAIR && loop.previousPoll() - arrivedAt <= BACKLOG_NANOS;
        clock.stopAt(loop.nanos());
        for (int i = 0; i < attempts; i++) {
            controller.dismissed(flow.ordinal(), arrivedAt);
            if (isDemand) {
                way.pricing().dismissed(flow);
            }
        }
        clock.release();
    }

    @Override
    public Optional<Hint> unchecked(@Nullable Head claimed, long waitNanos) {
        return claimed == null ? Optional.empty() : controller.defer(claimed, waitNanos);
    }

    @Override
    public void abandoned(Flow flow, long arrivedAt) {
        controller.dismissed(flow.ordinal(), arrivedAt);
    }

    @Override
    public boolean promiseRoom(long source) {
        boolean room = controller.invite(source);
        way.metrics().greeted(room);
        way.observer().sent(WorkObserver.Upkeep.GREETINGS);
        return room;
    }

    @Override
    public void reportTo(Health own) {
        health = own;
    }

    @Override
    public void share(Quotas own) {
        quotas = own;
    }

    @Override
    public Map<Flow, String> ceilings() {
        Map<Flow, String> reasons = new EnumMap<>(Flow.class);
        for (Flow flow : Flow.values()) {
            controller.ceilingReason(flow.ordinal()).ifPresent(reason -> reasons.put(flow, reason));
        }
        return reasons;
    }

    @Override
    public void leaving() {
        controller.leave();
        tick();
    }

    @Override
    public void linkAlive(long at) {
        controller.linkAlive(at);
    }
}
