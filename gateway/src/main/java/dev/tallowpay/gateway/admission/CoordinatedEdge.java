package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Feedback;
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
    private static final int LINES_PER_WEIGHT = 16;

    private final Loop loop;
    private final WorkObserver observer;
    private final Service pricing;
    private final EdgeMetrics metrics;
    private final Paths paths;
    private final Reception reception;
    private final StaleWorkFilter staleWork;

    /** Takes at most {@code retryShare} retries per first attempt, and fewer if a tier below asks. */
    public CoordinatedEdge(Node node, double retryShare, RateMemory memory) {
        loop = node.loop();
        observer = node.observer();
        pricing = node.dependency(Tier.PRICING);
        metrics = new EdgeMetrics(node.metrics());
        paths = new Paths(loop, node.roster().shards(), retryShare, metrics);
        var neighbours = new Neighbours(node);
        reception = new Reception(
                loop,
                new UnansweredIntentions(loop, neighbours),
                RowHolds.forUnmarked(loop, neighbours, memory),
                RowHolds.forMarked(loop, neighbours));
        staleWork = new StaleWorkFilter(loop);
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        long now = loop.nanos();
        RetryPath path = paths.of(attempt.flow(), attempt.shard());
        Visit visit = reception.recognise(attempt);
        metrics.arrived(attempt.flow(), visit);
        Deadline deadline = attempt.workDeadline();
        if (deadline.expiredAt(now)) {
            finish(attempt, new Verdict(new Reply.Refused(Cause.EXPIRED), reception.afterOwnSilence(attempt)), done);
            return;
        }
        if (staleWork.shouldDrop(now - attempt.arrivedAt())) {
            refuse(attempt, visit, path, Cause.OVERLOADED, done);
            return;
        }
        path.observeWait(now - attempt.arrivedAt());
        Reception.Entry entry = reception.admit(visit, path);
        if (entry == Reception.Entry.REFUSED) {
            refuse(attempt, visit, path, Cause.RETRY_BUDGET, done);
            return;
        }
        var claim = new Claim(attempt.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT);
        boolean probe = entry == Reception.Entry.AS_PROBE;
        var context = new CallContext(
                attempt.flow(),
                deadline,
                CallContext.refuseByFor(attempt.arrivedAt()),
                attempt.trace(),
                visit != Visit.FIRST,
                probe,
                new Feedback(),
                claim);
        observer.started(WorkObserver.Work.HANDLER, context, now);
        pricing.call(new Call(context, attempt.shard(), attempt.request().toByteArray()), reply -> {
            path.learn(reply instanceof Reply.Answer, context.feedback().retryShare());
            finish(attempt, seeOff(attempt, visit, path, reply), done);
        });
    }

    private void refuse(Attempt attempt, Visit visit, RetryPath path, Cause cause, Consumer<Verdict> done) {
        finish(attempt, seeOff(attempt, visit, path, new Reply.Refused(cause)), done);
    }

    private Verdict seeOff(Attempt attempt, Visit visit, RetryPath path, Reply reply) {
        if (reply instanceof Reply.Answer) {
            reception.answered(attempt, visit);
            return new Verdict(reply, 0, null);
        }
        return new Verdict(reply, reception.seeOff(attempt, visit, path));
    }

    private void finish(Attempt attempt, Verdict verdict, Consumer<Verdict> done) {
        metrics.ended(attempt.flow(), verdict);
        done.accept(verdict);
    }
}
