package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.DeviceConnection;
import dev.tallowpay.harness.load.http.Exchange;
import dev.tallowpay.harness.load.http.Inbox;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import dev.tallowpay.policies.record.TraceStamp;
import dev.tallowpay.rpc.Trace;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One attempt of a {@link Call}: over the device's link, onto a connection, and back into the history. */
final class Send extends Timers.Timer implements Exchange {
    /** Why an attempt is made. Only the client's own attempts drive its retry logic. */
    enum Reason {
        CLIENT,
        DUPLICATE,
        ALTERED
    }

    private enum Waiting {
        TO_LEAVE,
        UNTIL_TIMEOUT,
        TO_ARRIVE
    }

    final Reason reason;
    final long plannedAt;

    private final Call call;
    private final Lane lane;
    private int gateway;
    private Waiting waiting = Waiting.TO_LEAVE;
    private long leftAt;
    private long endedAt;
    private int number;
    private int budgetMillis;
    private int port;
    private int heldMicros;
    private int backMicros;
    private Runnable abandon = () -> {};
    private Lane.@Nullable Flush flush;
    private @Nullable Answer answer;

    Send(Call call, Reason reason, int gateway, long plannedAt) {
        this.call = call;
        this.lane = call.lane;
        this.reason = reason;
        this.gateway = gateway;
        this.plannedAt = plannedAt;
    }

    void start(long now) {
        if (link().latency().isZero()) {
            fire();
        } else {
            lane.timers.set(this, now + link().latency().toNanos());
        }
    }

    @Override
    void fire() {
        switch (waiting) {
            case TO_LEAVE -> {
                if (call.device != null && reason == Reason.CLIENT) {
                    connect(call.retrying.connection(call.device.connections));
                } else if (call.population.client() instanceof Client.Foreign foreign && foreign.reconnects()) {
                    lane.gateway(gateway).sendAlone(this);
                } else {
                    lane.gateway(gateway).send(this);
                }
            }
            case UNTIL_TIMEOUT -> {
                abandon.run();
                unanswered(true);
            }
            case TO_ARRIVE -> arrive(System.nanoTime());
        }
    }

    private void connect(DeviceConnection connection) {
        if (connection.awaitsDial()) {
            new Connecting(call, this::leaveOn, call::unsent).start(connection);
        } else {
            leaveOn(connection);
        }
    }

    private void leaveOn(DeviceConnection connection) {
        gateway = connection.gateway();
        connection.send(this);
    }

    @Override
    public Outgoing depart(int port, Runnable abandon) {
        this.abandon = abandon;
        leftAt = System.nanoTime();
        flush = lane.nextFlush();
        budgetMillis = (int) call.retrying.budgetMillis(leftAt);
        number = call.departed();
        this.port = port;
        await(Waiting.UNTIL_TIMEOUT, timeoutAt());
        Ask ask = call.ask;
        long id = ask.record().getId();
        Outgoing request = lane.wording.request(ask, id, reason == Reason.ALTERED, trace());
        request.header(Header.X_REQUEST_ID).add('k').decimal(id).add('.').decimal(number);
        if (reason == Reason.CLIENT) {
            call.retrying.addHeaders(request, leftAt);
        } else {
            request.with(Header.DEADLINE_MS, budgetMillis);
        }
        if (call.clocks != null) {
            request.with(Header.BEGAN_MS, call.clocks.beganMillis(call.shopper, gateway, call.plannedAt));
        }
        return request;
    }

    /** The device's timer covers its own link both ways; this one covers only what lies between. */
    private long timeoutAt() {
        return leftAt
                + call.retrying.timeoutNanos(leftAt)
                - 2 * link().latency().toNanos();
    }

    private Trace trace() {
        long id = call.ask.record().getId();
        var clock = lane.world.settings().clock();
        return call.ask.record().getCounted()
                ? TraceStamp.of(clock, clock.fromMonotonic(leftAt), MILLISECONDS.toNanos(budgetMillis), id)
                : TraceStamp.uncounted(id);
    }

