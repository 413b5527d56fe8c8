package dev.tallowpay.harness.load;

import dev.tallowpay.client.Intention;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.Survey;
import dev.tallowpay.client.Welcome;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import dev.tallowpay.harness.load.http.OwnConnection.Dial;

/** Carries out what the client library decides. There is no retry logic here. */
final class OurRetrying implements Retrying {
    private final Lane lane;
    private final Client.Ours client;
    private final Intention intention;
    private Survey survey = Survey.NONE;

    OurRetrying(Lane lane, Caller caller, Client.Ours client, boolean write, long now) {
        this.lane = lane;
        this.client = client;
        intention = new Intention(
                write,
                caller.gateways(),
                caller.home(),
                now,
                caller.population().deadline().toNanos(),
                caller.patienceNanos());
    }

    /** Goes on between two attempts. */
    OurRetrying(Lane lane, Client.Ours client, Intention intention) {
        this.lane = lane;
        this.client = client;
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
        survey = Survey.NONE;
        request.with(Header.DEADLINE_MS, intention.deadlineMillis(now))
                .with(Header.ATTEMPT, intention.number())
                .with(Header.PATIENCE_MS, intention.patienceMillis(now))
                .with(Header.RETRY_TICKET, intention.ticket());
    }

    /** Each check costs a handshake, so the others are spared while the device's own gateway replies. */
    @Override
    public void dialOverdue(long now) {
        survey = Survey.NONE;
        if (client.surveys()) {
            Timers.Timer silent = Timers.of(() -> survey(System.nanoTime()));
            lane.timers.set(silent, now + Survey.REPLY_WITHIN_NANOS);
            new Knocking(lane, true).ping(intention.gateway(), silent::cancel);
        }
    }

    @Override
    public void timedOut(long now, Runnable then) {
        if (client.surveys() && lane.gateways() > 1) {
            survey(now);
            lane.timers.set(Timers.of(then), now + Survey.REPLY_WITHIN_NANOS);
        } else {
            then.run();
        }
    }

    private void survey(long now) {
        Survey begun = intention.survey(lane.random);
        survey = begun;
        for (int i = 0; i < begun.size(); i++) {
            int witness = i;
            new Knocking(lane, client.ownConnection()).ping(begun.witness(witness), () -> {
                if (System.nanoTime() - now <= Survey.REPLY_WITHIN_NANOS) {
                    begun.replied(witness);
                }
            });
        }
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
            return intention.refusedUnread(survey, answer.retryAfterMs(), now, lane.random);
        }
        return intention.answered(outcome, answer.retryAfterMs(), answer.ticket(), now);
    }

    @Override
    public boolean silent(long now) {
        return intention.silent(survey, now, lane.random);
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
        return switch (how) {
            case OPENED -> intention.connectedLate(now);
            case REFUSED -> unreachable(now);
            case BROKEN_OFF -> intention.isLateToBreakOff(tookNanos) ? intention.connectedLate(now) : unreachable(now);
            case TIMED_OUT -> intention.connectTimedOut(survey, now, lane.random);
        };
    }
}
