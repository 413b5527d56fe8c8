package dev.tallowpay.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Headroom;
import dev.tallowpay.overload.InputQueue;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.TrafficClass;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tallowpay's edge. It joins what all flows share, the memory of refusals and the watch for silences, to the {@link
 * FlowAdmission} of each.
 */
public final class CoordinatedEdge implements Edge {

    /** Older requests are left from a pause or a cut, and say nothing of the demand now. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();

    private final Loop loop;
    private final StillClock clock;
    private final WorkObserver observer;
    private final Service pricing;
    private final EdgeMetrics metrics;
    private final SurgeHold hold;
    private final Headroom headroom;
    private final Reception reception;
    private final RefusalCopy copy;
    private final Map<Flow, FlowAdmission> flows = new EnumMap<>(Flow.class);
    private final InputQueue input = new InputQueue();
    private final StaleWorkFilter staleWork;

    public CoordinatedEdge(Node node, EdgeSettings settings) {
        loop = node.loop();
        clock = new StillClock(loop);
        observer = node.observer();
        pricing = node.dependency(Tier.PRICING);
        metrics = new EdgeMetrics(node.metrics());
        int gateways = node.roster().tier(Tier.GATEWAY).size();
        var neighbours = new Neighbours(node);
        RefusedKeys refused = new RefusalGossip(loop, clock, neighbours).keys();
        copy = new RefusalCopy(loop, neighbours, refused);
        hold = RowHold.start(loop, clock, neighbours, settings.memory());
        headroom = EdgeHeadroom.start(loop, clock, neighbours);
        var tickets = new TicketOffice(clock, settings.secret(), settings.epochNanos());
        reception = new Reception(clock, refused, tickets, hold, gateways);
        var queueMemory = new ByteAllowance(settings.queueBytes());
        for (Flow flow : EdgeHeadroom.FLOWS) {
            var traffic = new TrafficClass(clock, node.roster().shards(), gateways, settings.retryShare());
            var admission = new FlowAdmission(node, clock, reception, traffic, headroom, queueMemory, metrics);
            flows.put(flow, admission);
            metrics.watch(flow, admission);
        }
        staleWork = new StaleWorkFilter(loop);
        node.onRoster(this::follow);
    }

    private void follow(Roster roster) {
        int gateways = roster.tier(Tier.GATEWAY).size();
        reception.resize(gateways);
        headroom.resize(gateways);
        flows.values().forEach(flow -> flow.resize(roster.shards(), gateways));
    }

    @Override
    public Triage triage(Loop reader) {
        return new CatchUp(reader, reader::previousPoll);
    }

    @Override
    public void dismissed(Flow flow, long arrivedAt, Cause cause) {
        metrics.dismissed(flow, cause);
        reception.dismissed(arrivedAt, flow.ordinal());
        // A crowd must not shorten everybody else's queue.
        if (cause != Cause.UNFAIR && loop.previousPoll() - arrivedAt <= BACKLOG_NANOS) {
            pricing.dismissed(flow);
        }
    }

    @Override
    public boolean promiseRoom(long source) {
        boolean room = reception.promiseRoom(source);
        metrics.greeted(room);
        observer.sent(WorkObserver.Upkeep.GREETINGS);
        return room;
    }

    @Override
    public void whenReady(Runnable ready) {
        copy.fetch(ready);
    }

    @Override
    public void leaving() {
        hold.leave();
    }

    @Override
    public void linkAlive(long at) {
        hold.linkAlive(at);
    }

    @Override
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        long now = loop.nanos();
        FlowAdmission flow = requireNonNull(flows.get(head.flow()));
        boolean expired = head.workDeadline().expiredAt(now);
        boolean stale = staleWork.wouldDrop(now - head.arrivedAt());
        if (!expired && flow.willWait(head, stale)) {
            return false;
        }
        if (expired || stale) {
            flow.refuse(head, flow.recognise(head), expired ? Cause.EXPIRED : Cause.OVERLOADED, done);
            return true;
        }
        if (pricing.turnAway(head.flow(), head.shard()) instanceof Reply.Refused(Cause cause)
                && !flow.mayWait(head, cause)) {
            clock.stopAt(now);
            flow.refuseAtRoute(head, flow.recognise(head), cause, done);
            clock.release();
            return true;
        }
        return false;
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        Head head = attempt.head();
        long now = loop.nanos();
        clock.stopAt(now);
        FlowAdmission flow = requireNonNull(flows.get(head.flow()));
        Job job = Job.of(attempt, flow.recognise(head), input.isBehind(now - head.arrivedAt(), now), done);
        if (head.workDeadline().expiredAt(now)) {
            flow.refuse(job, Cause.EXPIRED);
        } else if (staleWork.shouldDrop(now - head.arrivedAt())) {
            flow.submitStale(job);
        } else {
            flow.submit(job);
        }
        clock.release();
    }
}
