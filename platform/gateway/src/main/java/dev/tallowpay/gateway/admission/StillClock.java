package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;

/** A clock that stands still while one attempt is decided. The decision reads it some twenty times, at 30 ns each. */
final class StillClock implements Clock {
    private final Clock real;
    private boolean stopped;
    private long latest;

    StillClock(Clock real) {
        this.real = real;
        this.latest = real.nanos();
    }

    /** Or at a later time that it has shown already. */
    void stopAt(long now) {
        latest = now - latest > 0 ? now : latest;
        stopped = true;
    }

    void release() {
        stopped = false;
    }

    @Override
    public long nanos() {
        if (!stopped) {
            latest = real.nanos();
        }
        return latest;
    }
}
