package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.Trickle;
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
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Tallowpay's edge. First attempts go on to the gate of their route, and fund its retry budget;
 * retries go on only within that budget. Whoever is left without an answer gets a time to return.
 */
public final class CoordinatedEdge implements Edge {
    /** Kept back from the deadline, so that a timeout still reaches the caller in time with its ticket. */
    private static final long WAY_BACK_NANOS = Duration.ofMillis(40).toNanos();

    private static final long DESERTED_NANOS = Duration.ofMillis(500).toNanos();
    private static final int LINES_PER_WEIGHT = 16;

    private final Loop loop;
    private final WorkObserver observer;
    private final Service pricing;
    private final EdgeMetrics metrics;
    private final Paths paths;
    private final Reception reception;
    private final StaleWorkFilter staleWork;

    /** With no first attempts there is no budget, yet the callers who are left must be able to finish. */
    private final Trickle whenDeserted;

    private long lastFirstAttempt;

    /** Takes at most {@code retryShare} retries per first attempt, and fewer if a tier below asks. */
    public CoordinatedEdge(Node node, double retryShare) {
        loop = node.loop();
        observer = node.observer();
        pricing = node.dependency(Tier.PRICING);
        metrics = new EdgeMetrics(node.metrics());
        paths = new Paths(loop, node.roster().shards(), retryShare, metrics);
        reception = new Reception(loop, new UnansweredIntentions(node));
        staleWork = new StaleWorkFilter(loop);
        whenDeserted = new Trickle(4, 16, loop.nanos());
        lastFirstAttempt = loop.nanos() - DESERTED_NANOS;
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        long now = loop.nanos();
        Path path = paths.of(attempt.flow(), attempt.shard());
        Visit visit = reception.recognise(attempt);
        metrics.arrived(attempt.flow(), visit);
        long wayBack = Math.min(WAY_BACK_NANOS, attempt.deadline().remainingNanos(attempt.arrivedAt()) / 8);
        var deadline = new Deadline(attempt.deadline().nanos() - wayBack);
        if (deadline.expiredAt(now)) {
            finish(attempt, reception.afterOwnSilence(attempt), done);
            return;
        }
        if (staleWork.shouldDrop(now - attempt.arrivedAt())) {
            refuse(attempt, visit, path, Cause.OVERLOADED, done);
            return;
        }
        boolean deserted = false;
        if (visit == Visit.FIRST) {
            lastFirstAttempt = now;
            path.fund();
        } else if (!path.admits(visit)) {
            deserted = now - lastFirstAttempt > DESERTED_NANOS && whenDeserted.tryTake(now);
            if (!deserted) {
                refuse(attempt, visit, path, Cause.RETRY_BUDGET, done);
                return;
            }
        }
        var claim = new Claim(attempt.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT);
        // A retry outside the budget travels as a probe, or the budgets further down would turn it back.
        var context = new CallContext(
                attempt.flow(), deadline, attempt.trace(), visit != Visit.FIRST, deserted, new Feedback(), claim);
        observer.started(WorkObserver.Work.HANDLER, context, now);
        pricing.call(new Call(context, attempt.shard(), attempt.request().toByteArray()), reply -> {
            path.learn(reply, context.feedback());
            finish(attempt, reception.seeOff(attempt, visit, path, reply), done);
        });
    }

    private void refuse(Attempt attempt, Visit visit, Path path, Cause cause, Consumer<Verdict> done) {
        finish(attempt, reception.seeOff(attempt, visit, path, new Reply.Refused(cause)), done);
    }

    private void finish(Attempt attempt, Verdict verdict, Consumer<Verdict> done) {
        metrics.ended(attempt.flow(), verdict);
        done.accept(verdict);
    }
}
