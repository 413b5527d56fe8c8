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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RivalPoliciesTest {
    private static final Reply ANSWER = new Reply.Answer(new byte[0]);
    private static final Reply REFUSED = new Reply.Refused(Cause.UNAVAILABLE);

    private final ManualLoop loop = new ManualLoop();
    private final List<Call> sent = new ArrayList<>();
    private final List<Consumer<Reply>> waiting = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private final Service wire = (call, done) -> {
        sent.add(call);
        waiting.add(done);
    };

    @Test
    void naiveTurnsOneAttemptIntoNineAtASilentLedgerAndCarriesNoDeadline() {
        Service gateway = route(new NaivePolicy(), Tier.GATEWAY, route(new NaivePolicy(), Tier.PRICING, wire));
        call(gateway, 1);
        loop.advance(Duration.ofSeconds(10));

        assertThat(sent).hasSize(9).noneMatch(call -> call.context().deadline().expiredAt(loop.nanos()));
        assertThat(replies).singleElement().isInstanceOf(Reply.Unknown.class);
    }

    @Test
    void naiveDoesNotCallAnAttemptRefusedWhileOneOfItsTriesIsInDoubt() {
        call(route(new NaivePolicy(), Tier.GATEWAY, wire), 1);
        loop.advance(Duration.ofMillis(1_200));
        waiting.get(1).accept(REFUSED);
        loop.advance(NaivePolicy.BACKOFF);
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
            loop.advance(Duration.ofSeconds(2));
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

    private Service route(Policy policy, Tier from, Service next) {
        return policy.outbound(new FakeNode(from, loop), Tier.LEDGER, Flow.PAYMENT, 0, next);
    }

    private void call(Service route, int times) {
        for (int i = 0; i < times; i++) {
            CallContext context = CallContext.of(Flow.PAYMENT, Deadline.after(Duration.ofSeconds(2), loop), Trace.NONE);
            route.call(new Call(context, 0, new byte[0]), replies::add);
        }
    }
}
