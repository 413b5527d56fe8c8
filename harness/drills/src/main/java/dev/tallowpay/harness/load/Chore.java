package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.Exchange;
import dev.tallowpay.harness.load.http.Inbox;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import dev.tallowpay.policies.record.TraceStamp;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request of the harness's own, outside the counted traffic. It is repeated until it is answered. */
final class Chore extends Timers.Timer implements Exchange {
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);
    private static final long FIRST_WAIT_NANOS = MILLISECONDS.toNanos(100);
    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(600);

    private final Batch batch;
    private final Lane lane;
    private final Ask ask;
    private final Consumer<Body> whenAnswered;
    private final Runnable whenGivenUp;
    private long waitNanos = FIRST_WAIT_NANOS;
    private int takenStatus = 402;
    private int gateway;
    private int failures;
    private @Nullable Runnable abandon;

    Chore(Batch batch, Ask ask, Consumer<Body> whenAnswered, Runnable whenGivenUp) {
        this.batch = batch;
        this.ask = ask;
        this.whenAnswered = whenAnswered;
        this.whenGivenUp = whenGivenUp;
        lane = batch.lane;
        gateway = lane.anyGateway();
    }

    /** Names the one problem that is an answer and no failure, in place of a lack of funds. */
    Chore taking(int status) {
        takenStatus = status;
        return this;
    }

    @Override
    void fire() {
        if (abandon == null) {
            gateway = batch.dead.choose(gateway, System.nanoTime());
            lane.gateway(gateway).send(this);
            if (failures == 1) {
                batch.fill();
            }
        } else {
            abandon.run();
            batch.dead.failed(gateway, System.nanoTime());
            again("no answer");
        }
    }

    @Override
    public Outgoing depart(int port, Runnable abandon) {
        this.abandon = abandon;
        lane.timers.set(this, System.nanoTime() + TIMEOUT_NANOS);
        // A new key each time: none of the harness's own writes minds being made twice.
        long id = lane.newRequestId();
        return lane.wording
                .request(ask, id, false, TraceStamp.uncounted(id))
                // Each try is a new call, but a close comes unmarked, as from curl: it is promised to everyone.
                .with(Header.ATTEMPT, ask.path().endsWith("/close") ? null : "1")
                // It will not keep an appointment, so it must not be given one that a device could use.
                .with(Header.PATIENCE_MS, "1");
    }

    @Override
    public void answered(Answer answer, Inbox.Reading reading) {
        cancel();
        batch.dead.answered(gateway);
        Body body = lane.bodies.read(answer, ask);
        if (answer.saysComeBack()) {
            again(answer.status() + " " + body.problem);
        } else if (body.problem.isEmpty() || answer.status() == takenStatus) {
            batch.answered(failures > 0);
            whenAnswered.accept(body);
        } else {
            fail(answer.status() + " " + body.problem);
        }
    }

    @Override
    public void lost() {
        again("a reset");
    }

    @Override
    public void unreachable() {
        batch.dead.failed(gateway, System.nanoTime());
        again("no connection");
    }

    private void again(String why) {
        abandon = null;
        if (!batch.setBack(++failures == 1)) {
            cancel();
            fail(why);
            return;
        }
        gateway = lane.random.nextInt(lane.gateways());
        lane.timers.set(this, System.nanoTime() + lane.random.nextLong(waitNanos / 2, waitNanos));
        waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
    }

    private void fail(String why) {
        whenGivenUp.run();
        batch.fail(ask.method() + " " + ask.path() + " as " + Names.subject(ask.caller()) + " got " + why);
    }
}
