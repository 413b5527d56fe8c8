package dev.tallowpay.gateway.api;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Loop;

/** A clock that is read once in each turn of a loop. That is close enough for metrics and tokens, though not for deadlines. */
public final class TurnClock implements Clock {
    private final Loop loop;
    private long turn;
    private long nanos;

    public TurnClock(Loop loop) {
        this.loop = loop;
        this.turn = loop.previousPoll();
        this.nanos = loop.nanos();
    }

    @Override
    public long nanos() {
        if (loop.previousPoll() != turn) {
            turn = loop.previousPoll();
            nanos = loop.nanos();
        }
        return nanos;
    }
}
