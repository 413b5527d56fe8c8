package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.Hit;
import dev.tallowpay.store.history.index.IndexHashes;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.ItemCursor;
import dev.tallowpay.store.history.segment.BlockReader;
import dev.tallowpay.store.history.segment.OwnerPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers one question from the files, and waits for the local disk. It only notes what it lacks from the archive. */
final class Search {
    interface Downloads {
        /** Null if it has not come yet. */
        @Nullable
        OwnerPart of(BlockPlace place) throws IOException;
    }

    private final BlockReader reader;
    private final Contents contents;
    private final Downloads fromArchive;
    private final Party owner;
    private final int slot;
    private final long seed;
    private final long ownerHash;
    private final Set<BlockPlace> lacking = new LinkedHashSet<>();

    /** The caller holds the indexes. */
    Search(BlockReader reader, Contents contents, Downloads fromArchive, Party owner) {
        this.reader = reader;
        this.contents = contents;
        this.fromArchive = fromArchive;
        this.owner = owner;
        slot = Names.slotOf(owner);
        seed = contents.slots().get(slot).getSeed();
        ownerHash = IndexHashes.owner(seed, owner);
    }

    /** Unless this is empty, the answer counts for nothing. */
    List<BlockPlace> lacking() {
        return List.copyOf(lacking);
    }

    Recalled key(Text key) throws IOException {
        for (Hit block : blocksWithKey(Names.serial(key))) {
            Recalled found = read(block).recall(key);
            if (found != null) {
                return found;
            }
        }
        return Recalled.getDefaultInstance();
    }

    List<SealedOrder> orders(List<OrderId> orders) throws IOException {
        Map<OrderId, SealedOrder> found = new HashMap<>();
        Set<Hit> blocks = new TreeSet<>(Comparator.comparingInt(Hit::block));
        for (OrderId order : orders) {
            found.put(order, SealedOrder.UNKNOWN);
            blocks.addAll(blocksWithCredit(Names.shopper(order.getShopper()), order.getSerial()));
            blocks.addAll(owner.hasShopper() ? blocksWithKey(order.getSerial()) : List.of());
        }
        Set<ByteString> serials = orders.stream().map(OrderId::getSerial).collect(Collectors.toSet());
        for (Hit block : blocks) {
            read(block).withSerials(serials).forEach((sequence, entry) -> {
                OrderId order = SealedOrder.orderOf(owner, entry);
                if (order != null) {
                    found.computeIfPresent(order, (_, before) -> before.with(sequence, entry));
                }
            });
        }
        return orders.stream().map(found::get).toList();
    }

    boolean hasCredit(CreditQuery credit) throws IOException {
        for (Hit block : blocksWithCredit(credit.getPayer(), credit.getSerial())) {
            if (read(block).withSerials(Set.of(credit.getSerial())).values().stream()
                    .anyMatch(entry -> entry.getKind() == Entry.Kind.TOP_UP
                            && entry.getCounterparty().equals(credit.getPayer()))) {
                return true;
            }
        }
        return false;
    }

    /** A serialized {@link OwnerHistory} with only these. */
    byte[] entries(long first, int count) throws IOException {
        FieldWriter entries = new FieldWriter();
        long end = first + count;
        long next = first;
        ItemCursor blocks = contents.indexes().find(IndexKind.PAGES, slot, ownerHash, first);
        while (next < end && blocks.next()) {
            OwnerPart part = read(new Hit(blocks));
            if (!lacking.isEmpty()) {
                next = blocks.rank() + 1;
            }
            for (; next >= part.firstSequence() && next < Math.min(end, part.endSequence()); next++) {
                part.write(next, entries.begin(OwnerHistory.ENTRIES_FIELD_NUMBER))
                        .end();
            }
        }
        if (next < end) {
            throw new IOException("sealed history lacks entry " + next + " of an owner in slot " + slot);
        }
        return entries.finish();
    }

    boolean hasEntry(long sequence, long digest) throws IOException {
        return endsAnArchivedBlock(sequence, digest)
                || OwnerHistory.parseFrom(entries(sequence, 1)).getEntriesList().stream()
                        .anyMatch(entry -> EventDigests.of(entry) == digest);
    }

    /** A reader who has all of the archive's events is at such an entry. False proves nothing: older indexes lack these items. */
    private boolean endsAnArchivedBlock(long sequence, long digest) throws IOException {
        ItemCursor pages = contents.indexes().find(IndexKind.PAGES, slot, ownerHash, sequence);
        if (!pages.next()
                || pages.rank() != sequence
                || isLocal(contents.indexes().place(slot, new Hit(pages)))) {
            return false;
        }
        return blocks(IndexKind.CREDITS, IndexHashes.lastEntry(seed, ownerHash, sequence, digest)).stream()
                .anyMatch(hit -> hit.block() == pages.block());
    }

    private boolean isLocal(BlockPlace place) {
        return contents.segments().get(place.segment()).hasLocal();
    }

    private List<Hit> blocksWithKey(ByteString serial) throws IOException {
        return blocks(IndexKind.KEYS, IndexHashes.key(seed, ownerHash, Span.of(serial.toByteArray())));
    }

    private List<Hit> blocksWithCredit(Party payer, ByteString serial) throws IOException {
        return blocks(
                IndexKind.CREDITS,
                IndexHashes.credit(seed, ownerHash, Span.of(payer.toByteArray()), Span.of(serial.toByteArray())));
    }

    private List<Hit> blocks(IndexKind kind, long hash) throws IOException {
        List<Hit> blocks = new ArrayList<>();
        for (ItemCursor hits = contents.indexes().find(kind, slot, hash, 0); hits.next(); ) {
            blocks.add(new Hit(hits));
        }
        return blocks;
    }

    private OwnerPart read(Hit block) throws IOException {
        BlockPlace place = contents.indexes().place(slot, block);
        if (isLocal(place)) {
            return contents.read(reader, place).partOf(owner);
        }
        OwnerPart part = fromArchive.of(place);
        if (part == null) {
            lacking.add(place);
            return OwnerPart.NONE;
        }
        return part;
    }
}
