package dev.tallowpay.rpc;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.InnerBudget;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a call must pass before a node starts its handler: the deadline, the {@link PendingQueue} and the retry budget.
 *
 * <p>A node refuses a device's call early or not at all. Once a refusal could no longer be a quick one, the
 * call has been accepted: if it cannot go on now, it waits in the pending queue for another chance, until its deadline.
 */
final class AdmissionFilter implements Service {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final Node node;
    private final Service handler;
    private final @Nullable PendingQueue[][] queues;

    /** A call that finds no memory is refused late, so there is room for all that the tier above lets through. */
    private final ByteAllowance room = new ByteAllowance(HEAP_BYTES / 8);

    private final InnerBudget[] budgets;
    private final Counter shed;
    private final Counter held;

    AdmissionFilter(Node node, Service handler) {
        this.node = node;
        // The store bounds its own backlog.
        this.handler = node.self().tier() == Tier.STORE ? handler : new LongCalls(handler, HEAP_BYTES);
        this.queues = new PendingQueue[Flow.values().length][node.roster().shards()];
        this.budgets = Arrays.stream(Flow.values())
                .map(flow -> new InnerBudget(node.loop().roughClock()))
                .toArray(InnerBudget[]::new);
        this.shed = Counters.register(
                node.metrics(),
                "tallowpay_calls_shed_total",
                "Calls that this node refused without starting them.",
                "flow",
                "cause");
        this.held = Counters.register(
                node.metrics(),
                "tallowpay_calls_held_total",
                "Times that a call had to wait, because it came in a bunch or it was too late to refuse it.",
                "flow");
        held.initLabelValues(Flow.PAYMENT.label());
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        CallContext context = call.context();
        long now = node.loop().renewClock();
        if (!context.flow().live() || context.deadline().expiredAt(now) || crossedHandover(context, now)) {
            start(call, done, now);
            return;
        }
        Feedback feedback = context.feedback();
        var live = new LiveCall(call, queueOf(call), done);
        InnerBudget budget = budgets[context.flow().ordinal()];
        // The store calls nobody, so it has no burst to pass on.
        boolean passesOn = node.self().tier() != Tier.STORE;
        if (passesOn && !context.probe() && live.queue.isBunched(feedback.lateNanos(), now)) {
            live.holdOrRefuse(Cause.OVERLOADED);
            return;
        }
        if (!budget.admits(context.retry(), context.probe(), feedback.retryShare(), live.queue.occupied())) {
            if (!live.accepted()) {
                refuse(context, Cause.RETRY_BUDGET, done);
            } else if (passesOn) {
                live.holdOrRefuse(Cause.RETRY_BUDGET);
            } else {
                // The retries of one shard can be far over its share. Held, most would only wait out their deadlines.
                start(call, live, now);
            }
            return;
        }
        start(call, live, now);
        if (!context.retry()) {
            live.queue.onFirstAttempt(feedback.retryShare());
        }
    }

    /**
     * Whether it has only just been sent to a replica that no longer leads. Waiting here could only cost it its deadline.
     * A backlog does wait, since so many late refusals would be over the hundredth that may be slow.
     */
    private boolean crossedHandover(CallContext context, long now) {
        return node.self().tier() == Tier.STORE
                && node.standing() != Standing.SERVING
                && !CallContext.refuseByFor(now - context.feedback().lateNanos())
                        .expiredAt(now);
    }

    private PendingQueue queueOf(Call call) {
        @Nullable PendingQueue[] ofFlow = queues[call.context().flow().ordinal()];
        if (call.shard() >= ofFlow.length) {
            ofFlow = Arrays.copyOf(ofFlow, call.shard() + 1);
            queues[call.context().flow().ordinal()] = ofFlow;
        }
        PendingQueue queue = ofFlow[call.shard()];
        if (queue == null) {
            queue = new PendingQueue(node.loop(), room);
            ofFlow[call.shard()] = queue;
        }
        return queue;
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

    /** One live call's stay in this node. It takes the handler's reply. */
    private final class LiveCall implements Consumer<Reply> {
        private final Call call;
        private final PendingQueue queue;
        private final Consumer<Reply> done;

        LiveCall(Call call, PendingQueue queue, Consumer<Reply> done) {
            this.call = call;
            this.queue = queue;
            this.done = done;
        }

        @Override
        public void accept(Reply reply) {
            if (reply instanceof Reply.Refused(Cause cause)
                    && accepted()
                    && !call.context().feedback().wasSentOn()) {
                holdOrRefuse(cause);
            } else {
                done.accept(reply);
            }
        }

        /** Whether it is too late for a quick refusal, and not too late for an answer. */
        boolean accepted() {
            long now = node.loop().nanos();
            return call.context().refuseBy().expiredAt(now)
                    && !call.context().deadline().expiredAt(now);
        }

        /** The call goes on marked as a retry, so that the tiers below count it within the same room. */
        void holdOrRefuse(Cause ifFull) {
            Call marked = new Call(call.context().asRetry(), call.shard(), call.body());
            if (!hold(() -> start(marked, this, node.loop().nanos()))) {
                refuse(call.context(), ifFull, done);
            }
        }

        private boolean hold(Runnable task) {
            boolean holds = queue.hold(call.context().deadline(), call.body().length, task);
            if (holds) {
                held.labelValues(call.context().flow().label()).inc();
            }
            return holds;
        }
    }
}
