package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Shipment;

/** Copies the leaving slots' facts, by reading the journal from its start to its moving end. */
final class JournalExport {
    /** What a shipment gains on the end. The applying threads of both shards spend a few milliseconds on it. */
    private static final int STEP_BYTES = 256 * 1024;

    /** A fact is shipped once for each side, and a shipment must fit into a command. */
    private static final int MOST_BYTES = 1 << 20;

    private final Journal journal;
    private final Origins origins;
    private final Holdings holdings;
    private final Packer packer = new Packer();
    private long position;
    private long lastLength;

    JournalExport(Journal journal, Origins origins, Holdings holdings) {
        this.journal = journal;
        this.origins = origins;
        this.holdings = holdings;
        lastLength = journal.length();
    }

    long unreadBytes() {
        return journal.length() - position;
    }

    /** Returns whether nothing is left. */
    boolean fill(Shipment.Builder shipment) {
        long step = Math.min(MOST_BYTES, STEP_BYTES + journal.length() - lastLength);
        lastLength = journal.length();
        position = journal.scan(position, Math.min(lastLength, position + step), (fact, at) -> {
            for (Fact side : fact.sides()) {
                byte[] key = StorageKeys.owner(side.subject());
                if (holdings.leaving().contains(StorageKeys.slot(key)) && origins.counts(key, at)) {
                    side.pack(packer.clear(), at);
                    shipment.addFacts(ByteString.copyFrom(packer.array(), 0, packer.size()));
                }
            }
        });
        return position == lastLength;
    }
}
