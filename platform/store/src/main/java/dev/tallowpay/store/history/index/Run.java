package dev.tallowpay.store.history.index;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.history.records.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A run as it counts at one time. Its items lie in the slots from one until another.
 *
 * @param held those of the slots that have neither left nor been merged into another run. It never changes
 * @param serial that of the newest items that it may have. They rise with each seal
 * @param untidy slots have left it, so it is to be written again
 */
record Run(RunFile file, int firstSlot, int endSlot, BitSet held, long serial, boolean untidy) {
    /** The caller holds its file. */
    static Run open(Path folder, RunRecord stored) throws IOException {
        RunFile file = RunFile.open(folder.resolve(stored.getName()));
        int first = file.footer().pages() == 0 ? 0 : file.firstSlot();
        int end = file.footer().pages() == 0 ? 0 : endSlotOf(file);
        BitSet held = range(first, end);
        held.andNot(BitSet.valueOf(stored.getDropped().toByteArray()));
        boolean untidy = stored.getUntidy() || (stored.getSerial() == 0 && held.cardinality() < end - first);
        return new Run(file, first, end, held, stored.getSerial(), untidy);
    }

    static BitSet range(int firstSlot, int endSlot) {
        BitSet slots = new BitSet(endSlot);
        slots.set(firstSlot, endSlot);
        return slots;
    }

    static Run open(Path folder, String name, long serial) throws IOException {
        return open(
                folder, RunRecord.newBuilder().setName(name).setSerial(serial).build());
    }

    /** A bad last page is found by whoever needs it, as any other is, and does not stop a start. */
    private static int endSlotOf(RunFile file) {
        int pages = file.footer().pages();
        GroupReader reader = new GroupReader(1).open(file, pages - 1, pages, 0, 0);
        try {
            while (reader.next()) {}
            return IndexKind.slotOf(reader.group.partition) + 1;
        } catch (IOException _) {
            return Placement.SLOTS;
        }
    }

    boolean has(int slot) {
        return held.get(slot);
    }

    boolean hasAny(int first, int end) {
        int slot = held.nextSetBit(first);
        return slot >= 0 && slot < end;
    }

    /** The first of each stretch of slots that it has. */
    IntStream starts() {
        return IntStream.iterate(
                held.nextSetBit(0), slot -> slot >= 0, slot -> held.nextSetBit(held.nextClearBit(slot)));
    }

    /** For each slot. Runs that are about as dense are merged, however many slots each covers. */
    double density() {
        return (double) file.footer().pages() / Math.max(1, endSlot - firstSlot);
    }

    /** An estimate, for the slots from one until another. */
    long keysOf(int first, int end) {
        return file.footer().keys()
                * file.pagesOf(first, end)
                / Math.max(1, file.footer().pages());
    }

    /** @param left the slots have left the group */
    Run without(BitSet slots, boolean left) {
        BitSet rest = (BitSet) held.clone();
        rest.andNot(slots);
        return rest.equals(held) ? this : new Run(file, firstSlot, endSlot, rest, serial, untidy || left);
    }

    RunRecord toRecord() {
        BitSet dropped = range(firstSlot, endSlot);
        dropped.andNot(held);
        return RunRecord.newBuilder()
                .setName(file.name())
                .setDropped(ByteString.copyFrom(dropped.toByteArray()))
                .setSerial(serial)
                .setUntidy(untidy)
                .build();
    }
}
