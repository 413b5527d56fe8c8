package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/** Tells retries from first attempts as they come in, and books their return as they go out. */
final class Reception {
    /** Assumed of a caller who does not say. */
    private static final long USUAL_PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long SHORTEST_HINT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LEAST_HINT_SPREAD_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final UnansweredIntentions unanswered;
    private final TicketOffice tickets;
    private final SurgeHold surgeHold;

    Reception(Clock clock, UnansweredIntentions unanswered) {
        this.clock = clock;
        this.unanswered = unanswered;
        this.tickets = new TicketOffice(clock);
        this.surgeHold = new SurgeHold(clock);
    }

    Visit recognise(Attempt attempt) {
        if (attempt.ticket() != null) {
            return tickets.redeem(attempt.ticket(), attempt.intention()) ? Visit.BOOKED : Visit.WALK_IN;
        }
        // The same read may well be asked twice, so there a caller's word that it is new is taken.
        boolean newRead = attempt.number() == 1 && !attempt.keyed();
        if (attempt.number() > 1 || (!newRead && unanswered.contains(attempt.intention()))) {
            return Visit.WALK_IN;
        }
        return attempt.number() == 0 && surgeHold.isSurge() ? Visit.WALK_IN : Visit.FIRST;
    }

    Verdict seeOff(Attempt attempt, Visit visit, Path path, Reply reply) {
        if (reply instanceof Reply.Answer) {
            if (visit != Visit.FIRST) {
                unanswered.remove(attempt.intention());
            }
            return new Verdict(reply, 0, null);
        }
        // One slot for each intention at a time, over all gateways: a caller who comes back early cannot fill the book.
        boolean holdsSlot = visit == Visit.WALK_IN && unanswered.contains(attempt.intention());
        if (attempt.keyed() || attempt.number() == 0) {
            unanswered.add(attempt.intention());
        }
        OptionalLong wait = holdsSlot ? OptionalLong.empty() : path.book(patienceLeft(attempt));
        return verdict(attempt, reply, wait, path.backlogNanos());
    }

    /**
     * For an attempt that expired before this gateway could read it. Most such callers have timed out
     * and chosen a time of their own; those who are still listening are spread in the same way, since
     * booking them on top would fill the same seconds twice.
     */
    Verdict afterOwnSilence(Attempt attempt) {
        if (attempt.number() == 0) {
            unanswered.add(attempt.intention());
        }
        long patience = attempt.patienceNanos() > 0
                ? attempt.patienceNanos() - attempt.deadline().remainingNanos(attempt.arrivedAt())
                : USUAL_PATIENCE_NANOS;
        OptionalLong wait = RetryPlan.afterSilence(patience, ThreadLocalRandom.current());
        return verdict(attempt, new Reply.Refused(Cause.EXPIRED), wait, 0);
    }

    private long patienceLeft(Attempt attempt) {
        long patience = attempt.patienceNanos() > 0 ? attempt.patienceNanos() : USUAL_PATIENCE_NANOS;
        return patience - (clock.nanos() - attempt.arrivedAt());
    }

    private Verdict verdict(Attempt attempt, Reply reply, OptionalLong wait, long backlogNanos) {
        if (wait.isEmpty()) {
            long spread = Math.clamp(backlogNanos, LEAST_HINT_SPREAD_NANOS, USUAL_PATIENCE_NANOS);
            return new Verdict(
                    reply, SHORTEST_HINT_NANOS + ThreadLocalRandom.current().nextLong(spread), null);
        }
        return new Verdict(reply, wait.getAsLong(), tickets.issue(attempt.intention(), wait.getAsLong()));
    }
}
