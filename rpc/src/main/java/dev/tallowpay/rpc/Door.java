package dev.tallowpay.rpc;

import dev.tallowpay.overload.InnerBudget;
import dev.tallowpay.overload.StaleWorkFilter;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a call must pass before a node starts its handler: the deadline, the queue's bound and the retry budget. */
final class Door implements Service {
    private final Node node;
    private final Service handler;
    private final StaleWorkFilter staleWork;
    private final InnerBudget[] budgets;
    private final Counter shed;

    Door(Node node, Service handler) {
        this.node = node;
        this.handler = handler;
        this.staleWork = new StaleWorkFilter(node.loop());
        this.budgets = Arrays.stream(Flow.values())
                .map(flow -> new InnerBudget(node.loop()))
                .toArray(InnerBudget[]::new);
        this.shed = Counter.builder()
                .name("tallowpay_calls_shed_total")
                .help("Calls that this node refused without starting them.")
                .labelNames("flow", "cause")
                .withoutExemplars()
                .register(node.metrics());
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        CallContext context = call.context();
        long now = node.loop().nanos();
        Cause objection = objection(context, now);
        if (objection == null) {
            node.observer().started(WorkObserver.Work.HANDLER, context, now);
            handler.call(call, done);
        } else {
            shed.labelValues(context.flow().label(), objection.label()).inc();
            done.accept(new Reply.Refused(objection));
        }
    }

    private @Nullable Cause objection(CallContext context, long now) {
        if (context.deadline().expiredAt(now)) {
            return Cause.EXPIRED;
        }
        if (!context.flow().live()) {
            return null;
        }
        if (staleWork.shouldDrop(context.feedback().queuedNanos())) {
            return Cause.OVERLOADED;
        }
        InnerBudget budget = budgets[context.flow().ordinal()];
        if (node.self().tier() != Tier.STORE) {
            budget.observeWait(context.feedback().queuedNanos());
        }
        return budget.admits(
                        context.retry(), context.probe(), context.feedback().retryShare())
                ? null
                : Cause.RETRY_BUDGET;
    }
}
