package dev.tallowpay.store.history.index;

import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.BlockVisitor;
import dev.tallowpay.store.history.segment.EntryNames;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes the items for a slot's blocks, which come one after the other. */
public final class BlockIndexer implements BlockVisitor {
    /** Stores a frame, and says where. */
    public interface Placer {
        BlockPlace place(BlockFrame frame) throws IOException;
    }

    private final NewItems items;
    private final int slot;
    private final long seed;
    private final Placer placer;
    private int block;
    private Span owner = Span.EMPTY;
    private boolean isShopper;
    private long ownerHash;
    private long lastSequence;
    private @Nullable EntryNames last;

    public BlockIndexer(NewItems items, int slot, long seed, int firstBlock, Placer placer) {
        this.items = items;
        this.slot = slot;
        this.seed = seed;
        this.placer = placer;
        block = firstBlock;
    }

    public int nextBlock() {
        return block;
    }

    @Override
    public void owner(Span subject, Span party) throws IOException {
        endOwner();
        owner = party;
        isShopper = WireFormat.getTagFieldNumber(party.array()[party.offset()]) == Party.SHOPPER_FIELD_NUMBER;
        ownerHash = IndexHashes.owner(seed, subject);
    }

    @Override
    public void entry(long sequence, EntryNames entry) throws IOException {
        lastSequence = sequence;
        last = entry;
        if (entry.key().length() > 0) {
            addKey(entry.keySerial());
        }
        switch (entry.kind()) {
            case TOP_UP -> addCredit(entry.counterparty(), entry);
            case ORDER, REFUND, CAPTURE, VOID, EXPIRY -> {
                if (!isShopper) {
                    addCredit(entry.counterparty(), entry);
                } else if (!entry.hasSerialOfItsKey()) {
                    addCredit(owner, entry);
                }
            }
            case PAYOUT, LOSS, UNRECOGNIZED -> {}
        }
    }

    @Override
    public void key(SettledKey settled) {
        addKey(Span.of(Names.serial(settled.getKey().getText()).toByteArray()));
    }

    @Override
    public void block(BlockFrame frame) throws IOException {
        endOwner();
        items.add(placer.place(frame));
        block++;
    }

    private void addKey(Span serial) {
        items.add(IndexKind.KEYS, slot, IndexHashes.key(seed, ownerHash, serial), block, 0);
    }

    private void addCredit(Span payer, EntryNames entry) throws IOException {
        items.add(IndexKind.CREDITS, slot, IndexHashes.credit(seed, ownerHash, payer, entry.serial()), block, 0);
    }

    private void endOwner() throws IOException {
        if (last != null) {
            items.add(IndexKind.PAGES, slot, ownerHash, lastSequence, block);
            long hash = IndexHashes.lastEntry(seed, ownerHash, lastSequence, last.digest());
            items.add(IndexKind.CREDITS, slot, hash, block, 0);
            last = null;
        }
    }
}
