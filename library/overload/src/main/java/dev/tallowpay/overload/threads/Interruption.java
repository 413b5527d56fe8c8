package dev.tallowpay.overload.threads;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Interrupts this thread at a deadline, which is the only way to end a call that blocks it. */
public final class Interruption implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private final Alarm alarm = new Alarm();
    private boolean closed;
    private boolean happened;

    public Interruption(@Nullable Duration timeLeft) {
        alarm.set(timeLeft, this::interrupt);
    }

    /** An interrupt that is already pending is somebody else's, and must stay theirs. */
    private synchronized void interrupt() {
        if (!closed && !thread.isInterrupted()) {
            happened = true;
            thread.interrupt();
        }
    }

    public synchronized boolean happened() {
        return happened;
    }

    /** Leaves no interrupt of its own behind. */
    @Override
    public synchronized void close() {
        closed = true;
        alarm.stop();
        if (happened) {
            Thread.interrupted();
        }
    }
}
