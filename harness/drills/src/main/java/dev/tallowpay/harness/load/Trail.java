package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.KeyState;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.load.Asks.Written;
import dev.tallowpay.harness.load.Batch.Task;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a lane's finished calls leave for the audit to look at. It also closes a few doubted keys at
 * once, while the fault that caused the doubt may still be on, to time the way out of {@code unknown}.
 */
final class Trail {
    private static final int LOOKED_UP_ONE_IN = 128;
    private static final int MAX_EARLY_CLOSES = 2;
    private static final long EARLY_CLOSE_GAP_NANOS = 200_000_000;

    /** By shopper index. */
    final BitSet spenders = new BitSet();

    final BitSet cartEditors = new BitSet();
    final BitSet operators = new BitSet();

    /** Writes that ended unknown. */
    final List<Written> toClose = new ArrayList<>();

    /** A sample of the other writes, and every price change. */
    final List<Written> toLookUp = new ArrayList<>();

    long appliedCheckouts;
    int earlyCloses;

    private final Lane lane;
    private long lastEarlyCloseAt = System.nanoTime();

    Trail(Lane lane) {
        this.lane = lane;
    }

    void follow(Call call) {
        Kind kind = call.ask.kind();
        Request.Builder record = call.ask.record();
        int shopper = Names.index(record.getShopper());
        switch (kind) {
            case CHECKOUT, REFUND, TOP_UP, PAYOUT -> spenders.set(shopper);
            case CART_ADD, CART_SET, CART_REMOVE -> cartEditors.set(shopper);
            default -> {}
        }
        if (kind == Kind.TOP_UP || kind == Kind.PAYOUT) {
            operators.set(Names.index(record.getCounterpart()));
        }
        if (kind == Kind.CHECKOUT && call.result == Said.APPLIED) {
            appliedCheckouts++;
        }
        if (!kind.write()) {
            return;
        }
        Written write = Written.by(call.ask);
        if (call.result == Said.UNKNOWN) {
            toClose.add(write);
        } else if (kind == Kind.PRICE_CHANGE || write.id() % LOOKED_UP_ONE_IN == 0) {
            toLookUp.add(write);
        }
        if (call.doubted
                && earlyCloses < MAX_EARLY_CLOSES
                && System.nanoTime() - lastEarlyCloseAt > EARLY_CLOSE_GAP_NANOS) {
            lastEarlyCloseAt = System.nanoTime();
            earlyCloses++;
            Batch.run(lane, Stream.of(askAbout(write, true))).whenComplete((_, _) -> earlyCloses--);
        }
    }

    /** Looks up or closes a key, and records the answer or its absence. */
    Task askAbout(Written write, boolean close) {
        return batch -> {
            KeyState.Builder state = KeyState.newBuilder()
                    .setId(write.id())
                    .setShopper(write.shopper())
                    .setClosing(close)
                    .setAskedUs(lane.world.micros(System.nanoTime()));
            Consumer<Body> answered = body -> {
                record(state.setState(body.state).setDecidedBy(Names.attemptNumber(write.id(), body.requestId)));
                batch.done();
            };
            new Chore(batch, lane.asks.key(write, close), answered, () -> record(state)).fire();
        };
    }

    private void record(KeyState.Builder state) {
        lane.history.add(
                state.setAnsweredUs(lane.world.micros(System.nanoTime())).build());
    }
}
