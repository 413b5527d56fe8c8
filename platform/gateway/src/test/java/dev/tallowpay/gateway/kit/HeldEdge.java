package dev.tallowpay.gateway.kit;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An edge that keeps each attempt until the test answers it. */
public final class HeldEdge implements Edge {
    public record Held(Attempt attempt, Consumer<Verdict> done) {
        public void answer(TestGateway gateway, Verdict verdict) {
            gateway.loop().execute(() -> done.accept(verdict));
        }

        public void apply(TestGateway gateway) {
            answer(gateway, TestGateway.receipt(attempt));
        }
    }

    private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        held.add(new Held(attempt, done));
    }

    public Held next() throws InterruptedException {
        return requireNonNull(held.poll(30, TimeUnit.SECONDS), "no attempt came");
    }

    public int waiting() {
        return held.size();
    }
}
