package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;

/** A clock that stands still while one attempt is decided. The decision reads it some twenty times, at 30 ns each. */
final class StillClock implements Clock {
    private final Clock real;
    private boolean stopped;
    private long stoppedAt;

    StillClock(Clock real) {
        this.real = real;
    }

    void stopAt(long now) {
        stoppedAt = now;
        stopped = true;
    }

    void release() {
        stopped = false;
    }

    @Override
    public long nanos() {
        return stopped ? stoppedAt : real.nanos();
    }
}
