package dev.tallowpay.rpc;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * The {@link Route} in use for one flow and shard. When the roster changes, calls keep to the old route until the new
 * one has made its links, so that the change refuses none. What guards the route lives on, with all that it has learnt.
 */
final class Junction implements Service {
    /** The longest that calls follow an old roster. A node that has been taken off it serves for longer. */
    static final Duration LINGER = Duration.ofSeconds(1);

    private static final Duration RECHECK = Duration.ofMillis(10);

    private final Loop loop;
    private Route current;
    private Route newest;

    Junction(Loop loop, Route first) {
        this.loop = loop;
        this.current = first;
        this.newest = first;
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        current.call(call, done);
    }

    Subset subset() {
        return newest.subset();
    }

    void changeTo(Subset subset) {
        newest = newest.through(subset);
        changeOnceOpen(newest, loop.nanos() + LINGER.toNanos());
    }

    private void changeOnceOpen(Route next, long latest) {
        if (!next.equals(newest)) {
            return;
        }
        if (next.isOpen() || loop.nanos() - latest >= 0) {
            current = next;
        } else {
            loop.after(RECHECK, () -> changeOnceOpen(next, latest));
        }
    }
}
