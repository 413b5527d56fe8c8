package dev.tallowpay.gateway.admission;

import dev.tallowpay.domain.CreditWait;
import dev.tallowpay.domain.Request;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.admission.Job;
import dev.tallowpay.overload.admission.Reason;
import dev.tallowpay.overload.admission.Send;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Feedback;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.LongCalls;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.rpc.wire.FieldReader;
import java.util.function.Consumer;

/** Carries one attempt to the pricing tier whenever admission says so, and turns its end into a {@link Verdict}. */
final class Forwarding implements Job {
    /**
     * What all attempts share.
     *
     * @param onRefusal runs after a tier's refusal, which may have left the attempt waiting
     */
    record Way(
            StillClock clock,
            Clock roughClock,
            Service pricing,
            CreditWait credits,
            WorkObserver observer,
            EdgeMetrics metrics,
            Runnable onRefusal) {
        Way(Node node, StillClock clock, EdgeMetrics metrics, Runnable onRefusal) {
            this(
                    clock,
                    node.loop().roughClock(),
                    new LongCalls(
                            node.dependency(Tier.PRICING), Runtime.getRuntime().maxMemory()),
                    new CreditWait(node),
                    node.observer(),
                    metrics,
                    onRefusal);
        }
    }

    /** Its head, its callbacks and its stream or connection's state, rounded up. */
    private static final int BYTES_BESIDE_BODY = 640;

    private static final int LINES_PER_WEIGHT = 16;

    private final Way way;
    private final Head head;
    private final Claim claim;
    private final Trace trace;
    private final byte[] body;
    private final int keptBytes;
    private final boolean funding;
    private final Cancellation cancellation;
    private final Consumer<Verdict> done;

    /** @param behind whether requests queue in this gateway's sockets */
    Forwarding(Way way, Attempt attempt, boolean behind, Consumer<Verdict> done) {
        this.way = way;
        this.head = attempt.head();
        this.claim = new Claim(head.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT, behind);
        this.trace = attempt.trace();
        this.body = attempt.body();
        this.funding = head.flow() == Flow.PAYMENT && FieldReader.has(body, Request.FUND_FIELD_NUMBER);
        this.keptBytes = attempt.keptBytes();
        this.cancellation = attempt.cancellation();
        this.done = done;
    }

    static Reason reasonOf(Cause cause) {
        return Reason.valueOf(cause.name());
    }

    @Override
    public Arrival arrival() {
        return head;
    }

    @Override
    public Claim claim() {
        return claim;
    }

    @Override
    public int bytes() {
        return BYTES_BESIDE_BODY + keptBytes + body.length;
    }

    @Override
    public boolean cancelled() {
        return cancellation.cancelled();
    }

    @Override
    public void queued() {
        way.metrics.queued(head.flow());
    }

    @Override
    public void refuse(Reason reason, Hint hint) {
        end(new Verdict(new Reply.Refused(Cause.valueOf(reason.name())), hint));
    }

    @Override
    public void timedOut(Hint hint) {
        end(new Verdict(new Reply.Unknown(Cause.EXPIRED), hint));
    }

    @Override
    public void send(Send send) {
        Deadline deadline = head.workDeadline();
        Deadline refuseBy = send.waitsIfRefused() ? deadline : CallContext.refuseByFor(head.arrivedAt());
        var feedback = new Feedback();
        feedback.takenAt(head.arrivedAt());
        var context = new CallContext(
                head.flow(),
                deadline,
                refuseBy,
                trace,
                send.retry(),
                send.outsideBudget(),
                feedback,
                send.room(),
                head.tokenKey());
        way.observer.started(WorkObserver.Work.HANDLER, context, way.clock.nanos());
        way.pricing.call(new Call(context, head.shard(), body), new Sent(send, context));
    }

    private void end(Verdict verdict) {
        way.metrics.ended(head.flow(), verdict);
        done.accept(verdict);
    }

    /** Takes the reply to one send. */
    private final class Sent implements Consumer<Reply> {
        private final Send send;
        private final CallContext context;

        Sent(Send send, CallContext context) {
            this.send = send;
            this.context = context;
        }

        @Override
        public void accept(Reply reply) {
            Feedback feedback = context.feedback();
            send.allowed(feedback.retryShare(), reply instanceof Reply.Answer);
            if (!(reply instanceof Reply.Refused) && funding) {
                // It reads its order, and then writes to two shards.
                send.callsAgain();
                send.callsAgain();
            }
            switch (reply) {
                case Reply.Answer answer -> answered(answer, feedback.landedBy(way.clock));
                case Reply.Unknown _ -> end(new Verdict(reply, send.unknown()));
                case Reply.Refused(Cause cause) -> {
                    send.refused(reasonOf(cause), feedback.wasSentOn());
                    way.onRefusal.run();
                }
            }
        }

        private void answered(Reply.Answer answer, long landedAt) {
            switch (Responses.postponement(answer)) {
                case TOO_EARLY -> done.accept(new Verdict(answer, send.tooEarly(landedAt)));
                case MERCHANT_AWAY -> {
                    if (send.waitsInstead(landedAt)) {
                        way.onRefusal.run();
                    } else {
                        done.accept(new Verdict(answer, send.postponed(landedAt)));
                    }
                }
                case NO_HISTORY -> done.accept(new Verdict(answer, send.postponed(landedAt)));
                case NONE -> {
                    way.clock.stopAt(way.roughClock.nanos());
                    send.answered(landedAt, Responses.replayed(answer));
                    way.clock.release();
                    if (CreditWait.isNeededBy(answer)) {
                        send.callsAgain();
                        way.credits.await(answer, context, this::credited);
                    } else {
                        done.accept(new Verdict(answer, 0, null));
                    }
                }
            }
        }

        private void credited(Reply reply) {
            end(reply instanceof Reply.Answer ? new Verdict(reply, 0, null) : new Verdict(reply, send.unconfirmed()));
        }
    }
}
