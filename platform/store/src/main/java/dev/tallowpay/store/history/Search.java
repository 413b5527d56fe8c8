package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.CreditQuery;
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
        for (ItemCursor hits = itemsOfKey(Names.serial(key)); hits.next(); ) {
            Recalled found = read(new Hit(hits)).recall(key);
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
            blocks.addAll(owner.hasShopper() ? blocks(itemsOfKey(order.getSerial())) : List.of());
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
        for (Hit block : blocksWithCredit(Credits.payerOf(owner, credit), credit.getSerial())) {
            if (read(block).withSerials(Set.of(credit.getSerial())).values().stream()
                    .anyMatch(entry -> Credits.isSought(owner, entry, credit))) {
                return true;
            }
        }
        return false;
    }

    /** A serialized {@link OwnerHistory} with those that are read first. */
    byte[] entries(EntryRange range) throws IOException {
        GatheredEntries gathered = new GatheredEntries(range);
        ItemCursor blocks = contents.indexes().find(IndexKind.PAGES, slot, ownerHash, range.first());
        List<Hit> earlier = new ArrayList<>();
        boolean more = blocks.next();
        for (; more && blocks.rank() < range.last(); more = blocks.next()) {
            earlier.add(new Hit(blocks));
        }
        gather(range.newestFirst() ? List.of() : earlier, gathered);
        // Another owner's hash may be the same, so the next block need not have the last entry.
        int lacked = lacking.size();
        while (more && !gathered.isFull() && !gathered.has(range.last()) && lacking.size() == lacked) {
            gathered.add(read(new Hit(blocks)));
            more = blocks.next();
        }
        gather(range.newestFirst() ? earlier.reversed() : List.of(), gathered);
        return lacking.isEmpty() ? gathered.write() : new byte[0];
    }

    private void gather(List<Hit> blocks, GatheredEntries gathered) throws IOException {
        for (int i = 0; i < blocks.size() && !gathered.isFull(); i++) {
            gathered.add(read(blocks.get(i)));
        }
    }

    boolean hasEntry(long sequence, long digest) throws IOException {
        return endsAnArchivedBlock(sequence, digest)
                || OwnerHistory.parseFrom(entries(new EntryRange(sequence, 1, false))).getEntriesList().stream()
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
        return pages.hasDigest(digest)
                || credits(IndexHashes.lastEntry(seed, ownerHash, sequence, digest)).stream()
                        .anyMatch(hit -> hit.block() == pages.block());
    }

    private boolean isLocal(BlockPlace place) {
        return contents.segments().get(place.segment()).hasLocal();
    }

    private ItemCursor itemsOfKey(ByteString serial) {
        return contents.indexes().findKey(slot, IndexHashes.key(seed, ownerHash, Span.of(serial.toByteArray())));
    }

    private List<Hit> blocksWithCredit(Party payer, ByteString serial) throws IOException {
        return credits(
                IndexHashes.credit(seed, ownerHash, Span.of(payer.toByteArray()), Span.of(serial.toByteArray())));
    }

    private List<Hit> credits(long hash) throws IOException {
        return blocks(contents.indexes().find(IndexKind.CREDITS, slot, hash, 0));
    }

    private static List<Hit> blocks(ItemCursor hits) throws IOException {
        List<Hit> blocks = new ArrayList<>();
        while (hits.next()) {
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
