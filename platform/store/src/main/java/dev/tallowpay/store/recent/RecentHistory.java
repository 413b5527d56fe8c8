package dev.tallowpay.store.recent;

import static java.util.Objects.requireNonNullElse;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.moves.Unloading;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The open segment, and the sealed ones that a search of {@link History} may not have covered. Every replica seals at
 * the same entries; how many sealed ones it still has is its own affair. Owners are given by their keys.
 */
public final class RecentHistory implements Unloading.Sealing {
    /** Of entries and keys. It is part of the format, like the age. */
    public static final int SEGMENT_BYTES = 16 << 20;

    /** From {@link KnownCommands#ITEM_BYTES_FORMAT}, the heads and owners' names of a segment's items may take as much again. */
    private static final int ITEM_BYTES = 2 * SEGMENT_BYTES;

    private static final long SEGMENT_MILLIS = Duration.ofHours(1).toMillis();

    private static final long SEAL_WAIT_NANOS = Duration.ofMillis(50).toNanos();

    private final Hasher hasher = new Hasher(new SecureRandom().nextLong());
    private final CRC32C checksum = new CRC32C();
    private final History history;
    private final GroupRecord.Builder group;
    private final PartFiles files;

    /** Newest first, from the open one. */
    private final List<Segment> segments = new ArrayList<>();

    private final List<Segment> spare = new ArrayList<>();
    private final Map<Segment, MerchantIndex> merchantIndexes = new HashMap<>();
    private final Arena memory;

    /** Those that a flush may be reading. */
    private List<Segment> saving = List.of();

    private volatile long neededFrom;

    /** Nothing in the open segment is later. */
    private long lastAddedMs;

    private boolean hasDated;

    public RecentHistory(Path folder, History history, GroupRecord.Builder group, Arena memory) throws IOException {
        this.memory = memory;
        segments.add(new Segment(memory, hasher));
        this.history = history;
        this.group = group;
        files = new PartFiles(folder);
        files.load(group.getOpenPartsList(), open());
        for (String name : group.getSealedPartsList()) {
            segments.add(new Segment(memory, hasher));
            files.load(name, segments.getLast());
        }
        neededFrom = group.getSearchedBefore();
        lastAddedMs = group.getTimeMs();
    }

    public void addEntry(byte[] owner, long sequence, byte @Nullable [] keySerial, FlatEntry entry) {
        note(owner, sequence, entry.bytes());
        open().addEntry(owner, sequence, requireNonNullElse(keySerial, Item.NO_KEY), entry);
    }

    /** The shopper's entry of a {@linkplain Movement#isSimpleSale simple sale}. Like the next two, only from format 7. */
    public void addPurchase(byte[] shopper, long sequence, Movement sale) {
        open().addPurchase(shopper, sequence, sale, noteTime());
    }

    /** The merchant's, on the shopper's shard. */
    public void addSale(byte[] merchant, long sequence, Movement sale, Owner shopper) {
        open().addSale(merchant, sequence, sale, shopper, noteTime());
    }

    /** The merchant's, as it was sent. */
    public void addSale(byte[] merchant, long sequence, FlatEntry sale) {
        open().addSale(merchant, sequence, sale, noteTime());
    }

    public void addKey(byte[] owner, byte[] serial, SettledKey settled) {
        Span bytes = Span.of(settled.toByteArray());
        note(owner, 0, bytes);
        open().addKey(owner, serial, bytes);
    }

    private long noteTime() {
        lastAddedMs = group.getTimeMs();
        if (open().messageBytes() == 0) {
            group.setOpenSinceMs(lastAddedMs);
        }
        return lastAddedMs;
    }

    private void note(byte[] owner, long sequence, Span message) {
        noteTime();
        if (group.getFormat() < KnownCommands.RECORD_FORMAT) {
            checksum.reset();
            checksum.update(owner);
            checksum.update(message.array(), message.offset(), message.length());
            addToSum(checksum.getValue() + sequence);
        }
    }

    /** From format 7 a segment counts once, as it is sealed. Until then a scan reads its items themselves. */
    private void addToSum(long hash) {
        group.setHistorySum(group.getHistorySum() + StorageKeys.spread((int) hash));
    }

    public long hashOfKey(byte[] owner, byte[] serial) {
        return open().hashOfKey(owner, serial);
    }

    /** Takes what {@link #hashOfKey} gave. */
    public void prefetchKeys(long[] hashes, int count) {
        for (Segment segment : segments) {
            segment.prefetchKeys(hashes, count);
        }
    }

    /** By what {@link #hashOfKey} gave. It is seldom wrong, and never when it says no. */
    public boolean mayHaveKey(long hash) {
        for (int i = 0; i < segments.size(); i++) {
            if (segments.get(i).mayHaveKey(hash)) {
                return true;
            }
        }
        return false;
    }

    /** For a leader, after each entry, so that no read has a whole segment to index. */
    public void readyForReads() {
        open().readyForReads();
    }

