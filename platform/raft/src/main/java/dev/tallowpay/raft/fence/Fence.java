package dev.tallowpay.raft.fence;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.wire.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Packs commands into one entry, with their deadlines in log time. The entry is stamped after the last
 * deadline was checked, so a leader that pauses between check and append still cannot make a late command
 * take effect: every replica compares the same two numbers, and skips it. An entry that is packed holds only the
 * outcomes of those comparisons.
 */
public final class Fence {
    private final LogClock clock;
    private final Batch.Builder batch;
    private long[] deadlinesMicros = new long[16];
    private int count;

    public Fence(LogClock clock) {
        this(clock, Batch.newBuilder());
    }

    /** For a batch in which the host has set fields of its own. */
    public Fence(LogClock clock, Batch.Builder batch) {
        this.clock = clock;
        this.batch = batch;
    }

    public void add(ByteString command, long deadlineNanos) {
        expect(deadlineNanos);
        put(command);
    }

    /** Of the next command, which is put in later. */
    public void expect(long deadlineNanos) {
        if (count == deadlinesMicros.length) {
            deadlinesMicros = Arrays.copyOf(deadlinesMicros, 4 * count);
        }
        deadlinesMicros[count++] = clock.microsAt(deadlineNanos);
    }

    public void put(ByteString command) {
        batch.addCommands(command);
    }

    /** The other commands, and the order of all, in a form of the host's own. */
    public void putPacked(ByteString commands) {
        batch.setPacked(commands);
    }

    /** Stamps the batch and returns the entry's payload. */
    public ByteString seal(LongSupplier nanos) {
        boolean packed = !batch.getPacked().isEmpty();
        long stamp = clock.microsAt(nanos.getAsLong());
        BitSet late = new BitSet();
        for (int i = 0; i < count; i++) {
            if (!packed) {
                batch.addDeadlineMicros(deadlinesMicros[i]);
            } else if (stamp >= deadlinesMicros[i]) {
                late.set(i);
            }
        }
        return batch.setLate(ByteString.copyFrom(late.toByteArray()))
                .setLogTimeMicros(stamp)
                .build()
                .toByteString();
    }

    /** The entry that opens a term is a batch with no commands, at time zero. */
    public static Batch open(ByteString payload) {
        return InPlace.parse(Batch.parser(), payload);
    }

    public static boolean inTime(Batch batch, int command) {
        if (batch.getPacked().isEmpty()) {
            return batch.getLogTimeMicros() < batch.getDeadlineMicros(command);
        }
        ByteString late = batch.getLate();
        return command / Byte.SIZE >= late.size() || (late.byteAt(command / Byte.SIZE) >> command % Byte.SIZE & 1) == 0;
    }
}
