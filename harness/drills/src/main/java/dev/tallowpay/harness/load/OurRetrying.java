package dev.tallowpay.harness.load;

import dev.tallowpay.client.Intention;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.DeviceConnection;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;

/** Carries out what the client library decides. There is no retry logic here. */
final class OurRetrying implements Retrying {
    private final Lane lane;
    private final Intention intention;

    OurRetrying(Lane lane, Caller caller, boolean write, long now) {
        this.lane = lane;
        intention = new Intention(
                write,
                caller.gateways(),
                caller.home(),
                now,
                caller.population().deadline().toNanos(),
                caller.patienceNanos());
    }

    /** Goes on between two attempts. */
    OurRetrying(Lane lane, Intention intention) {
        this.lane = lane;
        this.intention = intention;
    }

    Intention intention() {
        return intention;
    }

    @Override
    public int gateway() {
        return intention.gateway();
    }

    @Override
    public long dueAt() {
        return intention.dueAt();
    }

    @Override
    public long budgetMillis(long now) {
        return intention.deadlineMillis(now);
    }

    @Override
    public long timeoutNanos(long now) {
        return intention.timeoutNanos(now);
    }

    @Override
    public void addHeaders(Outgoing request, long now) {
        request.with(Header.DEADLINE_MS, intention.deadlineMillis(now))
                .with(Header.ATTEMPT, intention.number())
                .with(Header.PATIENCE_MS, intention.patienceMillis(now))
                .with(Header.RETRY_TICKET, intention.ticket());
    }

    @Override
    public DeviceConnection connection(Connections<DeviceConnection> device) {
        return intention.connection(device);
    }

    @Override
    public boolean greetsFirst() {
        return intention.greetsFirst();
    }

    @Override
    public boolean greeted(Welcome welcome, long now) {
        return intention.greeted(welcome, now, lane.random);
    }

    @Override
    public boolean answered(Outcome outcome, Answer answer, Body body, long now) {
        if (outcome == Outcome.REFUSED && body.problem.equals(Intention.UNREAD)) {
            return intention.refusedUnread(answer.retryAfterMs(), now, lane.random);
        }
        return intention.answered(outcome, answer.retryAfterMs(), answer.ticket(), now);
    }

    @Override
    public boolean silent(long now) {
        return intention.silent(now, lane.random);
    }

    @Override
    public boolean disconnected(long ageNanos, long now) {
        return intention.disconnected(ageNanos, now, lane.random);
    }

    @Override
    public boolean unreachable(long now) {
        return intention.unreachable(now, lane.random);
    }

    @Override
    public boolean isLate(long tookNanos) {
        return intention.isLate(tookNanos);
    }

    @Override
    public boolean dialFailed(Dial how, long tookNanos, long now) {
        return intention.unsent(how, tookNanos, now, lane.random);
    }
}
