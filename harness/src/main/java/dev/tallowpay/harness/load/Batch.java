package dev.tallowpay.harness.load;

import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Works through a lane's tasks as fast as the cluster answers, with a bounded number under way. */
final class Batch {
    /** Starts small, for a cluster that is cold or tiny, and widens with each answer. */
    private static final int FIRST_WINDOW = 8;

    private static final int WIDEST_WINDOW = 512;
    private static final int ANSWERS_PER_WIDENING = 16;

    /** Ends, later, with one call of {@link #done} or {@link #fail}. */
    interface Task {
        void start(Batch batch);
    }

    private final Lane lane;
    private final Iterator<Task> tasks;
    private final CompletableFuture<Long> finished = new CompletableFuture<>();
    private long completed;
    private int running;

    private Batch(Lane lane, Iterator<Task> tasks) {
        this.lane = lane;
        this.tasks = tasks;
    }

    /** Completes with the number of tasks, or fails with the first that fails. */
    static CompletableFuture<Long> run(Lane lane, Stream<Task> tasks) {
        Batch batch = new Batch(lane, tasks.iterator());
        batch.fill();
        return batch.finished;
    }

    void ask(Ask ask, Consumer<Body> then) {
        if (!finished.isDone()) {
            Chore.start(lane, ask, then, this::fail);
        }
    }

    void done() {
        running--;
        completed++;
        fill();
    }

    void fail(String why) {
        finished.completeExceptionally(new IOException(why));
    }

    private void fill() {
        long window = Math.min(FIRST_WINDOW + completed / ANSWERS_PER_WIDENING, WIDEST_WINDOW);
        while (running < window && !finished.isDone() && tasks.hasNext()) {
            running++;
            tasks.next().start(this);
        }
        if (running == 0) {
            finished.complete(completed);
        }
    }
}
