package dev.tallowpay.raft.fence;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.wire.Batch;
import java.util.BitSet;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Packs commands into one entry, with their deadlines in log time. The entry is stamped after the last
 * deadline was checked, so a leader that pauses between check and append still cannot make a late command
 * take effect: every replica compares the same two numbers, and skips it. An entry that is packed holds only the
 * outcomes of those comparisons.
 */
public final class Fence {
    private final LogClock clock;
    private final Batch.Builder batch;
    private final LongStream.Builder deadlinesMicros = LongStream.builder();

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
        deadlinesMicros.add(clock.microsAt(deadlineNanos));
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
        long[] deadlines = deadlinesMicros.build().toArray();
        long stamp = clock.microsAt(nanos.getAsLong());
        BitSet late = new BitSet();
        for (int i = 0; i < deadlines.length; i++) {
            if (batch.getPacked().isEmpty()) {
                batch.addDeadlineMicros(deadlines[i]);
            } else if (stamp >= deadlines[i]) {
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
