package dev.tallowpay.policies.rivals;

import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Calls simply wait until their deadline: for a place under the limit of {@link NetflixPolicy#aimd}, and for a peer,
 * as with gRPC's wait-for-ready. The earliest deadline goes first, so a patient backlog keeps no hurried caller out.
 * Nothing paces the backlog but the limit.
 */
public final class WaitingPolicy extends RivalPolicy {
    /** For each route. Enough for a 4 s stall at 50,000 calls a second. */
    private static final int MAX_WAITING = 200_000;

    private static final Duration RECHECK = Duration.ofMillis(10);

    /** Under overload every call leaves the queue this close to its deadline. With 50 ms, nearly none was then in time. */
    private static final long LEAST_USEFUL_NANOS = Duration.ofMillis(500).toNanos();

    @Override
    Service guard(Node node, Flow flow, Service wire) {
        SimpleLimiter<Call> limiter = NetflixPolicy.aimd().limiter(node);
        showLimit(node, flow, limiter::getLimit);
        return new Queue(node.loop(), limiter, wire);
    }

    private record Waiter(Call call, long dropAt, Consumer<Reply> done) {}

    private static final class Queue implements Service {
        private final PriorityQueue<Waiter> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiter::dropAt));
        private final Loop loop;
        private final Limiter<Call> limiter;
        private final Service wire;
        private boolean peerless;
        private boolean draining;
        private boolean recheckDue;

        Queue(Loop loop, Limiter<Call> limiter, Service wire) {
            this.loop = loop;
            this.limiter = limiter;
            this.wire = wire;
        }

        @Override
        public void call(Call call, Consumer<Reply> done) {
            if (waiting.size() >= MAX_WAITING) {
                done.accept(new Reply.Refused(Cause.OVERLOADED));
                return;
            }
            long now = loop.nanos();
            long leftNanos = call.context().deadline().remainingNanos(now);
            waiting.add(new Waiter(call, now + leftNanos - Math.min(LEAST_USEFUL_NANOS, leftNanos / 4), done));
            drain();
        }

        private void drain() {
            if (draining) {
                return;
            }
            draining = true;
            for (Waiter next = waiting.peek(); next != null; next = waiting.peek()) {
                if (next.dropAt() < loop.nanos()) {
                    // A timeout, as gRPC's DEADLINE_EXCEEDED is. Calling it a refusal would make it a slow one.
                    waiting.remove().done().accept(new Reply.Unknown(Cause.EXPIRED));
                    continue;
                }
                Limiter.Listener permit =
                        peerless ? null : limiter.acquire(next.call()).orElse(null);
                if (permit == null) {
                    recheckSoon();
                    break;
                }
                send(waiting.remove(), permit);
            }
            draining = false;
        }

        private void send(Waiter waiter, Limiter.Listener permit) {
            wire.call(waiter.call(), reply -> {
                if (reply instanceof Reply.Refused(Cause cause)
                        && (cause == Cause.UNAVAILABLE || cause == Cause.STALLED)) {
                    permit.onIgnore();
                    peerless = true;
                    waiting.add(waiter);
                    recheckSoon();
                    return;
                }
                NetflixPolicy.release(permit, reply);
                waiter.done().accept(reply);
                drain();
            });
        }

        private void recheckSoon() {
            if (!recheckDue) {
                recheckDue = true;
                loop.after(RECHECK, () -> {
                    recheckDue = false;
                    peerless = false;
                    drain();
                });
            }
        }
    }
}
