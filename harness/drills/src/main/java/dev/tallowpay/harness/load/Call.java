package dev.tallowpay.harness.load;

import dev.tallowpay.client.Outcome;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.HistoryWriter;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.load.Send.Reason;
import dev.tallowpay.harness.load.http.Answer;
import org.jspecify.annotations.Nullable;

/** One organic request, from its planned start until its caller is done with it and it is in the history. */
final class Call extends Timers.Timer {
    /** A send of the same key that the client's retry logic did not ask for. */
    enum Extra {
        NONE,
        RACE,
        REPLAY,
        CONFLICT
    }

    /** Who is told of a call's end. */
    interface Owner {
        void ended(Call call);

        /** Whether it takes over a call that is to wait for its next attempt, and will {@link #resume} it in time. */
        default boolean keeps(Call call) {
            return false;
        }
    }

    /** What a call that has no answer yet has been through. */
    @SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
    record Past(long plannedAt, int departures, boolean doubted, byte[] attempts) {}

    private static final byte[] NO_ATTEMPTS = {};

    final Lane lane;
    final Spell spell;
    final Ask ask;
    final Population population;
    final Retrying retrying;
    final long plannedAt;

    /** What the attempts amount to so far. An answered read counts as applied. */
    Said result = Said.REFUSED;

    /** The first definite answer. */
    @Nullable
    Body answer;

    /** If our client's logic chooses the attempts' connections. */
    @Nullable
    Device device;

    /** If the attempts say when the call began, by the clock of {@link #shopper}'s device. */
    @Nullable
    Clocks clocks;

    int shopper;

    /** Whether any attempt of a write ended unknown. */
    boolean doubted;

    private final Extra extra;
    private final Owner owner;
    private byte[] attempts = NO_ATTEMPTS;
    private boolean begun;
    private int departures;

    /** The sends under way, plus one for as long as the client may make another. */
    private int loose = 1;

    Call(Spell spell, Ask ask, Population population, Retrying retrying, Extra extra, Owner owner) {
        this(spell, ask, population, retrying, extra, owner, retrying.dueAt());
        ask.record().setId(lane.newRequestId()).setCounted(spell.counted).setPlannedUs(lane.world.micros(plannedAt));
    }

    private Call(
            Spell spell, Ask ask, Population population, Retrying retrying, Extra extra, Owner owner, long plannedAt) {
        this.lane = spell.lane;
        this.spell = spell;
        this.ask = ask;
        this.population = population;
        this.retrying = retrying;
        this.extra = extra;
        this.owner = owner;
        this.plannedAt = plannedAt;
    }

    static Call resume(Spell spell, Ask ask, Population population, Retrying retrying, Owner owner, Past past) {
        Call call = new Call(spell, ask, population, retrying, Extra.NONE, owner, past.plannedAt());
        call.begun = true;
        call.departures = past.departures();
        call.attempts = past.attempts();
        if (past.doubted()) {
            call.doubt();
        }
        return call;
    }

    Past past() {
        return new Past(plannedAt, departures, doubted, attempts);
    }

    /** Makes the attempt that is due. */
    @Override
    void fire() {
        long now = System.nanoTime();
        boolean first = !begun;
        if (!first && spell.stopped()) {
            release();
            return;
        }
        begun = true;
        if (first) {
            ask.record().setLagUs((now - plannedAt) / 1_000);
            spell.began(this);
        }
        spell.lagged(retrying.dueAt(), now);
        if (retrying.greetsFirst()) {
            new Greeting(this).start(now);
            return;
        }
        if (first && extra == Extra.RACE) {
            send(Reason.DUPLICATE, (retrying.gateway() + 1) % lane.gateways(), plannedAt, now);
        }
        send(Reason.CLIENT, retrying.gateway(), retrying.dueAt(), now);
    }

    private void send(Reason reason, int gateway, long planned, long now) {
        loose++;
        new Send(this, reason, gateway, planned).start(now);
    }

    /** Returns the number of the attempt that is leaving. */
    int departed() {
        spell.attempts++;
        return ++departures;
    }

    void answered(Send send, Attempt attempt, Answer received, Body body, long now) {
        attempts = HistoryWriter.withAttempt(attempts, attempt);
        Outcome outcome = Outcome.of(ask.kind().write(), received.status(), received.outcome());
        if (outcome == Outcome.UNKNOWN) {
            doubt();
        } else if (outcome.settled() && answer == null) {
            answer = body;
            result = outcome == Outcome.APPLIED ? Said.APPLIED : Said.NOT_APPLIED;
            spell.answered(this, send.plannedAt, now);
        }
        if (send.reason == Reason.CLIENT) {
            if (outcome.settled() && (extra == Extra.REPLAY || extra == Extra.CONFLICT)) {
                Reason reason = extra == Extra.CONFLICT && (ask.alterable() || ask.paysOffer())
                        ? Reason.ALTERED
                        : Reason.DUPLICATE;
                send(reason, lane.random.nextInt(lane.gateways()), now, now);
            }
            boolean again = retrying.answered(outcome, received, body, now);
            if (device != null && outcome.settled()) {
                device.connections.home().served(retrying.gateway(), now);
            } else if (device != null && !again) {
                device.connections.home().failed(retrying.gateway(), 0, body.problem);
            }
            next(again);
        }
        release();
    }

    /** {@code cutAfterNanos} is how long the attempt had been under way when its connection closed; -1 if it timed out. */
    void unanswered(Send send, Attempt attempt, long cutAfterNanos, long now) {
        attempts = HistoryWriter.withAttempt(attempts, attempt);
        if (ask.kind().write()) {
            doubt();
        }
        if (send.reason == Reason.CLIENT && cutAfterNanos < 0) {
            next(retrying.silent(now));
        } else if (send.reason == Reason.CLIENT) {
            next(retrying.disconnected(cutAfterNanos, now));
        }
        release();
    }

    void unreachable(Send send, long now) {
        if (send.reason == Reason.CLIENT) {
            next(retrying.unreachable(now));
        }
        release();
    }

    /** The client's attempt got no connection that it could use. */
    void unsent(boolean again) {
        next(again);
        release();
    }

    /** Drops the retry that this call is waiting to make. */
    void giveUp() {
        cancel();
        release();
    }

    private void doubt() {
        doubted = true;
        if (answer == null) {
            result = Said.UNKNOWN;
        }
    }

    void next(boolean again) {
        if (!again || spell.stopped()) {
            release();
        } else if (extra != Extra.NONE || !owner.keeps(this)) {
            lane.timers.set(this, retrying.dueAt());
        }
    }

    private void release() {
        if (--loose == 0) {
            lane.history.add(ask.record().build(), attempts);
            lane.trail.follow(this);
            owner.ended(this);
            spell.ended(this);
        }
    }
}
