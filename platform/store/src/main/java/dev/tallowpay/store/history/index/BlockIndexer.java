package dev.tallowpay.store.history.index;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.BlockVisitor;
import dev.tallowpay.store.history.segment.EntryNames;
import dev.tallowpay.store.requests.Parties;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes the items for a slot's blocks, which come one after the other. */
public final class BlockIndexer implements BlockVisitor {
    /** Stores a frame in the segment, and returns its offset. */
    public interface Placer {
        int place(Span frame) throws IOException;
    }

    private final EventDigests digests = new EventDigests();
    private final NewItems items;
    private final int slot;
    private final long seed;
    private final int segment;
    private final Placer placer;
    private boolean digestsInPages;
    private int block;
    private Span subject = Span.EMPTY;
    private boolean isShopper;
    private long ownerHash;
    private long lastSequence;
    private @Nullable EntryNames last;

    public BlockIndexer(NewItems items, int slot, long seed, int firstBlock, int segment, Placer placer) {
        this.items = items;
        this.slot = slot;
        this.seed = seed;
        this.segment = segment;
        this.placer = placer;
        block = firstBlock;
    }

    /** From format 7, one item says where an owner's entries end and what the last of them is. */
    public BlockIndexer withDigestsInPages(boolean inPages) {
        digestsInPages = inPages;
        return this;
    }

    public int nextBlock() {
        return block;
    }

    @Override
    public void owner(Span next, int role) throws IOException {
        endOwner();
        subject = next;
        isShopper = role == Party.SHOPPER_FIELD_NUMBER;
        ownerHash = IndexHashes.owner(seed, subject);
    }

    @Override
    public void entry(long sequence, EntryNames entry) throws IOException {
        lastSequence = sequence;
        last = entry;
        if (entry.hasKey()) {
            addKey(IndexHashes.key(seed, ownerHash, entry.keySerial()));
        }
        switch (entry.kind()) {
            case TOP_UP -> addCredit(entry);
            case ORDER, REFUND, CAPTURE, VOID, EXPIRY, FUNDING -> {
                if (!isShopper) {
                    addCredit(entry);
                } else if (!entry.hasSerialOfItsKey()) {
                    addOwnOrder(entry);
                }
            }
            case PAYOUT, LOSS, FEES, UNRECOGNIZED -> {}
        }
    }

    @Override
    public void key(SettledKey settled) {
        addKey(IndexHashes.key(
                seed,
                ownerHash,
                Span.of(Names.serial(settled.getKey().getText()).toByteArray())));
    }

    @Override
    public void block(Span frame) throws IOException {
        endOwner();
        items.add(new BlockPlace(
                slot, block++, segment, placer.place(frame), frame.length(), BlockFrame.checksumIn(frame)));
    }

    private void addKey(long hash) {
        items.add(IndexKind.KEYS, slot, hash, block, 0);
    }

    private void addCredit(EntryNames entry) throws IOException {
        addCredit(IndexHashes.credit(seed, ownerHash, entry.counterparty(), entry.serial()));
    }

    private void addOwnOrder(EntryNames entry) throws IOException {
        Party shopper =
                Names.shopper(Parties.idOf(subject, Party.SHOPPER_FIELD_NUMBER).text());
        addCredit(IndexHashes.credit(seed, ownerHash, Span.of(shopper.toByteArray()), entry.serial()));
    }

    private void addCredit(long hash) {
        items.add(IndexKind.CREDITS, slot, hash, block, 0);
    }

    private void endOwner() throws IOException {
        if (last != null) {
            long digest = last.digest(digests);
            long value = digestsInPages ? ItemCursor.pageValue(block, digest) : block;
            items.add(IndexKind.PAGES, slot, ownerHash, lastSequence, value);
            if (!digestsInPages) {
                addCredit(IndexHashes.lastEntry(seed, ownerHash, lastSequence, digest));
            }
            last = null;
        }
    }
}
