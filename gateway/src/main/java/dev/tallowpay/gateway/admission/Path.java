package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.AppointmentBook;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RateMeter;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Feedback;
import dev.tallowpay.rpc.Reply;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/** The retry budget and the appointment book of one flow and shard, at the share that its whole path allows. */
final class Path {
    /** A gateway with fewer first attempts a second than this is no danger to anybody. */
    private static final double QUIET_GATEWAY_RATE = 10;

    /** First attempts a second that a path is assumed to have at least, so that a lone caller gets slots. */
    private static final double QUIET_FLOOR = 2;

    private static final double BUSY_FLOOR = 0.05;

    private final Clock clock;
    private final RateMeter gatewayRate;
    private final double ownShare;
    private final RetryBudget budget;
    private final AppointmentBook book;
    private volatile double share;

    Path(Clock clock, RateMeter gatewayRate, double ownShare) {
        this.clock = clock;
        this.gatewayRate = gatewayRate;
        this.ownShare = ownShare;
        this.budget = new RetryBudget(clock);
        this.book = new AppointmentBook(clock, new SplittableRandom());
        this.share = ownShare;
    }

    void fund() {
        gatewayRate.record(clock.nanos());
        budget.fund(share);
    }

    boolean admits(Visit retry) {
        return retry == Visit.BOOKED ? budget.admitBooked() : budget.admitWalkIn();
    }

    /** Only an answer has been down the whole path; a refusal can but lower what is known. */
    void learn(Reply reply, Feedback feedback) {
        double allowed = Math.min(reply instanceof Reply.Answer ? ownShare : share, feedback.retryShare());
        if (allowed != share) {
            share = allowed;
        }
    }

    OptionalLong book(long patienceNanos) {
        double floor = gatewayRate.perSecond(clock.nanos()) < QUIET_GATEWAY_RATE ? QUIET_FLOOR : BUSY_FLOOR;
        return book.book(share * Math.max(floor, budget.firstAttemptsPerSecond()), patienceNanos);
    }

    long backlogNanos() {
        return book.backlogNanos();
    }

    double share() {
        return share;
    }
}
