package dev.tallowpay.gateway.api;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Takes tasks from one loop to another, in order and a turn's worth at a time: a wake-up costs as much as ten requests. */
final class Mailbox implements Executor {
    /** So that the other loop can begin on a long turn's work before that turn ends. */
    static final int BATCH = 256;

    private final Loop from;
    private final Executor to;
    private List<Runnable> batch = new ArrayList<>();

    Mailbox(Loop from, Executor to) {
        this.from = from;
        this.to = to;
    }

    /** Call on the first loop. */
    @Override
    public void execute(Runnable task) {
        if (batch.isEmpty()) {
            from.atEndOfTurn(this::send);
        }
        batch.add(task);
        if (batch.size() == BATCH) {
            send();
        }
    }

    private void send() {
        List<Runnable> sent = batch;
        if (!sent.isEmpty()) {
            batch = new ArrayList<>(sent.size());
            to.execute(() -> sent.forEach(Runnable::run));
        }
    }
}