    @Override
    public void answered(Answer received, Inbox.Reading reading) {
        long now = reading.at();
        ended(now);
        answer = received;
        backMicros = (int) (reading.onTheLinkNanos() / 1_000);
        long onLink = nanosOnLink(received);
        if (onLink == 0) {
            arrive(now);
        } else {
            await(Waiting.TO_ARRIVE, now + onLink);
        }
    }

    private long nanosOnLink(Answer received) {
        int speed = link().readBytesPerSecond();
        return link().latency().toNanos() + (speed == 0 ? 0 : SECONDS.toNanos(received.body().length) / speed);
    }

    @Override
    public void lost() {
        unanswered(false);
    }

    private void unanswered(boolean timedOut) {
        long now = System.nanoTime();
        ended(now);
        call.unanswered(this, record().build(), timedOut ? -1 : now - leftAt, now);
    }

    @Override
    public void unreachable() {
        cancel();
        call.unreachable(this, System.nanoTime());
    }

    private void ended(long now) {
        cancel();
        endedAt = now;
        long flushedAt = Objects.requireNonNull(flush).at;
        heldMicros = flushedAt == 0 ? 0 : (int) ((flushedAt - leftAt) / 1_000);
    }

    /** Made only now: in a stall, hundreds of thousands of attempts wait, and the collector copies all that they keep. */
    private Attempt.Builder record() {
        return lane.attemptRecord
                .clear()
                .setNumber(number)
                .setPlannedUs((plannedAt - call.plannedAt) / 1_000)
                .setWaitUs((leftAt - plannedAt) / 1_000)
                .setBudgetMs(budgetMillis)
                .setGateway(gateway)
                .setPort(lane.world.target().faultyLink() ? port : 0)
                .setAltered(reason == Reason.ALTERED)
                .setTookUs((endedAt - leftAt) / 1_000)
                .setHeldUs(heldMicros);
    }

    private void arrive(long now) {
        Answer received = Objects.requireNonNull(answer);
        Attempt.Builder record = record().setLinkUs(nanosOnLink(received) / 1_000)
                .setBackUs(backMicros)
                .setStatus(received.status())
                .setOutcome(Body.said(Objects.requireNonNullElse(received.outcome(), "")))
                .setHintMs(received.retryAfterS() > 0 ? received.retryAfterMs() : 0)
                .setBooked(received.ticket() != null)
                .setReplayed(received.replayed());
        if (received.nowMs() != 0 && call.clocks != null) {
            long roundTrip = now - leftAt + link().latency().toNanos();
            call.clocks.heard(call.shopper, gateway, received.nowMs(), roundTrip, now);
        }
        Body body = lane.bodies.read(received, call.ask);
        record.setProblem(body.problem);
        if (!received.saysComeBack()) {
            note(record, body, received.body());
        }
        call.answered(this, record.build(), received, body, now);
    }

    private void note(Attempt.Builder record, Body body, byte[] bytes) {
        Kind kind = call.ask.kind();
        record.setAmount(kind == Kind.KEY_POLL ? body.state.getNumber() : body.amount);
        record.setBodyHash(body.orderDigest).setCompleteThroughMs(body.completeThroughMs);
        if (!body.orderId.isEmpty()) {
            record.setOrder(Names.hash(body.orderId));
        }
        if (kind.write()) {
            CRC32C hash = new CRC32C();
            hash.update(bytes);
            record.setBodyHash((int) hash.getValue())
                    .setDecidedBy(Names.attemptNumber(call.ask.record().getId(), body.requestId));
        }
        for (int i = 0; i < body.events.size(); i++) {
            record.addSequences(body.events.get(i).getSequence());
        }
    }

    private void await(Waiting what, long until) {
        waiting = what;
        lane.timers.set(this, until);
    }

    private Link link() {
        return call.population.link();
    }
}
