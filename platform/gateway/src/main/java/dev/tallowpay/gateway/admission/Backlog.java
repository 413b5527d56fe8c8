package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The attempts of one flow that wait at this gateway, in a queue for each shard, and when each of them leaves. */
final class Backlog {
    /** Where waiting attempts go. */
    interface Outlet {
        /** Whether one more may be sent that no first attempt has paid for. If so, it is counted. */
        boolean hasSpare();

        /** Whether one more may be sent from a queue that is {@linkplain WaitQueue#stuck stuck}. If so, it is counted. */
        boolean hasRoomForStuck(int shard);

        /** Whether first attempts have stopped, so that nothing will pay for those who wait. */
        boolean deserted();

        /** Whether they have only gone to other gateways. */
        boolean callersMoved();

        /**
         * Sends the job, and then ends it or {@linkplain #putBack puts it back}, at once or later.
         *
         * @param spare whether it takes only capacity that nobody else wants
         * @param trial whether it goes to find out if a closed path has opened
         */
        void release(Job job, boolean spare, boolean trial);

        void refuse(Job job, Cause cause);
    }

    /** How often a queue whose way was blocked is tried again, if no arrival tries it. */
    private static final Duration TICK = Duration.ofMillis(10);

    /** A sweep looks at every attempt, so it is rare, and takes out those that would expire before the next. */
    private static final long SWEEP_NANOS = Duration.ofMillis(250).toNanos();

    /** After so many ticks without a first attempt it is the callers who have stopped, and not this process. */
    private static final int DESERTED_TICKS = 10;

    private final Loop loop;
    private final Clock clock;
    private final ByteAllowance memory;
    private final Outlet outlet;
    private @Nullable WaitQueue<Job>[] queues;

    /** The queues that have been used. */
    private final List<WaitQueue<Job>> all = new ArrayList<>();

    /** Those that take turns at the spare until the next tick. */
    private final ArrayDeque<WaitQueue<Job>> draining = new ArrayDeque<>();

    private boolean ticking;
    private int desertedTicks;
    private long sweptAt;
    private volatile int size;
    private volatile long oldestNanos;

    @SuppressWarnings("unchecked")
    Backlog(Loop loop, Clock clock, int shards, ByteAllowance memory, Outlet outlet) {
        this.loop = loop;
        this.clock = clock;
        this.memory = memory;
        this.outlet = outlet;
        this.sweptAt = clock.nanos();
        this.queues = (WaitQueue<Job>[]) new WaitQueue<?>[shards];
    }

    void growTo(int shards) {
        queues = Arrays.copyOf(queues, shards);
    }

    /** Whether such a refusal shows a path that is closed, and not merely full. */
    static boolean closes(Cause cause) {
        return cause == Cause.STALLED || cause == Cause.UNAVAILABLE;
    }

    boolean occupied(int shard) {
        WaitQueue<Job> queue = queues[shard];
        return queue != null && queue.size() > 0;
    }

    /** See {@link WaitQueue#urgent}. */
    boolean urgent(int shard) {
        WaitQueue<Job> queue = queues[shard];
        return queue != null && queue.urgent();
    }

    boolean closed(int shard) {
        return queueOf(shard).closed();
    }

    void pathClosed(int shard) {
        queueOf(shard).pathClosed();
    }

    void pathOpen(int shard) {
        WaitQueue<Job> queue = queues[shard];
        if (queue != null) {
            queue.pathOpen();
        }
    }

    /** @param usualPerSecond the flow's usual rate, over all shards */
    WaitQueue.Offer offer(Job job, double usualPerSecond) {
        keepTicking();
        return queueOf(job.head().shard()).offer(job, usualPerSecond / queues.length);
    }

    /** For a job that was released and did nothing. */
    void putBack(Job job, Cause cause) {
        WaitQueue<Job> queue = queueOf(job.head().shard());
        if (closes(cause)) {
            queue.pathClosed();
        }
        if (job.deadline().expiredAt(clock.nanos() + SWEEP_NANOS)) {
            outlet.refuse(job, Cause.EXPIRED);
            return;
        }
        queue.putBack(job);
        keepTicking();
    }

    /** Sends the next of this shard, whose send has been paid for. */
    void releaseOne(int shard) {
        release(queueOf(shard), false);
    }

    void releaseSpare() {
        release(outlet::hasSpare);
    }

    private void release(BooleanSupplier paid) {
        for (WaitQueue<Job> queue = draining.poll(); queue != null; queue = draining.poll()) {
            if (queue.size() > 0 && !paid.getAsBoolean()) {
                draining.addFirst(queue);
                return;
            }
            if (release(queue, true)) {
                draining.addLast(queue);
            }
        }
    }

    /** Says whether the queue is worth trying again at once. */
    private boolean release(WaitQueue<Job> queue, boolean spare) {
        Job job = queue.next();
        if (job == null) {
            return false;
        }
        if (isOver(job, clock.nanos())) {
            outlet.refuse(job, Cause.EXPIRED);
            return true;
        }
        int left = queue.size();
        boolean trial = queue.closed();
        outlet.release(job, spare, trial);
        return !trial && queue.size() == left;
    }

    private static boolean isOver(Job job, long at) {
        return job.cancellation().cancelled() || job.deadline().expiredAt(at);
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            loop.after(TICK, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long now = clock.nanos();
        if (now - sweptAt >= SWEEP_NANOS - TICK.toNanos()) {
            sweptAt = now;
            refuse(job -> isOver(job, now + SWEEP_NANOS), Cause.EXPIRED);
        }
        desertedTicks = outlet.deserted() ? desertedTicks + 1 : 0;
        if (desertedTicks > DESERTED_TICKS && outlet.callersMoved()) {
            // They are booked, and return to the gateways whose first attempts pay for them.
            refuse(_ -> true, Cause.UNAVAILABLE);
        }
        for (WaitQueue<Job> queue : all) {
            if (queue.size() > 0 && !draining.contains(queue)) {
                draining.addLast(queue);
            }
        }
        // With no traffic left to amplify, only the concurrency limit holds them back.
        release(() -> desertedTicks > DESERTED_TICKS || outlet.hasSpare());
        for (int shard = 0; shard < queues.length; shard++) {
            releaseStuck(shard);
        }
        size = all.stream().mapToInt(WaitQueue::size).sum();
        oldestNanos = all.stream().mapToLong(WaitQueue::oldestNanos).max().orElse(0);
        if (size > 0) {
            keepTicking();
        }
    }

    private void releaseStuck(int shard) {
        WaitQueue<Job> queue = queues[shard];
        boolean moving = true;
        while (moving && queue != null && queue.stuck() && outlet.hasRoomForStuck(shard)) {
            moving = release(queue, true);
        }
    }

    private void refuse(Predicate<Job> which, Cause cause) {
        // A refusal may bring its caller's next attempt, and that a new queue.
        for (WaitQueue<Job> queue : List.copyOf(all)) {
            queue.removeIf(which).forEach(job -> outlet.refuse(job, cause));
        }
    }

    /** As of the last tick. Thread-safe. */
    int size() {
        return size;
    }

    /** As of the last tick. Thread-safe. */
    long oldestNanos() {
        return oldestNanos;
    }

    private WaitQueue<Job> queueOf(int shard) {
        WaitQueue<Job> queue = queues[shard];
        if (queue == null) {
            queue = new WaitQueue<>(clock, memory);
            queues[shard] = queue;
            all.add(queue);
        }
        return queue;
    }
}
