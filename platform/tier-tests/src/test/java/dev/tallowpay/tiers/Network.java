package dev.tallowpay.tiers;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** Keeps the promises of a node's dependencies: a call is sent once, starts only in time, and ends by its deadline. */
final class Network {
    private final Random random;

    /** The share of calls, and of replies, that vanish. */
    double loss;

    /** The share that is held up for as long as two seconds. */
    double stragglers;

    /** Added to every message. */
    Duration delay = Duration.ZERO;

    /** Added to the next message only. */
    Duration nextDelay = Duration.ZERO;

    /** If not zero, all messages take turns on one link of this speed. */
    long nanosPerByte;

    /** The longest that one message has kept that link to itself. */
    Duration longestTurn = Duration.ZERO;

    /** Callers, each with a callee that its calls do not reach. */
    final Set<List<Host>> cut = new HashSet<>();

    private long linkFreeAt;

    Network(Random random) {
        this.random = random;
    }

    void call(Host from, Host to, Call call, Consumer<Reply> done) {
        long remaining = call.context().deadline().remainingNanos(from.nanos());
        if (remaining <= 0) {
            done.accept(new Reply.Refused(Cause.EXPIRED));
            return;
        }
        boolean[] ended = {false};
        Consumer<Reply> end = reply -> {
            if (!ended[0]) {
                ended[0] = true;
                done.accept(reply);
            }
        };
        from.after(Duration.ofNanos(remaining), () -> end.accept(new Reply.Unknown(Cause.EXPIRED)));
        if (cut.contains(List.of(from, to))) {
            return;
        }
        carry(to, call.body().length, () -> {
            if (!call.context().deadline().expiredAt(to.nanos())) {
                Objects.requireNonNull(to.handler)
                        .call(
                                call,
                                reply -> carry(
                                        from,
                                        reply instanceof Reply.Answer(byte[] body) ? body.length : 0,
                                        () -> end.accept(reply)));
            }
        });
    }

    private long onTheLink(long now, int bytes) {
        if (nanosPerByte == 0) {
            return 0;
        }
        longestTurn = Duration.ofNanos(Math.max(longestTurn.toNanos(), bytes * nanosPerByte));
        linkFreeAt = Math.max(linkFreeAt, now) + bytes * nanosPerByte;
        return linkFreeAt - now;
    }

    private void carry(Host to, int bytes, Runnable arrival) {
        if (random.nextDouble() >= loss) {
            long longest = random.nextDouble() < stragglers ? 2_000_000_000 : 2_000_000;
            to.after(
                    delay.plus(nextDelay).plusNanos(onTheLink(to.nanos(), bytes) + random.nextLong(100_000, longest)),
                    arrival);
            nextDelay = Duration.ZERO;
        }
    }
}
