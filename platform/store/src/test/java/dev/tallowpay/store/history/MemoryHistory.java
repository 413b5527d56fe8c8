package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.segment.SlotItems;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.IntFunction;

/** A history in lists, which says what {@link History} means. */
public final class MemoryHistory implements History {
    private final Map<Party, List<OwnerHistory>> parts = new LinkedHashMap<>();
    private final List<Export> exports = new ArrayList<>();
    private long searchableBefore;

    @Override
    public synchronized long searchableBefore() {
        return searchableBefore;
    }

    @Override
    public boolean isLoaded() {
        return true;
    }

    @Override
    public BitSet mayHaveKeys(List<SoughtKey> keys) {
        BitSet all = new BitSet();
        all.set(0, keys.size());
        return all;
    }

    @Override
    public synchronized Recalled key(Party owner, Text key) {
        for (OwnerHistory part : partsOf(owner)) {
            for (Entry entry : part.getEntriesList()) {
                if (entry.hasKey() && entry.getKey().getText().equals(key)) {
                    return Recalled.newBuilder()
                            .setEntry(entry.toBuilder().clearLines())
                            .build();
                }
            }
            for (SettledKey settled : part.getKeysList()) {
                if (settled.getKey().getText().equals(key)) {
                    return Recalled.newBuilder().setSettled(settled).build();
                }
            }
        }
        return Recalled.getDefaultInstance();
    }

    @Override
    public synchronized List<SealedOrder> orders(Party owner, List<OrderId> orders) {
        List<SealedOrder> found = new ArrayList<>();
        List<Entry> entries = entriesOf(owner);
        for (OrderId order : orders) {
            SealedOrder sealed = SealedOrder.UNKNOWN;
            for (int i = 0; i < entries.size(); i++) {
                if (Objects.equals(order, SealedOrder.orderOf(owner, entries.get(i)))) {
                    sealed = sealed.with(i + 1L, entries.get(i));
                }
            }
            found.add(sealed);
        }
        return found;
    }

    @Override
    public synchronized boolean hasCredit(Party owner, CreditQuery credit) {
        return entriesOf(owner).stream()
                .anyMatch(entry -> Credits.isSought(owner, entry, credit)
                        && entry.getSerial().equals(credit.getSerial()));
    }

    @Override
    public synchronized List<Entry> entries(Party owner, EntryRange range) {
        List<Entry> entries = entriesOf(owner).subList((int) range.first() - 1, (int) range.last());
        return range.newestFirst() ? entries.reversed() : entries;
    }

    @Override
    public boolean hasEntry(Party owner, long sequence, long digest) {
        return EventDigests.of(
                        entries(owner, new EntryRange(sequence, 1, false)).getFirst())
                == digest;
    }

    @Override
    public synchronized void seal(long segment, long baseMs, IntFunction<SlotItems> ownersOfSlot) {
        if (segment >= searchableBefore) {
            for (int slot = 0; slot < Placement.SLOTS; slot++) {
                Owners.of(ownersOfSlot.apply(slot)).forEach(part -> take(part.toByteString()));
            }
            searchableBefore = segment + 1;
        }
    }

    @Override
    public synchronized boolean take(ByteString piece) {
        try {
            add(OwnerHistory.parseFrom(piece));
            return true;
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    @Override
    public synchronized void drop(Slots slots) {
        parts.keySet().removeIf(owner -> slots.contains(Names.slotOf(owner)));
        exports.forEach(export -> export.left.removeIf(part -> slots.contains(Names.slotOf(part.getOwner()))));
    }

    @Override
    public BlockSnapshot blocks() {
        throw new UnsupportedOperationException("lists have no blocks");
    }

    @Override
    public void archived(Archived archived) {}

    @Override
    public List<LocalSegment> localSegments() {
        return List.of();
    }

    @Override
    public void dropLocalCopy(int segment) {}

    @Override
    public void awaitChanges() {}

    @Override
    public Optional<IOException> takeDamage() {
        return Optional.empty();
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public Save save() {
        return new Save() {
            @Override
            public String name() {
                return "";
            }

            @Override
            public void await() {}

            @Override
            public void commit() {}
        };
    }

    @Override
    public synchronized HistoryExport export(Slots slots) {
        Export export = new Export(slots);
        parts.values().forEach(owner -> owner.forEach(export::offer));
        exports.add(export);
        return export;
    }

    @Override
    public List<Path> files() {
        return List.of();
    }

    @Override
    public long sizeBytes() {
        return 0;
    }

    @Override
    public void close() {}

    private void add(OwnerHistory part) {
        parts.computeIfAbsent(part.getOwner(), _ -> new ArrayList<>()).add(part);
        exports.forEach(export -> export.offer(part));
    }

    private List<OwnerHistory> partsOf(Party owner) {
        return parts.getOrDefault(owner, List.of());
    }

    private List<Entry> entriesOf(Party owner) {
        return partsOf(owner).stream()
                .flatMap(part -> part.getEntriesList().stream())
                .toList();
    }

    private final class Export implements HistoryExport {
        private final Slots slots;
        private final Queue<OwnerHistory> left = new ArrayDeque<>();

        Export(Slots slots) {
            this.slots = slots;
        }

        void offer(OwnerHistory part) {
            if (slots.contains(Names.slotOf(part.getOwner()))) {
                left.add(part);
            }
        }

        @Override
        public ByteString next() {
            return left.isEmpty() ? ByteString.EMPTY : left.remove().toByteString();
        }

        @Override
        public boolean isCaughtUp() {
            return left.isEmpty();
        }

        @Override
        public boolean hasFailed() {
            return false;
        }

        @Override
        public long uncopiedBytes() {
            return left.stream().mapToLong(OwnerHistory::getSerializedSize).sum();
        }

        @Override
        public void close() {
            exports.remove(this);
        }
    }
}
