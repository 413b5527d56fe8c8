package dev.tallowpay.gateway.bench;

import dev.tallowpay.domain.Receipt;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import java.util.List;
import java.util.function.Consumer;

/** An edge that costs nothing itself, and asks of a request what the real one would. */
record StubEdge(boolean refuses, boolean parsesFirst, boolean dismisses) implements Edge {
    private static final Verdict REFUSAL = new Verdict(new Reply.Refused(Cause.STALLED), 1_500_000_000, "t".repeat(32));
    private static final Verdict RECEIPT = TestGateway.answer(Response.newBuilder()
            .setRequestId("r".repeat(16))
            .setReceipt(Receipt.newBuilder().setOrderId("o".repeat(32)).setTotal(2598)));

    StubEdge(List<String> options) {
        this(options.contains("refuse"), options.contains("parsed"), options.contains("unread"));
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        done.accept(refuses || attempt.body().length == 0 ? REFUSAL : RECEIPT);
    }

    @Override
    public Triage triage(Loop loop) {
        return new Triage() {
            @Override
            public boolean dismisses(long arrivedAt, Deadline deadline) {
                return dismisses;
            }
        };
    }

    @Override
    public boolean turnAway(Head head, Consumer<Verdict> done) {
        if (refuses && !parsesFirst) {
            done.accept(REFUSAL);
        }
        return refuses && !parsesFirst;
    }
}
