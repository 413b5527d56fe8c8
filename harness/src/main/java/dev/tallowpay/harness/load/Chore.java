package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.Exchange;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import dev.tallowpay.policies.record.TraceStamp;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request of the harness's own, outside the counted traffic. It is repeated until it is answered. */
final class Chore extends Timers.Timer implements Exchange {
    private static final long PATIENCE_NANOS = SECONDS.toNanos(60);
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);
    private static final long FIRST_WAIT_NANOS = MILLISECONDS.toNanos(20);
    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(600);

    private final Lane lane;
    private final Ask ask;
    private final long id;
    private final Consumer<Body> whenAnswered;
    private final Consumer<String> whenNot;
    private final long giveUpAt = System.nanoTime() + PATIENCE_NANOS;
    private long waitNanos = FIRST_WAIT_NANOS;
    private int gateway;
    private @Nullable Runnable abandon;

    private Chore(Lane lane, Ask ask, Consumer<Body> whenAnswered, Consumer<String> whenNot) {
        this.lane = lane;
        this.ask = ask;
        this.whenAnswered = whenAnswered;
        this.whenNot = whenNot;
        id = lane.newRequestId();
        gateway = lane.homeGateway(lane.random.nextDouble());
    }

    /** One of the two is called, later. {@code whenNot} is told what went wrong last. */
    static void start(Lane lane, Ask ask, Consumer<Body> whenAnswered, Consumer<String> whenNot) {
        new Chore(lane, ask, whenAnswered, whenNot).fire();
    }

    @Override
    void fire() {
        if (abandon == null) {
            lane.gateway(gateway).send(this);
        } else {
            abandon.run();
            again("no answer");
        }
    }

    @Override
    public Outgoing depart(Runnable abandon) {
        this.abandon = abandon;
        lane.timers.set(this, System.nanoTime() + TIMEOUT_NANOS);
        return lane.request(ask.caller(), ask.method(), ask.path(), ask.body(false), TraceStamp.uncounted(id))
                .with(Header.IDEMPOTENCY_KEY, ask.kind().write() ? Names.key(id) : null)
                // It will not keep an appointment, so it must not be given one that a device could use.
                .with(Header.PATIENCE_MS, "1");
    }

    @Override
    public void answered(Answer answer) {
        cancel();
        Body body = new Body(answer.body(), ask, lane.asks);
        if (answer.saysComeBack()) {
            again(answer.status() + " " + body.problem);
        } else if (body.problem.isEmpty() || answer.status() == 402) {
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
        again("no connection");
    }

    private void again(String why) {
        abandon = null;
        long now = System.nanoTime();
        if (now > giveUpAt) {
            cancel();
            fail(why);
            return;
        }
        gateway = lane.random.nextInt(lane.gateways());
        lane.timers.set(this, now + lane.random.nextLong(waitNanos / 2, waitNanos));
        waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
    }

    private void fail(String why) {
        whenNot.accept(ask.method() + " " + ask.path() + " as " + Names.subject(ask.caller()) + " got " + why);
    }
}
