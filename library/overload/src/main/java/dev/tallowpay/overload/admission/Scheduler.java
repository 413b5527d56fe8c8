package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.Attempt.Origin;
import dev.tallowpay.overload.admission.RetryBudgetAccount.Payment;
import java.time.Duration;

/**
 * Decides, for one class of traffic, whether an attempt is sent, waits or is refused. It decides on arrival, so that a
 * refusal is quick. Those who wait go in this order: closes, other retries, first attempts under the ceiling, and those
 * who wait for their path. Of the last, one who is about to expire goes before those under the ceiling.
 */
final class Scheduler {
    /** After this long a refusal is no quick one, so an attempt that meets one waits instead. */
    static final long QUICK_NANOS = Duration.ofMillis(80).toNanos();

    final TrafficClass traffic;
    final Backlog backlog;
    private final RetryBudgetAccount spare;
    private final Lines lines;
    private boolean pumping;

    Scheduler(TrafficClass traffic, Backlog backlog) {
        this.traffic = traffic;
        this.backlog = backlog;
        this.spare = traffic.spare();
        this.lines = new Lines(spare);
    }

    boolean hasWaiting() {
        return !(lines.isEmpty() && backlog.isEmpty());
    }

    void submit(Job job, AttemptKind kind, long now) {
        var attempt = new Attempt(job, kind, count(job.arrival(), kind, now), this, now);
        if (attempt.deadline().expiredAt(now)) {
            attempt.refuse(Reason.EXPIRED);
        } else if (kind.booked() && traffic.bookings().returnsFree(attempt.arrival)) {
            attempt.send(Origin.ARRIVAL, Payment.FIRST_ATTEMPT, now);
        } else if (!job.canWait()) {
            sendOrRefuse(attempt, now);
        } else if (backlog.takes(attempt, now)) {
            contend(attempt.arrival, now);
            if (kind == AttemptKind.FIRST) {
                backlog.payForOldest(backlog.aheadOf(attempt), attempt.needsToken(), lines.heldRoom(), now);
            }
        } else if (kind == AttemptKind.FIRST || kind == AttemptKind.REPEAT) {
            admitFirst(attempt, now);
        } else {
            admitOwed(attempt, now);
        }
        pump(now);
    }

    /** For an attempt that cannot wait, and that its path would refuse. */
    Hint turnAway(Arrival arrival, AttemptKind kind, Reason reason, long now) {
        count(arrival, kind, now);
        Path path = backlog.pathOf(arrival);
        if (reason.closesPath()) {
            foundClosed(path, reason, now);
        }
        Hint hint = traffic.bookings().seeOff(arrival, kind, reason, traffic, path.down(now));
        pump(now);
        return hint;
    }

    private Dates.Finding count(Arrival arrival, AttemptKind kind, long now) {
        Population population = traffic.populationOf(arrival);
        if (kind != AttemptKind.FIRST) {
            contend(arrival, now);
        }
        if (kind == AttemptKind.FIRST) {
            Dates.Finding date = population.countFirst(arrival, now);
            spare.earn(population, date, hasWaiting(), now - arrival.arrivedAt(), now);
            return date;
        }
        if (kind == AttemptKind.LATE) {
            population.count(Stat.LATE, 1);
            spare.notIdle();
        } else if (kind == AttemptKind.REPEAT) {
            population.count(Stat.REPEATS, 1);
        } else if (kind.booked()) {
            population.count(Stat.BOOKED, 1);
        }
        return Dates.Finding.NONE;
    }

    /** Undated callers come again or wait under any ceiling, but dated ones only if something has gone wrong. */
    private void contend(Arrival arrival, long now) {
        if (arrival.ageNanos() != Arrival.UNDATED) {
            traffic.marked().dates.contend(now);
            traffic.unmarked().dates.contend(now);
        }
    }

    private void sendOrRefuse(Attempt attempt, long now) {
        Payment payment = spare.payAtOnce(attempt, now);
        if (payment == Payment.NONE) {
            attempt.refuse(attempt.path.closed(now) ? Reason.STALLED : Reason.RETRY_BUDGET);
        } else {
            attempt.send(Origin.ARRIVAL, payment, now);
        }
    }

    private void admitFirst(Attempt attempt, long now) {
        if (lines.changesPlaces(attempt, now)) {
            return;
        }
        boolean othersFirst = !lines.isEmpty();
        Payment payment =
                !attempt.needsToken() ? Payment.FIRST_ATTEMPT : othersFirst ? Payment.NONE : spare.payToken(now);
        if (payment != Payment.NONE) {
            lines.tookIn(attempt);
            attempt.send(Origin.ARRIVAL, payment, now);
            return;
        }
        contend(attempt.arrival, now);
        if (attempt.path.closed(now) || isRefusedNowOrLate(attempt, now)) {
            backlog.queueOrRefuse(attempt, Reason.STALLED, now);
        } else if (!lines.holds(attempt, now)) {
            backlog.queueOrRefuse(attempt, Reason.RETRY_BUDGET, now);
        }
    }

