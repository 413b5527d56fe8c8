package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Feedback;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Tallowpay's edge. First attempts go on to the gate of their route, and fund its retry budget;
 * retries go on only within that budget. Whoever is left without an answer gets a time to return.
 */
public final class CoordinatedEdge implements Edge {
    /** What becomes of an attempt that the reception has admitted. */
    private interface Onward {
        void go(Visit visit, boolean probe, RetryPath path, Consumer<Reply> end);
    }

    /** Older requests are left from a pause or a cut, and say nothing of the demand now. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();

    private static final Reply OVERLOADED = new Reply.Refused(Cause.OVERLOADED);
    private static final int LINES_PER_WEIGHT = 16;

    private final Loop loop;
    private final StillClock clock;
    private final WorkObserver observer;
    private final Service pricing;
    private final EdgeMetrics metrics;
    private final Paths paths;
    private final Reception reception;
    private final StaleWorkFilter staleWork;

    /** Takes at most {@code retryShare} retries per first attempt, and fewer if a tier below asks. */
    public CoordinatedEdge(Node node, double retryShare, RateMemory memory) {
        loop = node.loop();
        clock = new StillClock(loop);
        observer = node.observer();
        pricing = node.dependency(Tier.PRICING);
        metrics = new EdgeMetrics(node.metrics());
        int gateways = node.roster().tier(Tier.GATEWAY).size();
        paths = new Paths(clock, node.roster().shards(), gateways, retryShare, metrics);
        var neighbours = new Neighbours(node);
        reception = new Reception(
                clock,
                new UnansweredIntentions(loop, clock, neighbours),
                RowHold.start(loop, clock, neighbours, memory),
                gateways);
        staleWork = new StaleWorkFilter(loop);
    }

    @Override
    public Triage triage(Loop reader) {
        return new CatchUp(reader, reader::previousPoll);
    }

    @Override
    public void dismissed(Flow flow, long arrivedAt) {
        metrics.dismissed(flow);
        reception.dismissed(arrivedAt);
        if (loop.previousPoll() - arrivedAt <= BACKLOG_NANOS) {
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
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        long now = loop.nanos();
        boolean late = head.workDeadline().expiredAt(now) || staleWork.wouldDrop(now - head.arrivedAt());
        Reply refusal = late ? OVERLOADED : pricing.turnAway(head.flow(), head.shard());
        if (refusal != null) {
            clock.stopAt(now);
            receive(head, now, done, (_, _, _, end) -> end.accept(refusal));
            clock.release();
        }
        return refusal != null;
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        Head head = attempt.head();
        long now = loop.nanos();
        clock.stopAt(now);
        receive(head, now, done, (visit, probe, path, end) -> {
            var claim = new Claim(head.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT);
            var context = new CallContext(
                    head.flow(),
                    head.workDeadline(),
                    CallContext.refuseByFor(head.arrivedAt()),
                    attempt.trace(),
                    visit != Visit.FIRST,
                    probe,
                    new Feedback(),
                    claim);
            observer.started(WorkObserver.Work.HANDLER, context, now);
            pricing.call(new Call(context, head.shard(), attempt.request().toByteArray()), reply -> {
                path.learn(reply instanceof Reply.Answer, context.feedback().retryShare());
                if (visit == Visit.FIRST && reply instanceof Reply.Answer answer) {
                    path.observeAnswer(Replays.is(answer));
                }
                end.accept(reply);
            });
        });
        clock.release();
    }

    private void receive(Head attempt, long now, Consumer<Verdict> done, Onward onward) {
        Flow flow = attempt.flow();
        RetryPath path = paths.of(flow, attempt.shard());
        Visit visit = reception.recognise(attempt, path);
        metrics.arrived(flow, visit);
        Consumer<Reply> end = reply -> finish(flow, seeOff(attempt, visit, path, reply), done);
        if (attempt.workDeadline().expiredAt(now)) {
            end.accept(new Reply.Refused(Cause.EXPIRED));
            return;
        }
        if (staleWork.shouldDrop(now - attempt.arrivedAt())) {
            end.accept(OVERLOADED);
            return;
        }
        path.observeWait(now - attempt.arrivedAt());
        Reception.Entry entry = reception.admit(attempt, visit, path);
        if (entry == Reception.Entry.REFUSED) {
            end.accept(new Reply.Refused(Cause.RETRY_BUDGET));
            return;
        }
        onward.go(visit, entry == Reception.Entry.AS_PROBE, path, end);
    }

    private Verdict seeOff(Arrival attempt, Visit visit, RetryPath path, Reply reply) {
        if (reply instanceof Reply.Answer) {
            reception.answered(attempt, visit);
            return new Verdict(reply, 0, null);
        }
        return new Verdict(reply, reception.seeOff(attempt, visit, path));
    }

    private void finish(Flow flow, Verdict verdict, Consumer<Verdict> done) {
        metrics.ended(flow, verdict);
        done.accept(verdict);
    }
}
