package dev.tallowpay.harness.load;

import dev.tallowpay.client.Intention;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.load.Asks.Placed;
import dev.tallowpay.harness.load.Asks.Written;
import dev.tallowpay.harness.load.Call.Extra;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The people behind one lane's share of a stream: they begin requests, and react when one fails. */
final class Callers {
    private static final long REACTION_NANOS = 1_000_000_000;

    /** For an offer to reach its shopper's device. */
    private static final long LONGEST_HANDOVER_NANOS = 100_000_000;

    final Spell spell;
    final Crowd crowd;

    private final Lane lane;
    private final int streamIndex;
    private final KeyMisuse misuse;
    private final Wants wants;
    private final WaitingRoom waitingRoom;
    private final RandomGenerator random;

    Callers(Spell spell, int streamIndex, RandomGenerator random) {
        this.spell = spell;
        this.streamIndex = streamIndex;
        this.random = random;
        lane = spell.lane;
        Stream stream = lane.world.workload().streams().get(streamIndex);
        crowd = lane.crowd(stream.population());
        misuse = stream.keys();
        wants = new Wants(lane, stream, random);
        waitingRoom = new WaitingRoom(this);
    }

    int anyDevice() {
        return random.nextInt(crowd.size);
    }

    void begin(int device, long plannedAt) {
        begin(device, plannedAt, null);
    }

    void begin(int device, long plannedAt, @Nullable Runnable whenDone) {
        if (!spell.stopped()) {
            Ask ask = wants.next(crowd.shopper(device));
            Extra extra = extra(random.nextDouble());
            begin(
                    device,
                    ask,
                    plannedAt,
                    ask.kind().write() ? extra : Extra.NONE,
                    whenDone == null ? null : _ -> whenDone.run());
        }
    }

    private void begin(int device, Ask ask, long plannedAt, Extra extra, @Nullable Consumer<Call> whenDone) {
        ask.record().setStream(streamIndex).setPatienceMs((int) crowd.patienceMillis(device));
        Device connected = spell.counted ? crowd.take(device) : null;
        int home = connected != null ? connected.connections.start(0).gateway() : crowd.home(device);
        // A trial measures what the cluster can carry, so nothing may add to the rate that it offers.
        Retrying retrying = spell.counted
                ? crowd.retrying(device, home, ask.kind().write(), plannedAt)
                : RuledRetrying.never(lane, crowd.population, home, plannedAt);
        Call call = new Call(spell, ask, crowd.population, retrying, extra, new Ending(this, device, whenDone));
        call.device = connected;
        crowd.date(call, device);
        call.fire();
    }

    Call resume(int device, Ask ask, Intention intention, Call.Past past) {
        Retrying retrying = new OurRetrying(lane, intention);
        Call call = Call.resume(spell, ask, crowd.population, retrying, new Ending(this, device, null), past);
        call.device = crowd.take(device);
        crowd.date(call, device);
        return call;
    }

    /** No lambda: under the generator's compiler flags, one that captures is made by a call into the JVM. */
    private record Ending(
            Callers callers, int device, @Nullable Consumer<Call> whenDone) implements Call.Owner {
        @Override
        public boolean keeps(Call call) {
            if (whenDone == null
                    && call.ask.basket()
                    && call.retrying instanceof OurRetrying ours
                    && ours.dueAt() - System.nanoTime() > WaitingRoom.LONG_WAIT_NANOS) {
                callers.waitingRoom.seat(call, device, ours.intention());
                release(call);
                return true;
            }
            return false;
        }

        @Override
        public void ended(Call call) {
            callers.ended(device, call);
            if (whenDone != null) {
                whenDone.accept(call);
            }
        }
    }

    private void ended(int device, Call call) {
        release(call);
        crowd.settle(device, call.retrying);
        wants.learn(call);
        if (call.ask.record().hasTerms() && call.answer != null && call.result == Said.APPLIED) {
            goOnBuying(device, call.ask, call.answer);
        }
        if (spell.counted && crowd.population.client() instanceof Client.Foreign foreign) {
            react(foreign, device, call);
        }
    }

    /** An offer is followed by its checkout, and a card order by its funding if the processor approves. */
    private void goOnBuying(int device, Ask done, Body answer) {
        long now = System.nanoTime();
        if (done.kind() == Kind.OFFER) {
            long at = now + lane.random.nextLong(LONGEST_HANDOVER_NANOS);
            later(
                    device,
                    OfferAsks.checkout(done.record(), answer.offerId, answer.offer, answer.amount),
                    at,
                    extra(lane.random.nextDouble()),
                    null);
        } else if (done.record().getTerms().getCard()) {
            Placed order = Placed.by(done, answer);
            Ask fund = OfferAsks.fund(order, done.record().getGoodUntilUs());
            Consumer<Call> funded = call -> {
                if (call.result == Said.APPLIED) {
                    wants.paid(order);
                }
            };
            lane.world
                    .workload()
                    .market()
                    .processor()
                    .approval(now - spell.zero(), lane.random)
                    .ifPresent(at -> later(device, fund, spell.zero() + at, extra(lane.random.nextDouble()), funded));
        }
    }

    private static void release(Call call) {
        if (call.device != null) {
            call.device.release();
        }
    }

    private Extra extra(double draw) {
        double twice = crowd.population.client() instanceof Client.Foreign foreign ? foreign.submitsTwiceShare() : 0;
        double racing = misuse.racing() + twice;
        if (draw < racing) {
            return Extra.RACE;
        }
        if (draw < racing + misuse.replayed()) {
            return Extra.REPLAY;
        }
        return draw < racing + misuse.replayed() + misuse.conflicting() ? Extra.CONFLICT : Extra.NONE;
    }

    /** What a person does next is a new organic request. */
    private void react(Client.Foreign habits, int device, Call ended) {
        Ask ask = ended.ask;
        if (ended.result == Said.UNKNOWN && habits.pollsUnknown()) {
            soon(device, lane.asks.key(Written.by(ask), false));
        } else if (ended.result == Said.REFUSED
                && ask.kind() == Kind.CHECKOUT
                && !ask.paysOffer()
                && lane.random.nextDouble() < habits.paysAgainShare()) {
            soon(device, ask.anew());
        }
    }

    private void soon(int device, Ask ask) {
        later(device, ask, System.nanoTime() + REACTION_NANOS + lane.random.nextLong(REACTION_NANOS), Extra.NONE, null);
    }

    private void later(int device, Ask ask, long at, Extra extra, @Nullable Consumer<Call> whenDone) {
        Runnable begin = () -> {
            if (!spell.stopped()) {
                begin(device, ask, at, extra, whenDone);
            }
        };
        lane.timers.set(Timers.of(begin), at);
    }
}
