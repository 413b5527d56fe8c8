package dev.tallowpay.overload;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** A simulated server: some workers behind one queue. It can be frozen. */
final class Backend {
    private record Job(long arrivedAt, LongConsumer done) {}

    private final Timeline time;
    private final DoubleSupplier serviceSeconds;
    private final Queue<Job> queue = new ArrayDeque<>();
    private int idleWorkers;
    private double thawsAt;

    Backend(Timeline time, int workers, DoubleSupplier serviceSeconds) {
        this.time = time;
        this.idleWorkers = workers;
        this.serviceSeconds = serviceSeconds;
    }

    void freeze(double at, double seconds) {
        time.after(at - time.seconds(), () -> thawsAt = at + seconds);
    }

    /** Tells {@code done} how long the job was queued. */
    void submit(LongConsumer done) {
        queue.add(new Job(time.nanos(), done));
        dispatch();
    }

    private void dispatch() {
        while (idleWorkers > 0 && !queue.isEmpty()) {
            Job job = queue.remove();
            long queued = time.nanos() - job.arrivedAt;
            if (queued < Traffic.TIMEOUT_SECONDS * 1e9) {
                idleWorkers--;
                time.after(serviceSeconds.getAsDouble(), () -> finish(job, queued));
            }
        }
    }

    private void finish(Job job, long queued) {
        if (time.seconds() < thawsAt) {
            time.after(thawsAt - time.seconds() + 1e-6, () -> finish(job, queued));
            return;
        }
        idleWorkers++;
        job.done.accept(queued);
        dispatch();
    }
}
