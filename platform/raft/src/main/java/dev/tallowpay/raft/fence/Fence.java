package dev.tallowpay.raft.fence;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.wire.Batch;
import java.util.function.LongSupplier;

/**
 * Packs commands into one entry, with their deadlines in log time. The entry is stamped after the last
 * deadline was checked, so a leader that pauses between check and append still cannot make a late command
 * take effect: every replica compares the same two numbers, and skips it.
 */
public final class Fence {
    private final LogClock clock;
    private final Batch.Builder batch;

    public Fence(LogClock clock) {
        this(clock, Batch.newBuilder());
    }

    /** For a batch in which the host has set fields of its own. */
    public Fence(LogClock clock, Batch.Builder batch) {
        this.clock = clock;
        this.batch = batch;
    }

    public void add(ByteString command, long deadlineNanos) {
        batch.addCommands(command).addDeadlineMicros(clock.microsAt(deadlineNanos));
    }

    /** Stamps the batch and returns the entry's payload. */
    public ByteString seal(LongSupplier nanos) {
        return batch.setLogTimeMicros(clock.microsAt(nanos.getAsLong())).build().toByteString();
    }

    /** The entry that opens a term is a batch with no commands, at time zero. */
    public static Batch open(ByteString payload) {
        return InPlace.parse(Batch.parser(), payload);
    }

    public static boolean inTime(Batch batch, int command) {
        return batch.getLogTimeMicros() < batch.getDeadlineMicros(command);
    }
}
