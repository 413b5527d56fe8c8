package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.admission.SpareAccount.Payment;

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
    final Population population;
    final Path path;
    private final Scheduler scheduler;
    private final TrafficClass traffic;
    private final Deadline deadline;
    private long sentAt;
    Origin origin = Origin.ARRIVAL;
    Payment payment = Payment.NONE;

    /** Whether a service has refused it while its path was open, so that the trouble may be its own. */
    boolean bounced;

    Attempt(Job job, AttemptKind kind, Scheduler scheduler) {
        this.job = job;
        this.arrival = job.arrival();
        this.kind = kind;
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
        traffic.spare().sent();
        job.send(this);
    }

    void refuse(Reason reason) {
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

    /** The services below lend nothing, and know of no queue here. So only what they can account for is marked. */
    @Override
    public boolean retry() {
        return !kind.unseen() && !queued() && payment == Payment.CREDIT;
    }

    @Override
    public boolean waitsIfRefused() {
        return queued() ? origin == Origin.TRIAL || !bounced : job.canWait() && WaitQueue.isPatient(arrival);
    }

    @Override
    public void allowed(double retryShare, boolean wholePath) {
        traffic.spare().allowed(retryShare, wholePath);
    }

    @Override
    public void answered(long landedAt, boolean replayed) {
        landed(landedAt);
        if (kind != AttemptKind.FIRST) {
            traffic.bookings().retryAnswered(arrival);
        } else if (replayed) {
            traffic.spare().chargeCopy();
        }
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
        traffic.spare().ended();
        long readyAt = origin == Origin.ARRIVAL ? arrivedAt() : sentAt;
        traffic.spare().answered(readyAt, sentAt, landedAt, traffic.clock().nanos());
        path.foundOpen();
    }

    @Override
    public Hint unknown() {
        traffic.spare().ended();
        return unconfirmed();
    }

    @Override
    public Hint unconfirmed() {
        return seeOff(Reason.STALLED);
    }

    @Override
    public void refused(Reason reason, boolean sentOn) {
        traffic.spare().ended();
        scheduler.refused(this, reason, sentOn);
    }
}
