package dev.tallowpay.policies.broken;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.function.Consumer;

/** Mistakes at the gateway, each made on purpose so that a drill can be seen to catch it. */
public final class BrokenEdges {
    private BrokenEdges() {}

    /** Breaks {@code refusal_final}: a write that timed out may still commit. */
    public static Edge callingTimeoutsRefused(Edge sound) {
        return (attempt, done) -> sound.submit(
                attempt,
                verdict -> done.accept(
                        verdict.reply() instanceof Reply.Unknown unknown
                                ? new Verdict(
                                        new Reply.Refused(unknown.cause()), verdict.retryAfterNanos(), verdict.ticket())
                                : verdict));
    }

    /** Breaks {@code recovery}: the breaker on payments stays open long after the fault has gone. */
    public static Edge withSlowBreaker(Edge sound, Clock clock) {
        return new SlowBreaker(sound, clock);
    }

    private static final class SlowBreaker implements Edge {
        private static final int FAILURES_IN_A_ROW = 100;
        private static final Duration OPEN_FOR = Duration.ofSeconds(30);

        private final Edge sound;
        private final Clock clock;
        private Deadline closesAt;
        private int failures;
        private boolean everAnswered;

        SlowBreaker(Edge sound, Clock clock) {
            this.sound = sound;
            this.clock = clock;
            closesAt = new Deadline(clock.nanos());
        }

        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            if (attempt.head().flow() != Flow.PAYMENT) {
                sound.submit(attempt, done);
                return;
            }
            long now = clock.nanos();
            if (!closesAt.expiredAt(now)) {
                done.accept(new Verdict(new Reply.Refused(Cause.STALLED), closesAt.remainingNanos(now), null));
                return;
            }
            sound.submit(attempt, verdict -> {
                if (verdict.reply() instanceof Reply.Answer) {
                    everAnswered = true;
                    failures = 0;
                } else if (everAnswered && ++failures == FAILURES_IN_A_ROW) {
                    closesAt = Deadline.after(OPEN_FOR, clock);
                }
                done.accept(verdict);
            });
        }
    }
}
