package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Broadcast.Topic;
import dev.tallowpay.overload.InputQueue;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.overload.admission.AdmissionSettings;
import dev.tallowpay.overload.admission.AttemptKind;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs the library's {@link AdmissionController} on a gateway's loop, with a class of traffic for each flow. Only tests and
 * drills use it: journal/admission-core.md lists what is left before it replaces {@link CoordinatedEdge}.
 */
public final class ControlledEdge implements Edge {
    private static final int REFUSALS_REMEMBERED = 1 << 20;
    private static final int MOST_NEWS_BYTES = 1 << 16;
    private static final int TICKS_PER_SAVE = 10;
    private static final Duration PUMP_PERIOD = Duration.ofMillis(2);

    /** Older requests are left from a pause or a cut, and say nothing of the demand now. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();

    private final Loop loop;
    private final Forwarding.Way way;
    private final ReportStore store;
    private final Broadcast broadcast;
    private final RefusedKeys refused;
    private final AdmissionController controller;
    private final ByteBuffer news = ByteBuffer.allocate(MOST_NEWS_BYTES);
    private final InputQueue input = new InputQueue();
    private boolean pumpDue;
    private long ticks;

    public ControlledEdge(
            Node node,
            EdgeSettings settings,
            AdmissionSettings.CatchUp catchUp,
            ReportStore store,
            RandomGenerator random) {
        this.loop = node.loop();
        this.store = store;
        this.way = new Forwarding.Way(node, new EdgeMetrics(node.metrics()), this::pumpSoon);
        this.broadcast = new Broadcast(node, random.nextInt(), this::hear);
        this.refused = new RefusedKeys(REFUSALS_REMEMBERED, loop, this::tell);
        int self = node.self().index();
        this.controller = new AdmissionController(
                new AdmissionSettings(
                        Flow.values().length, self, settings.retryShare(), settings.queueBytes(), catchUp),
                refused,
                new TicketOffice(loop, settings.secret(), settings.epochNanos()),
                loop,
                random);
        int gateways = node.roster().tier(Tier.GATEWAY).size();
        controller.resize(gateways);
        node.onRoster(roster -> controller.resize(roster.tier(Tier.GATEWAY).size()));
        store.recall((report, age) -> controller.restore(ByteBuffer.wrap(report), age));
        loop.atEveryBeat(AdmissionController.TICK, (double) self / gateways, this::tick);
    }

    private void tick() {
        byte[] report = controller.tick();
        broadcast.publish(Topic.REPORT, report, report.length);
        broadcast.flush();
        if (++ticks % TICKS_PER_SAVE == 0) {
            store.save(report);
        }
        pumpSoon();
    }

    private void hear(Topic topic, ByteBuffer item) {
        switch (topic) {
            case REPORT -> controller.hear(item);
            case REFUSALS -> RefusalRecords.read(item, refused::learn);
        }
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
        broadcast.publish(Topic.REFUSALS, news.array(), news.position());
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
        loop.after(AdmissionController.TICK.multipliedBy(4), ready);
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        Head head = attempt.head();
        long now = loop.nanos();
        count(head, controller.submit(new Forwarding(way, attempt, input.isBehind(now - head.arrivedAt(), now), done)));
        pumpSoon();
    }

    @Override
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        long now = loop.nanos();
        Cause cause = Cause.EXPIRED;
        if (!head.workDeadline().expiredAt(now)) {
            if (WaitQueue.isPatient(head)
                    || !(way.pricing().turnAway(head.flow(), head.shard()) instanceof Reply.Refused(Cause atRoute))) {
                return false;
            }
            cause = atRoute;
        }
        AdmissionController.Refusal refusal = controller.turnAway(head, Forwarding.reasonOf(cause));
        count(head, refusal.kind());
        var verdict = new Verdict(new Reply.Refused(cause), refusal.hint());
        way.metrics().ended(head.flow(), verdict);
        done.accept(verdict);
        return true;
    }

    private void count(Head head, AttemptKind kind) {
        way.metrics()
                .arrived(
                        head.flow(),
                        switch (kind) {
                            case FIRST, LATE -> Visit.FIRST;
                            case BOOKED -> Visit.BOOKED;
                            case RESENT, UNBOOKED -> Visit.WALK_IN;
                        });
    }

    @Override
    public Triage triage(Loop reader) {
        return new CatchUp(reader, reader::previousPoll);
    }

    @Override
    public void dismissed(Flow flow, long arrivedAt, Cause cause) {
        way.metrics().dismissed(flow, cause);
        controller.dismissed(flow.ordinal(), arrivedAt);
        // A crowd must not shorten everybody else's queue.
        if (cause != Cause.UNFAIR && loop.previousPoll() - arrivedAt <= BACKLOG_NANOS) {
            way.pricing().dismissed(flow);
        }
    }

    @Override
    public boolean promiseRoom(long source) {
        boolean room = controller.invite();
        way.metrics().greeted(room);
        way.observer().sent(WorkObserver.Upkeep.GREETINGS);
        return room;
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