    /** Call after each log entry. */
    public void sealIfDue() {
        // Earlier releases dated no segment.
        if (!hasDated && group.getOpenSegment() > 0) {
            date();
        }
        int bytes = open().messageBytes();
        if (bytes >= SEGMENT_BYTES
                || (open().itemBytes() >= ITEM_BYTES && group.getFormat() >= KnownCommands.ITEM_BYTES_FORMAT)
                || (bytes > 0 && group.getTimeMs() - group.getOpenSinceMs() >= SEGMENT_MILLIS)) {
            seal();
        }
    }

    /** Afterwards, all history of these slots has been given to {@link History}. */
    @Override
    public void sealIfItHas(IntPredicate slots) {
        if (IntStream.range(0, Placement.SLOTS).filter(open()::has).anyMatch(slots)) {
            seal();
        }
    }

    /** Returns the number of the next segment. */
    @Override
    public long seal() {
        Segment full = open();
        full.pages().settle();
        if (group.getFormat() >= KnownCommands.RECORD_FORMAT) {
            addToSum(full.pages().checksum() + group.getOpenSegment());
        }
        history.enterFormat(group.getFormat());
        history.seal(group.getOpenSegment(), group.getOpenSinceMs(), full::ownersOf);
        date();
        files.forget();
        segments.addFirst(emptySegment());
        group.setOpenSegment(group.getOpenSegment() + 1);
        return group.getOpenSegment();
    }

    private void date() {
        history.date(lastAddedMs + 1, group.getTimeMs() + 1);
        hasDated = true;
    }

    /** A command has been searched for before this segment, or else not at all. */
    public void noteSearched(OptionalLong before) {
        long searched = Math.min(before.orElse(Long.MAX_VALUE), group.getOpenSegment());
        if (searched > neededFrom) {
            neededFrom = searched;
        }
    }

    /**
     * For any thread: the segment before which a leader's search counts, if it begins now. Replicas let go of the
     * segments that an earlier leader has searched, so the next must wait until it can search them too.
     */
    public long searchableBefore() {
        long needed = neededFrom;
        long searchable = history.searchableBefore();
        if (searchable < needed) {
            throw new NotInMemory(
                    Fetch.Kind.RECORD,
                    () -> LockSupport.parkNanos(history.searchableBefore() < needed ? SEAL_WAIT_NANOS : 0));
        }
        return searchable;
    }

    /** Lets go of the sealed segments that nothing needs any more. */
    public void trim() {
        while (segments.size() > 1 && oldest() < Math.min(neededFrom, history.searchableBefore())) {

            Optional.ofNullable(merchantIndexes.get(segments.getLast())).ifPresent(MerchantIndex::clear);
            spare.add(segments.removeLast());
        }
    }

    /** False while sealed segments pile up here, as on a full disk. */
    public boolean hasRoom() {
        long bytes = 0;
        for (Segment segment : from(history.searchableBefore())) {
            bytes += Math.max(segment.messageBytes(), Math.min(ITEM_BYTES, segment.itemBytes()) / 2);
        }
        return bytes < 3L * SEGMENT_BYTES && history.hasRoom();
    }

    /** If not, a flush may have to save a sealed segment as well. */
    public boolean hasOnlyTheOpenSegment() {
        return segments.size() == 1;
    }

    /** Names the files of the segments that are still needed in the group's record. The last save must have been written. */
    public PartFiles.Save save() {
        saving = List.copyOf(from(neededFrom));
        PartFiles.Save save = files.save(saving);
        group.clearOpenParts()
                .addAllOpenParts(save.open())
                .clearSealedParts()
                .addAllSealedParts(save.sealed())
                .setSearchedBefore(neededFrom);
        return save;
    }

    public void endSave() {
        saving = List.of();
    }

    /** Nothing that has been sealed, or has come with an open slot, was posted later. */
    public long sealedByMs() {
        return open().messageBytes() > 0 ? group.getOpenSinceMs() : group.getTimeMs();
    }

    /** Of the segments from this number on, oldest first. */
    public List<MerchantIndex> merchantIndexes(long number, boolean withTheOpenOne) {
        return from(number).reversed().stream()
                .filter(segment -> withTheOpenOne || segment != open())
                .map(segment -> merchantIndexes.computeIfAbsent(
                        segment, _ -> new MerchantIndex(segment.pages(), memory, hasher)))
                .toList();
    }

    /** Every replica has the segments from this one on. Only the log changes it. */
    long neededFrom() {
        return neededFrom;
    }

    /** The number of the oldest segment that is here. */
    private long oldest() {
        return group.getOpenSegment() - segments.size() + 1;
    }

    /** Newest first, as far as they are here. */
    List<Segment> from(long number) {
        return segments.subList(0, Math.clamp(group.getOpenSegment() - number + 1, 1, segments.size()));
    }

    private Segment emptySegment() {
        Segment segment = spare.stream()
                .filter(one -> !saving.contains(one))
                .findFirst()
                .orElseGet(() -> new Segment(memory, hasher));
        spare.remove(segment);
        segment.clear();
        return segment;
    }

    private Segment open() {
        return segments.getFirst();
    }
}
