package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.overload.RetryPlan;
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

    private static final long GRACE_NANOS = RetryPlan.ANSWER_GRACE.toNanos();
    private static final int LINES_PER_WEIGHT = 16;

    private final Loop loop;
    private final WorkObserver observer;
    private final Service pricing;
    private final EdgeMetrics metrics;
    private final Paths paths;
    private final Reception reception;
    private final StaleWorkFilter staleWork;
    private final ShutGates shutGates;
    private boolean calling;

    /** Takes at most {@code retryShare} retries per first attempt, and fewer if a tier below asks. */
    public CoordinatedEdge(Node node, double retryShare, RateMemory memory) {
        loop = node.loop();
        observer = node.observer();
        pricing = node.dependency(Tier.PRICING);
        metrics = new EdgeMetrics(node.metrics());
        paths = new Paths(loop, node.roster().shards(), retryShare, metrics);
        var neighbours = new Neighbours(node);
        reception = new Reception(
                loop, new UnansweredIntentions(loop, neighbours), RowHold.start(loop, neighbours, memory));
        staleWork = new StaleWorkFilter(loop);
        shutGates = new ShutGates(node.roster().shards());
    }

    /** A caller who may have timed out gets no slot, so there is no need to know who it is. */
    @Override
    public boolean dismisses(Flow flow, Deadline deadline) {
        boolean mayBeGone = deadline.expiredAt(loop.nanos() - GRACE_NANOS);
        if (mayBeGone) {
            metrics.dismissed(flow);
        }
        return mayBeGone;
    }

    @Override
    public boolean promiseRoom() {
        boolean room = reception.promiseRoom();
        metrics.greeted(room);
        return room;
    }

    @Override
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        long now = loop.nanos();
        boolean late = head.workDeadline().expiredAt(now) || staleWork.wouldDrop(now - head.arrivedAt());
        Cause cause = late ? Cause.OVERLOADED : shutGates.causeAt(head.flow(), head.shard(), now);
        if (cause != null) {
            receive(head.flow(), head.shard(), head, now, done, (_, _, _, end) -> end.accept(new Reply.Refused(cause)));
        }
        return cause != null;
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        long now = loop.nanos();
        receive(attempt.flow(), attempt.shard(), attempt, now, done, (visit, probe, path, end) -> {
            var claim = new Claim(attempt.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT);
            var context = new CallContext(
                    attempt.flow(),
                    attempt.workDeadline(),
                    CallContext.refuseByFor(attempt.arrivedAt()),
                    attempt.trace(),
                    visit != Visit.FIRST,
                    probe,
                    new Feedback(),
                    claim);
            observer.started(WorkObserver.Work.HANDLER, context, now);
            calling = true;
            pricing.call(new Call(context, attempt.shard(), attempt.request().toByteArray()), reply -> {
                shutGates.note(attempt.flow(), attempt.shard(), reply, calling, now);
                path.learn(reply instanceof Reply.Answer, context.feedback().retryShare());
                end.accept(reply);
            });
            calling = false;
        });
    }

    private void receive(Flow flow, int shard, Arrival attempt, long now, Consumer<Verdict> done, Onward onward) {
        RetryPath path = paths.of(flow, shard);
        Visit visit = reception.recognise(attempt, path);
        metrics.arrived(flow, visit);
        Consumer<Reply> end = reply -> finish(flow, seeOff(attempt, visit, path, reply), done);
        if (attempt.workDeadline().expiredAt(now)) {
            end.accept(new Reply.Refused(Cause.EXPIRED));
            return;
        }
        if (staleWork.shouldDrop(now - attempt.arrivedAt())) {
            end.accept(new Reply.Refused(Cause.OVERLOADED));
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
