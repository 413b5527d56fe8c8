package dev.tallowpay.harness.load;

import dev.tallowpay.harness.load.Batch.Task;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A generator's event loops, as seen from the thread that directs them. */
final class Lanes {
    private final EventLoopGroup group;
    private final List<Lane> lanes = new ArrayList<>();

    Lanes(World world) throws IOException {
        group = new MultiThreadIoEventLoopGroup(
                world.lanes(), new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
        for (int index = 0; index < world.lanes(); index++) {
            lanes.add(new Lane(world, index, group.next()));
        }
        lanes.forEach(Lane::start);
    }

    /** Asks every lane, on its loop, and returns the answers in the lanes' order. */
    <T> List<T> each(Function<Lane, T> question) throws IOException, InterruptedException {
        return await(lane -> CompletableFuture.completedFuture(question.apply(lane)));
    }

    /** Makes something for each lane, on the caller's thread. */
    <T> List<T> forEach(Function<Lane, T> make) {
        return lanes.stream().map(make).toList();
    }

    long sum(ToLongFunction<Lane> question) throws IOException, InterruptedException {
        return each(question::applyAsLong).stream().mapToLong(Long::longValue).sum();
    }

    /** Runs each lane's tasks to the end. */
    void work(Function<Lane, Stream<Task>> tasks) throws IOException, InterruptedException {
        await(lane -> Batch.run(lane, tasks.apply(lane)));
    }

    /** Begins a job on every lane, and waits for all. */
    <T> List<T> await(Function<Lane, CompletableFuture<T>> job) throws IOException, InterruptedException {
        List<CompletableFuture<T>> jobs = lanes.stream()
                .map(lane -> CompletableFuture.completedFuture(lane).thenComposeAsync(job, lane.loop))
                .toList();
        List<T> results = new ArrayList<>();
        try {
            for (Lane lane : lanes) {
                CompletableFuture<T> result = jobs.get(lane.index);
                if (!result.isDone()) {
                    CompletableFuture.anyOf(lane.broken, result).get();
                }
                if (lane.broken.isDone()) {
                    lane.broken.get();
                }
                results.add(result.get());
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IllegalStateException("a load loop failed", e);
        }
        return results;
    }

    /** Stops the loops and closes the history. Returns the number of entries in it. */
    long close() throws IOException {
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        long entries = 0;
        for (Lane lane : lanes) {
            entries += lane.close();
        }
        return entries;
    }
}
