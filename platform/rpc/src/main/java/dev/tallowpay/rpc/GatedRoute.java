package dev.tallowpay.rpc;

import dev.tallowpay.overload.Admission;
import dev.tallowpay.overload.Gate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link Gate} in front of a route, and tells it how each call ended.
 *
 * @param atEdge only there is a route's traffic steady enough to say how much a restarted tier may be given
 */
record GatedRoute(Gate gate, Service wire, boolean atEdge) implements Service {
    private static final Reply STALLED = new Reply.Refused(Cause.STALLED);
    private static final Reply OVERLOADED = new Reply.Refused(Cause.OVERLOADED);
    private static final Reply UNFAIR = new Reply.Refused(Cause.UNFAIR);

    @Override
    public void call(Call call, Consumer<Reply> done) {
        switch (gate.enter(
                call.context().claim(), call.context().probe(), call.context().deadline())) {
            case Gate.Permit permit -> send(call, permit, done);
            case Admission.Refusal refusal -> done.accept(replyTo(refusal));
        }
    }

    @Override
    public @Nullable Reply turnAway(Flow flow, int shard) {
        Admission.Refusal refusal = gate.turnAway();
        return refusal == null ? null : replyTo(refusal);
    }

    private static Reply replyTo(Admission.Refusal refusal) {
        return switch (refusal) {
            case STALLED -> STALLED;
            case OVERLOADED -> OVERLOADED;
            case UNFAIR -> UNFAIR;
        };
    }

    private void send(Call call, Gate.Permit permit, Consumer<Reply> done) {
        Feedback feedback = call.context().feedback();
        wire.call(
                permit.probe() ? new Call(call.context().asProbe(), call.shard(), call.body()) : call,
                new Reporter(permit, atEdge, feedback, feedback.queuedNanos(), done));
    }

    private record Reporter(
            Gate.Permit permit, boolean atEdge, Feedback feedback, long queuedBefore, Consumer<Reply> done)
            implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            switch (reply) {
                case Reply.Answer _ -> permit.answered(feedback.queuedNanos() - queuedBefore);
                case Reply.Refused(Cause cause)
                when cause == Cause.OVERLOADED || cause == Cause.RETRY_BUDGET || cause == Cause.UNFAIR -> permit.shed();
                case Reply.Refused(Cause cause)
                when cause == Cause.KEY_RETIRED -> permit.answered(feedback.queuedNanos() - queuedBefore);
                case Reply.Refused(Cause cause) when atEdge && cause == Cause.UNAVAILABLE -> permit.foundNobody();
                default -> permit.failed();
            }
            done.accept(reply);
        }
    }
}
