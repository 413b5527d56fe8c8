package dev.tallowpay.gateway.kit;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Loop;
import java.util.function.Consumer;
import java.util.function.Function;

/** An edge that refuses unread whatever has an {@code Attempt} header, and answers the rest at once. */
public record DismissingEdge(Function<Attempt, Verdict> verdicts) implements Edge {
    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        done.accept(verdicts.apply(attempt));
    }

    @Override
    public Triage triage(Loop loop) {
        return new Triage() {
            @Override
            public boolean dismisses(long arrivedAt, Deadline deadline) {
                return true;
            }
        };
    }
}
