package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.Slots;
import java.util.function.Supplier;

/** Copies the leaving slots' facts, by reading the journal from its start to its moving end. */
final class JournalExport {
    /** A shipment carries this much, and as much more as was written since the last, so that it gains on the end. */
    private static final int STEP_BYTES = 256 * 1024;

    /** Reading this much holds up the applying thread for several milliseconds. */
    private static final int MOST_READ_BYTES = 2 << 20;

    private static final int MOST_SHIPPED_BYTES = 1 << 20;
    private static final int READ_BYTES = 64 * 1024;

    private final Journal journal;
    private final Origins origins;
    private final Supplier<Slots> leaving;
    private final Packer packer = new Packer();
    private long position;
    private long lastLength;
    private int shippedBytes;

    JournalExport(Journal journal, Origins origins, Supplier<Slots> leaving) {
        this.journal = journal;
        this.origins = origins;
        this.leaving = leaving;
        lastLength = journal.length();
    }

    long unreadBytes() {
        return journal.length() - position;
    }

    /** Returns whether nothing is left. */
    boolean fill(Shipment.Builder shipment) {
        long wanted = Math.min(MOST_SHIPPED_BYTES, STEP_BYTES + journal.length() - lastLength);
        lastLength = journal.length();
        long end = Math.min(lastLength, position + MOST_READ_BYTES);
        for (shippedBytes = 0; position < end && shippedBytes < wanted; ) {
            position =
                    journal.scan(position, Math.min(end, position + READ_BYTES), (fact, at) -> add(shipment, fact, at));
        }
        return position == lastLength;
    }

    private void add(Shipment.Builder shipment, Fact fact, long at) {
        for (Fact side : fact.sides()) {
            byte[] key = StorageKeys.owner(side.subject());
            if (leaving.get().contains(StorageKeys.slot(key)) && origins.counts(key, at)) {
                side.pack(packer.clear(), at);
                shipment.addFacts(ByteString.copyFrom(packer.array(), 0, packer.size()));
                shippedBytes += packer.size();
            }
        }
    }
}
