package dev.tallowpay.policies.rivals;

import dev.tallowpay.rpc.Loop;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A loop whose time moves only when a test says so. */
final class ManualLoop implements Loop {
    private record Timer(long at, Runnable task) {}

    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::at));
    private long now;

    void advance(Duration span) {
        long until = now + span.toNanos();
        while (!timers.isEmpty() && timers.element().at() <= until) {
            Timer timer = timers.remove();
            now = timer.at();
            timer.task().run();
        }
        now = until;
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void after(Duration delay, Runnable task) {
        timers.add(new Timer(now + delay.toNanos(), task));
    }

    @Override
    public void every(Duration period, Runnable task) {
        after(period, () -> {
            task.run();
            every(period, task);
        });
    }

    @Override
    public void execute(Runnable task) {
        after(Duration.ZERO, task);
    }

    @Override
    public void atEndOfTurn(Runnable action) {
        execute(action);
    }

    @Override
    public long previousPoll() {
        return now;
    }

    @Override
    public EventLoop netty() {
        throw new UnsupportedOperationException();
    }
}
