package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongCallsTest {
    private static final Reply REFUSED = new Reply.Refused(Cause.OVERLOADED);

    private final Queue<Consumer<Reply>> inProgress = new ArrayDeque<>();
    private final List<Reply> replies = new ArrayList<>();
    private final LongCalls calls = new LongCalls((_, done) -> inProgress.add(done), 32 << 20);

    @Test
    void longCallsTakeASixteenthOfTheHeapAndHoldUpNoOthers() {
        IntStream.range(0, 129).forEach(_ -> call(Flow.PAYMENT, 16 << 10));
        call(Flow.PAYMENT, 300);
        call(Flow.SETTLEMENT, 1 << 20);
        assertThat(replies).containsExactly(REFUSED);
        assertThat(inProgress).hasSize(130);

        Reply unknown = new Reply.Unknown(Cause.EXPIRED);
        inProgress.remove().accept(unknown);
        call(Flow.PAYMENT, 16 << 10);
        assertThat(replies).containsExactly(REFUSED, unknown);
    }

    private void call(Flow flow, int bytes) {
        calls.call(new Call(CallContext.of(flow, new Deadline(0), Trace.NONE), 0, new byte[bytes]), replies::add);
    }
}
