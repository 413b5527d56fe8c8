package dev.tallowpay.gateway.api;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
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

    private final @Nullable Loop loop;
    private final List<ArrayDeque<Runnable>> queues =
            Stream.of(Stage.values()).map(_ -> new ArrayDeque<Runnable>()).toList();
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
        queues.get(stage.ordinal()).add(task);
        waiting++;
        if (!awaitsEndOfTurn) {
            awaitsEndOfTurn = true;
            loop.atEndOfTurn(endTurn);
        }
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
                for (int stage = 0; stage < queues.size(); stage++) {
                    run(queues.get(stage));
                }
            }
        } finally {
            running = false;
        }
    }

    private void run(ArrayDeque<Runnable> queue) {
        for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
            waiting--;
            task.run();
        }
    }

    private void endTurn() {
        finish();
        awaitsEndOfTurn = false;
    }
}
