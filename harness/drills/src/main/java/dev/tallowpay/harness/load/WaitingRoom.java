package dev.tallowpay.harness.load;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.client.Intention;
import dev.tallowpay.harness.history.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Calls that wait long for their next attempt, kept as bytes beside their {@link Intention}. In a lasting overload they are
 * millions, and as seven objects each they are more than the collector can keep up with.
 */
final class WaitingRoom {
    static final long LONG_WAIT_NANOS = 1_000_000_000;

    /** Those who are due within this span wake together at its start, and wait the rest as calls. */
    private static final long BENCH_NANOS = 32_000_000;

    private final Callers callers;
    private final Lane lane;
    private final LongObjectHashMap<Bench> benches = new LongObjectHashMap<>();

    WaitingRoom(Callers callers) {
        this.callers = callers;
        lane = callers.spell.lane;
    }

    /** The call must have a basket, and nothing under way. It is of no use afterwards. */
    void seat(Call call, int device, Intention intention) {
        long number = Math.floorDiv(intention.dueAt(), BENCH_NANOS);
        Bench bench = benches.get(number);
        if (bench == null) {
            bench = new Bench(number);
            benches.put(number, bench);
            lane.timers.set(bench, number * BENCH_NANOS);
        }
        bench.intentions.add(intention);
        write(call, device, bench.bytes);
    }

    private static void write(Call call, int device, ByteBuf out) {
        Call.Past past = call.past();
        out.writeInt(device)
                .writeLong(past.plannedAt())
                .writeInt(past.departures())
                .writeBoolean(past.doubted());
        out.writeInt(past.attempts().length).writeBytes(past.attempts());
        byte[] record = call.ask.record().build().toByteArray();
        out.writeInt(record.length).writeBytes(record);
    }

    private Call read(ByteBuf in, Intention intention) {
        int device = in.readInt();
        Call.Past past = new Call.Past(in.readLong(), in.readInt(), in.readBoolean(), bytes(in));
        try {
            return callers.resume(device, Asks.withBasket(Request.newBuilder().mergeFrom(bytes(in))), intention, past);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a waiting call was spoiled", e);
        }
    }

    private static byte[] bytes(ByteBuf in) {
        byte[] bytes = new byte[in.readInt()];
        in.readBytes(bytes);
        return bytes;
    }

    final class Bench extends Timers.Timer {
        private final long number;
        private final List<Intention> intentions = new ArrayList<>();
        private final ByteBuf bytes = Unpooled.buffer();

        private Bench(long number) {
            this.number = number;
        }

        Spell spell() {
            return callers.spell;
        }

        @Override
        void fire() {
            empty(call -> lane.timers.set(call, call.retrying.dueAt()));
        }

        void empty(Consumer<Call> each) {
            cancel();
            benches.remove(number);
            for (Intention intention : intentions) {
                each.accept(read(bytes, intention));
            }
        }
    }
}
