package dev.tallowpay.gateway.api;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Takes tasks from one loop to another, in order and a turn's worth at a time: a wake-up costs as much as ten requests. */
final class Mailbox implements Executor {
    /** So that the other loop can begin on a long turn's work before that turn ends. */
    static final int BATCH = 256;

    /** A few batches of each helper are on their way at a time. */
    private static final long BATCH_BYTES = Runtime.getRuntime().maxMemory() / 1_024;

    /** A task that brings a request's body along. */
    interface Laden extends Runnable {
        int bytes();
    }

    private final Loop from;
    private final Executor to;
    private List<Runnable> batch = new ArrayList<>();
    private long bytes;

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
        bytes += task instanceof Laden laden ? laden.bytes() : 0;
        if (batch.size() == BATCH || bytes >= BATCH_BYTES) {
            send();
        }
    }

    private void send() {
        List<Runnable> sent = batch;
        if (!sent.isEmpty()) {
            batch = new ArrayList<>(sent.size());
            bytes = 0;
            to.execute(() -> sent.forEach(Runnable::run));
        }
    }
}
