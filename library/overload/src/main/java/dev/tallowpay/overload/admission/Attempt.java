package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.RetryBudgetAccount.Payment;

/** A job's stay at this server, and its latest send. */
final class Attempt implements Send, WaitQueue.Waiter {
    /** Where a send came from. */
    enum Origin {
        ARRIVAL,
        /** A short wait for the spare or the ceiling. */
        LINE,
        /** Its path's queue. */
        QUEUE,
        /** The same, while the path was closed. */
        TRIAL
    }

    final Job job;
    final Arrival arrival;
    final AttemptKind kind;
    final Dates.Finding date;
    final Population population;
    final Path path;
    final long takenAt;
    private final Scheduler scheduler;
    private final TrafficClass traffic;
    private final Deadline deadline;
    private long sentAt;
    private boolean inFlight;
    private boolean waitedBesidePath;
    Origin origin = Origin.ARRIVAL;
    Payment payment = Payment.NONE;

    /** Whether a service has refused it while its path was open, so that the trouble may be its own. */
    boolean bounced;

    Attempt(Job job, AttemptKind kind, Dates.Finding date, Scheduler scheduler, long now) {
        this.takenAt = now;
        this.job = job;
        this.arrival = job.arrival();
        this.kind = kind;
        this.date = date;
        this.scheduler = scheduler;
        this.traffic = scheduler.traffic;
        this.population = traffic.populationOf(arrival);
        this.path = scheduler.backlog.pathOf(arrival);
        this.deadline = arrival.workDeadline();
    }

    void send(Origin from, Payment paid, long now) {
        origin = from;
        payment = paid;
        sentAt = now;
        inFlight = true;
        traffic.answers().sent(now);
        job.send(this);
    }

    void refuse(Reason reason) {
        if (waitedBesidePath && reason == Reason.EXPIRED) {
            job.timedOut(unconfirmed());
            return;
        }
        if (job.cancelled()) {
            traffic.bookings().noteDoubt(arrival);
        }
        job.refuse(reason, seeOff(reason));
    }

    private Hint seeOff(Reason reason) {
        return traffic.bookings()
                .seeOff(
                        arrival,
                        kind,
                        reason,
                        traffic,
                        path.down(traffic.clock().nanos()));
    }

    /** Whether it may be a first attempt or a retry in disguise, and so answers to the ceiling. */
    boolean needsToken() {
        return kind == AttemptKind.REPEAT
                ? population.capped() || traffic.reads().many()
                : kind == AttemptKind.FIRST && population.capped() && date != Dates.Finding.NEW;
    }

    /** The kind whose wait it may have. A close of a key in doubt finds room where other closes have filled theirs. */
    AttemptKind waitsAs() {
        if (!arrival.endsDoubt()) {
            return kind;
        }
        return traffic.bookings().closesRefusedKey(arrival) ? AttemptKind.RESENT : AttemptKind.BOOKED;
    }

    boolean queued() {
        return origin == Origin.QUEUE || origin == Origin.TRIAL;
    }

    boolean overAt(long time) {
        return job.cancelled() || deadline().expiredAt(time);
    }

    @Override
    public long arrivedAt() {
        return arrival.arrivedAt();
    }

    @Override
    public Deadline deadline() {
        return deadline;
    }

    @Override
    public int bytes() {
        return job.bytes();
    }

    @Override
    public Claim claim() {
        return job.claim();
    }

    /** The fairness of one that is queued was judged when it began to wait. */
    @Override
    public Claim room() {
        if (!queued()) {
            return job.claim();
        }
        boolean prepaid = payment == Payment.FIRST_ATTEMPT || payment == Payment.TOKEN;
        return prepaid ? new Claim(0, 0, job.claim().weight()) : Claim.SPARE;
    }

    /** The services below know of no queue here, so what leaves one is not marked. */
    @Override
    public boolean retry() {
        return kind.isRetry() && !queued();
    }

    @Override
    public boolean outsideBudget() {
        return retry() && payment != Payment.CREDIT && !path.closed(sentAt);
    }

    @Override
    public boolean waitsIfRefused() {
        return queued() ? origin == Origin.TRIAL || !bounced : job.canWait() && WaitQueue.isPatient(arrival);
    }

    @Override
    public void release() {
        if (inFlight) {
            inFlight = false;
            traffic.answers().ended();
        }
    }

    @Override
    public void allowed(double retryShare, boolean wholePath) {
        traffic.spare().allowed(retryShare, wholePath);
    }

    @Override
    public void answered(long landedAt, boolean replayed) {
        landed(landedAt);
        if (waitedBesidePath) {
            scheduler.backlog.beside.foundOpen();
        }
        traffic.bookings().answered(arrival, kind, traffic.reads(), landedAt);
        if (kind == AttemptKind.FIRST && replayed && payment != Payment.TOKEN) {
            traffic.spare().chargeCopy();
        }
    }

    @Override
    public void callsAgain() {
        traffic.spare().chargeSecondCall(payment);
    }

    @Override
    public boolean waitsInstead(long landedAt) {
        long now = traffic.clock().nanos();
        if (now - arrivedAt() <= Scheduler.QUICK_NANOS || !job.canWait() || !scheduler.backlog.keepsBeside(this, now)) {
            return false;
        }
        landed(landedAt);
        waitedBesidePath = true;
        return true;
    }

    @Override
    public Hint postponed(long landedAt) {
        landed(landedAt);
        return seeOff(Reason.UNAVAILABLE);
    }

    @Override
    public Hint tooEarly(long landedAt) {
        landed(landedAt);
        return traffic.bookings().bookEarly(arrival, kind).orElseGet(() -> seeOff(Reason.UNAVAILABLE));
    }

    private void landed(long landedAt) {
        release();
        long readyAt = origin == Origin.ARRIVAL ? arrivedAt() : sentAt;
        traffic.answers().answered(readyAt, sentAt, landedAt, traffic.clock().nanos());
        path.foundOpen();
    }

    @Override
    public Hint unknown() {
        release();
        return unconfirmed();
    }

    @Override
    public Hint unconfirmed() {
        traffic.bookings().noteDoubt(arrival);
        return seeOff(Reason.STALLED);
    }

    @Override
    public void refused(Reason reason, boolean sentOn) {
        release();
        scheduler.refused(this, reason, sentOn);
    }
}
