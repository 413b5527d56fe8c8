package dev.tallowpay.gateway.api;

import dev.tallowpay.rpc.Loop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes a turn's requests through each part of their way together. The whole way is more code than a core's caches hold,
 * so one request after another would find every part cold. Nothing waits beyond its turn. See journal/hyper-threads.md.
 */
public final class Stages {
    enum Stage {
        TOKEN,
        HEAD,
        BODY,
        ADMISSION,
        WORDING,
        ANSWER
    }

    /** Few enough that their data stays in the cache from one stage to the next. */
    static final int BATCH = 64;

    /** A body counts as one more request for each so many of its bytes. */
    private static final int BYTES_PER_REQUEST = 2 << 10;

    private static final int STAGES = Stage.values().length;

    private static final class Batch {
        private Runnable[] tasks = new Runnable[BATCH / 4];
        private int begun;
        private int count;

        void add(Runnable task) {
            if (count == tasks.length) {
                // Arrays.copyOf would make it by reflection.
                Runnable[] more = new Runnable[4 * count];
                System.arraycopy(tasks, 0, more, 0, count);
                tasks = more;
            }
            tasks[count++] = task;
        }
    }

    private final @Nullable Loop loop;

    /** By stage. They are new in each turn, since storing into an array that has grown old costs the collector's barrier. */
    private Batch[] batches = {};

    private final Runnable endTurn = this::endTurn;
    private int waiting;
    private int arrivals;
    private boolean awaitsEndOfTurn;
    private boolean running;

    /** Without a loop, every task runs at once. */
    public Stages(@Nullable Loop loop) {
        this.loop = loop;
    }

    /** The tasks of one stage keep their order. */
    void add(Stage stage, Runnable task) {
        if (loop == null) {
            task.run();
            return;
        }
        if (!awaitsEndOfTurn) {
            awaitsEndOfTurn = true;
            batches = new Batch[STAGES];
            Arrays.setAll(batches, _ -> new Batch());
            loop.atEndOfTurn(endTurn);
        }
        batches[stage.ordinal()].add(task);
        waiting++;
    }

    /** Call before each request. Those that are refused unread count too, or the others would wait for a whole flood. */
    void makeRoom(int bodyBytes) {
        arrivals += 1 + bodyBytes / BYTES_PER_REQUEST;
        if (arrivals > BATCH) {
            finish();
        }
    }

    /** Runs what waits, and whatever that adds. */
    void finish() {
        if (running) {
            return;
        }
        running = true;
        arrivals = 0;
        try {
            while (waiting > 0) {
                for (Batch batch : batches) {
                    run(batch);
                }
            }
        } finally {
            running = false;
        }
    }

    private void run(Batch batch) {
        while (batch.begun < batch.count) {
            waiting--;
            batch.tasks[batch.begun++].run();
        }
        Arrays.fill(batch.tasks, 0, batch.count, null);
        batch.begun = 0;
        batch.count = 0;
    }

    private void endTurn() {
        finish();
        awaitsEndOfTurn = false;
    }
}
