package dev.tallowpay.harness.faults;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The page through which the harness steers one node's shim. It outlives the node's process. */
final class ShimControl {
    /** In the order of {@code struct control} in shim.c: four settings, then what the shim reports. */
    enum Field {
        SYNC_DELAY_NANOS,
        SYNCS_STALLED,
        DISK_FULL,
        CLOCK_OFFSET_NANOS,
        SYNCS_HELD,
        WRITES_REFUSED,
        CLOCK_READS_STEPPED
    }

    private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

    private final MemorySegment page;

    ShimControl(Path file) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            page = channel.map(
                    FileChannel.MapMode.READ_WRITE, 0, (long) Field.values().length * Long.BYTES, Arena.ofAuto());
        }
    }

    long get(Field field) {
        return (long) WORD.getVolatile(page, offset(field));
    }

    /** Settings are added to, never set, so that overlapping faults can end in any order. */
    void add(Field field, long amount) {
        WORD.getAndAdd(page, offset(field), amount);
    }

    private static long offset(Field field) {
        return (long) field.ordinal() * Long.BYTES;
    }
}
