package dev.tallowpay.tiers;

import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Service;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A simulated process: a loop that can be frozen or killed. */
final class Host implements Loop {
    private final Time time;
    private final Queue<Runnable> held = new ArrayDeque<>();
    private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
    private boolean frozen;
    private boolean dead;

    @Nullable
    Service handler;

    Host(Time time) {
        this.time = time;
    }

    void freeze() {
        frozen = true;
    }

    void thaw() {
        frozen = false;
        while (!held.isEmpty() && !frozen) {
            turn(held.remove());
        }
    }

    void kill() {
        dead = true;
    }

    boolean running() {
        return !frozen && !dead;
    }

    @Override
    public long nanos() {
        return time.nanos();
    }

    @Override
    public void execute(Runnable task) {
        after(Duration.ZERO, task);
    }

    @Override
    public void after(Duration delay, Runnable task) {
        time.after(delay, () -> turn(task));
    }

    @Override
    public void every(Duration period, Runnable task) {
        after(period, () -> {
            task.run();
            every(period, task);
        });
    }

    @Override
    public void atEndOfTurn(Runnable action) {
        endOfTurn.add(action);
    }

    @Override
    public long previousPoll() {
        return nanos();
    }

    @Override
    public EventLoop netty() {
        throw new UnsupportedOperationException("these tiers have no sockets of their own");
    }

    private void turn(Runnable task) {
        if (dead) {
            return;
        }
        if (frozen) {
            held.add(task);
            return;
        }
        task.run();
        while (!endOfTurn.isEmpty()) {
            endOfTurn.remove().run();
        }
    }
}
