package dev.tallowpay.policies.rivals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RivalPoliciesTest {
    private static final Reply ANSWER = new Reply.Answer(new byte[0]);
    private static final Reply REFUSED = new Reply.Refused(Cause.UNAVAILABLE);

    private final VirtualTime time = new VirtualTime();
    private final VirtualLoop loop = new VirtualLoop(time);
    private final List<Call> sent = new ArrayList<>();
    private final List<Consumer<Reply>> waiting = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private final Service wire = (call, done) -> {
        sent.add(call);
        Consumer<Reply> once = firstReplyTo(done);
        waiting.add(once);
        loop.after(
                Duration.ofNanos(call.context().deadline().remainingNanos(loop.nanos())),
                () -> once.accept(new Reply.Unknown(Cause.EXPIRED)));
    };

    @Test
    void naiveTurnsOneAttemptIntoNineAtASilentLedger() {
        Service pricing = route(new NaivePolicy(), Tier.PRICING, wire);
        call(route(new NaivePolicy(), Tier.GATEWAY, pricing), 1);
        time.pass(Duration.ofSeconds(10));

        assertThat(sent).hasSize(9);
        assertThat(replies).singleElement().isInstanceOf(Reply.Unknown.class);
    }

    @Test
    void onlyARivalWithDeadlinesDropsACallThatWaitedTooLong() {
        Call stale = new Call(CallContext.of(Flow.PAYMENT, new Deadline(-1), Trace.NONE), 0, new byte[0]);
        FakeNode ledger = new FakeNode(Tier.LEDGER, loop);

        NetflixPolicy.aimd().inbound(ledger, wire).call(stale, replies::add);
        assertThat(replies).containsExactly(new Reply.Refused(Cause.EXPIRED));

        new NaivePolicy().inbound(ledger, wire).call(stale, replies::add);
        assertThat(sent).hasSize(1);
    }

    @Test
    void naiveDoesNotCallAnAttemptRefusedWhileOneOfItsTriesIsInDoubt() {
        call(route(new NaivePolicy(), Tier.GATEWAY, wire), 1);
        time.pass(Duration.ofMillis(1_200));
        waiting.get(1).accept(REFUSED);
        time.pass(NaivePolicy.BACKOFF);
        waiting.get(2).accept(REFUSED);
        waiting.get(0).accept(ANSWER);

        assertThat(replies).singleElement().isInstanceOf(Reply.Unknown.class);
    }

    @Test
    void resilience4jAtItsDefaultsAllows25CallsAndOpensAfter100Failures() {
        Service route = route(Resilience4jPolicy.defaults(), Tier.GATEWAY, wire);
        call(route, 26);
        assertThat(replies).containsExactly(new Reply.Refused(Cause.OVERLOADED));

        for (int round = 0; round < 4; round++) {
            time.pass(Duration.ofSeconds(2));
            call(route, 25);
        }
        assertThat(sent).hasSize(100);
        assertThat(replies).last().isEqualTo(new Reply.Refused(Cause.STALLED));
    }

    @Test
    void netflixCarriesTheDeadlineAndRaisesABusyLimitWithEachAnswer() {
        Service route = route(NetflixPolicy.aimd(), Tier.GATEWAY, wire);
        call(route, 5_000);
        int initialLimit = sent.size();
        waiting.getLast().accept(ANSWER);
        call(route, 5_000);

        assertThat(sent).hasSize(initialLimit + 2);
        assertThat(sent.getFirst().context().deadline()).isEqualTo(Deadline.after(Duration.ofSeconds(2), loop));
    }

    @Test
    void waitingHoldsWhatIsOverTheLimitAndServesTheEarliestDeadlineFirst() {
        Service route = route(new WaitingPolicy(), Tier.GATEWAY, wire);
        for (int i = 0; i < 600; i++) {
            route.call(callWith(Duration.ofSeconds(30)), replies::add);
        }
        Call hurried = callWith(Duration.ofSeconds(2));
        route.call(hurried, replies::add);
        assertThat(replies).isEmpty();
        assertThat(sent).hasSize(500);

        waiting.getFirst().accept(ANSWER);
        assertThat(sent.get(500)).isSameAs(hurried);
    }

    @Test
    void waitingOutlastsAnAbsentPeerButNotItsDeadline() {
        long backAt = loop.nanos() + Duration.ofSeconds(4).toNanos();
        Service route = route(
                new WaitingPolicy(), Tier.PRICING, (_, done) -> done.accept(loop.nanos() < backAt ? REFUSED : ANSWER));
        route.call(callWith(Duration.ofSeconds(30)), replies::add);
        route.call(callWith(Duration.ofSeconds(2)), replies::add);

        time.pass(Duration.ofSeconds(2));
        assertThat(replies).containsExactly(new Reply.Unknown(Cause.EXPIRED));
        time.pass(Duration.ofMillis(2_100));
        assertThat(replies).endsWith(ANSWER);
    }

    @Test
    void aRetryBudgetIsSharedByTheGatewayAndDevicesAndIsNotSavedUp() {
        Service route = route(new RetryBudgetPolicy(), Tier.GATEWAY, (call, done) -> {
            sent.add(call);
            done.accept(REFUSED);
        });
        for (int millis = 0; millis < 5_000; millis++) {
            Call first = callWith(Duration.ofSeconds(2));
            route.call(first, replies::add);
            route.call(new Call(first.context().asRetry(), 0, first.body()), replies::add);
            time.pass(Duration.ofMillis(1));
        }
        time.pass(Duration.ofSeconds(1));

        assertThat(sent).hasSizeBetween(5_800, 6_000);
        assertThat(replies).hasSize(10_000).contains(new Reply.Refused(Cause.RETRY_BUDGET));
    }

    private Call callWith(Duration budget) {
        return new Call(CallContext.of(Flow.PAYMENT, Deadline.after(budget, loop), Trace.NONE), 0, new byte[0]);
    }

    private static Consumer<Reply> firstReplyTo(Consumer<Reply> done) {
        AtomicBoolean ended = new AtomicBoolean();
        return reply -> {
            if (!ended.getAndSet(true)) {
                done.accept(reply);
            }
        };
    }

    private Service route(Policy policy, Tier from, Service next) {
        return policy.outbound(new FakeNode(from, loop), Tier.LEDGER, Flow.PAYMENT, 0, next);
    }

    private void call(Service route, int times) {
        for (int i = 0; i < times; i++) {
            route.call(callWith(Duration.ofSeconds(2)), replies::add);
        }
    }
}