    /** A cold or busy loop may not get to {@link #suspectStall} in time, so whoever cannot outlast a likely stall joins no line. */
    private boolean isRefusedNowOrLate(Attempt attempt, long now) {
        return traffic.answers().longUnanswered(now)
                && !WaitQueue.isPatient(attempt.arrival)
                && now - attempt.arrivedAt() < QUICK_NANOS;
    }

    private void admitOwed(Attempt attempt, long now) {
        if (attempt.path.closed(now)) {
            backlog.queueOrRefuse(attempt, Reason.STALLED, now);
            return;
        }
        Payment payment = attempt.kind.expected() ? lines.payExpected(attempt, now) : Payment.NONE;
        if (payment != Payment.NONE) {
            attempt.send(Origin.ARRIVAL, payment, now);
        } else if (lines.takes(attempt, now)) {
            return;
        } else if (attempt.kind == AttemptKind.LATE) {
            backlog.queueOrRefuse(attempt, Reason.OVERLOADED, now);
        } else {
            attempt.refuse(Reason.RETRY_BUDGET);
        }
    }

    /** A send did nothing. Each request is retried at one layer: here if it waits, and otherwise by its caller. */
    void refused(Attempt attempt, Reason reason, boolean sentOn) {
        long now = traffic.clock().nanos();
        if (reason.closesPath()) {
            foundClosed(attempt.path, reason, now);
            if (!sentOn) {
                spare.refund(attempt.payment);
            }
        }
        boolean late = now - attempt.arrivedAt() > QUICK_NANOS;
        boolean ownTrouble = sentOn && !reason.closesPath() && attempt.origin != Origin.TRIAL;
        // A request that is always refused would take every send that the others earn.
        if (reason == Reason.EXPIRED || !attempt.job.canWait() || (ownTrouble && attempt.bounced)) {
            attempt.refuse(reason);
        } else if (attempt.queued() || (late && attempt.origin == Origin.LINE)) {
            attempt.bounced |= ownTrouble;
            backlog.putBack(attempt, sentOn);
        } else if (reason.closesPath() || (late && sentOn)) {
            backlog.queueOrRefuse(attempt, reason, now);
        } else {
            attempt.refuse(reason);
        }
    }

    /** Whoever is in a line for that path and can still be refused quickly, is. */
    private void foundClosed(Path path, Reason reason, long now) {
        boolean news = !path.closed(now);
        path.foundClosed(now);
        traffic.answers().metClosedPath();
        if (news && !lines.isEmpty()) {
            lines.removeRefusable(attempt -> attempt.path.equals(path), now)
                    .forEach(attempt -> backlog.queueOrRefuse(attempt, reason, now));
        }
    }

    /**
     * If a stall may have begun, takes out of the lines those whose refusal would soon be late. It reads thousands, so it is
     * not for every arrival: a loop that is slowed by it sees no answers either.
     */
    void suspectStall(long now) {
        if (traffic.answers().unanswered(now) && !lines.isEmpty()) {
            lines.removeRefusable(attempt -> now - attempt.takenAt > Lines.BRIEF_NANOS, now)
                    .forEach(attempt -> backlog.queueOrRefuse(attempt, Reason.STALLED, now));
        }
    }

    /** Sends all who wait and can be paid for. */
    void pump(long now) {
        // A send or a refusal may bring the next attempt before it returns.
        if (pumping || !hasWaiting()) {
            return;
        }
        pumping = true;
        try {
            boolean noRetries = lines.sendRetries(now);
            backlog.sendUrgent(now);
            if (lines.sendHeld(noRetries, now)) {
                backlog.send(noRetries, now);
            }
        } finally {
            pumping = false;
        }
    }

    void tick(long now, double seconds, Report own, Fleet fleet) {
        traffic.marked().tick(now, seconds, own, 0);
        traffic.unmarked()
                .tick(
                        now,
                        seconds,
                        own,
                        Math.min(traffic.marked().steady(), traffic.marked().fleetDemand()));
        spare.tick(now, hasWaiting());
        lines.removeIf(attempt -> attempt.overAt(now + Fleet.TICK_NANOS)).forEach(over -> over.refuse(Reason.EXPIRED));
        if (fleet.leaving()) {
            // What would have paid for them has gone to the other servers.
            lines.removeIf(attempt -> true).forEach(attempt -> attempt.refuse(Reason.UNAVAILABLE));
        }
        backlog.tick(now + Fleet.TICK_NANOS, fleet.deserted() && spare.unfunded());
    }
}
