package dev.tallowpay.cluster.cut;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does one step for every shard at once. */
final class Shards {
    interface Step<T> {
        T run(int shard) throws IOException;
    }

    private Shards() {}

    /** Lets every step end before it throws the first failure, so that nothing runs on behind the caller's back. */
    static <T> List<T> each(int shards, Step<T> step) throws IOException {
        List<Future<T>> steps = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            for (int shard = 0; shard < shards; shard++) {
                int own = shard;
                steps.add(threads.submit(() -> step.run(own)));
            }
        }
        for (Future<T> ended : steps) {
            if (ended.state() == Future.State.FAILED) {
                throw ended.exceptionNow() instanceof IOException failure
                        ? failure
                        : new IOException(ended.exceptionNow());
            }
        }
        return steps.stream().map(Future::resultNow).toList();
    }
}
