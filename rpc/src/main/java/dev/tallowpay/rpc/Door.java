package dev.tallowpay.rpc;

import dev.tallowpay.overload.InnerBudget;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Arrays;
import java.util.function.Consumer;

/** What a call must pass before a node starts its handler: the deadline, the {@link Siding} and the retry budget. */
final class Door implements Service {
    private final Node node;
    private final Service handler;
    private final Siding[] sidings;
    private final InnerBudget[] budgets;
    private final Counter shed;

    Door(Node node, Service handler) {
        this.node = node;
        this.handler = handler;
        this.sidings = Arrays.stream(Flow.values())
                .map(flow -> new Siding(node.loop()))
                .toArray(Siding[]::new);
        this.budgets = Arrays.stream(Flow.values())
                .map(flow -> new InnerBudget(node.loop()))
                .toArray(InnerBudget[]::new);
        this.shed = Counters.register(
                node.metrics(),
                "tallowpay_calls_shed_total",
                "Calls that this node refused without starting them.",
                "flow",
                "cause");
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        CallContext context = call.context();
        long now = node.loop().nanos();
        if (!context.flow().live() || context.deadline().expiredAt(now)) {
            start(call, done, now);
            return;
        }
        Feedback feedback = context.feedback();
        Siding siding = sidings[context.flow().ordinal()];
        InnerBudget budget = budgets[context.flow().ordinal()];
        // The store calls nobody, so it has no burst to pass on.
        if (node.self().tier() != Tier.STORE && !context.probe()) {
            if (siding.isBunched(feedback.lateNanos(), now)) {
                hold(siding, call, done);
                return;
            }
            budget.observeWait(feedback.queuedNanos());
        }
        boolean displaced = context.retry() && !context.probe() && siding.occupied();
        if (displaced || !budget.admits(context.retry(), context.probe(), feedback.retryShare())) {
            refuse(context, Cause.RETRY_BUDGET, done);
            return;
        }
        start(call, done, now);
        if (!context.retry()) {
            siding.onFirstAttempt();
        }
    }

    /** The call goes on marked as a retry, so that the tiers below count it within the same room. */
    private void hold(Siding siding, Call call, Consumer<Reply> done) {
        Call marked = new Call(call.context().asRetry(), call.shard(), call.body());
        if (!siding.hold(
                call.context().deadline(), () -> start(marked, done, node.loop().nanos()))) {
            refuse(call.context(), Cause.OVERLOADED, done);
        }
    }

    private void start(Call call, Consumer<Reply> done, long now) {
        if (call.context().deadline().expiredAt(now)) {
            refuse(call.context(), Cause.EXPIRED, done);
        } else {
            node.observer().started(WorkObserver.Work.HANDLER, call.context(), now);
            handler.call(call, done);
        }
    }

    private void refuse(CallContext context, Cause cause, Consumer<Reply> done) {
        shed.labelValues(context.flow().label(), cause.label()).inc();
        done.accept(new Reply.Refused(cause));
    }
}
