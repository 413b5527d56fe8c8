package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Works through a lane's tasks as fast as the cluster answers.
 *
 * <p>A gateway admits retries only in proportion to first attempts, and the harness's own requests get no
 * favours. So a batch narrows its window at the first refusal, and a task that waits to retry gives its
 * place to a new one: a window full of retries would have nothing to pay for them.
 */
final class Batch {
    private static final int NARROWEST_WINDOW = 4;
    private static final int WIDEST_WINDOW = 512;
    private static final int MAX_SET_BACK = 2_048;
    private static final double WIDENING_PER_ROUND = 2;
    private static final double NARROWING = 0.6;
    private static final long NARROWING_GAP_NANOS = MILLISECONDS.toNanos(20);
    private static final long PATIENCE_NANOS = SECONDS.toNanos(60);

    /** Ends, later, with one call of {@link #done} or {@link #fail}. */
    interface Task {
        void start(Batch batch);
    }

    final Lane lane;
    final DeadGateways dead;

    private final Iterator<Task> tasks;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private double window = NARROWEST_WINDOW;
    private boolean filling;
    private int running;
    private int setBack;
    private long narrowedAt = System.nanoTime();
    private long answeredAt = narrowedAt;

    private Batch(Lane lane, Iterator<Task> tasks) {
        this.lane = lane;
        this.tasks = tasks;
        dead = new DeadGateways(lane.gateways(), lane.random);
    }

    /** Completes after the last task, or fails with the first that fails. */
    static CompletableFuture<Void> run(Lane lane, Stream<Task> tasks) {
        Batch batch = new Batch(lane, tasks.iterator());
        batch.fill();
        return batch.finished;
    }

    void ask(Ask ask, Consumer<Body> then) {
        new Chore(this, ask, then, () -> {}).fire();
    }

    /** Like {@link #ask}, but a 400 is an answer too. */
    void guess(Ask ask, Consumer<Body> then) {
        new Chore(this, ask, then, () -> {}).taking(400).fire();
    }

    void done() {
        running--;
        fill();
    }

    void fail(String why) {
        finished.completeExceptionally(new IOException(why));
    }

    /** A request has failed, for the first time or again. Returns whether it is worth another try. */
    boolean setBack(boolean first) {
        long now = System.nanoTime();
        if (first) {
            setBack++;
            if (now - narrowedAt > NARROWING_GAP_NANOS) {
                narrowedAt = now;
                window = Math.max(NARROWEST_WINDOW, window * NARROWING);
            }
        }
        return now - answeredAt < PATIENCE_NANOS && !finished.isDone();
    }

    void answered(boolean wasSetBack) {
        setBack -= wasSetBack ? 1 : 0;
        answeredAt = System.nanoTime();
        window = Math.min(WIDEST_WINDOW, window + WIDENING_PER_ROUND / window);
    }

    void fill() {
        // With no gateway to connect to, a task fails as it starts, and asks for the next from inside this loop.
        if (filling) {
            return;
        }
        filling = true;
        while (running - setBack < window && setBack < MAX_SET_BACK && !finished.isDone() && tasks.hasNext()) {
            running++;
            tasks.next().start(this);
        }
        filling = false;
        if (running == 0) {
            finished.complete(null);
        }
    }
}
