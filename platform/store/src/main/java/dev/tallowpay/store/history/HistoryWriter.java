package dev.tallowpay.store.history;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.files.DraftFile;
import dev.tallowpay.store.history.index.BlockIndexer;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.IndexKeeper;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.NewItems;
import dev.tallowpay.store.history.index.NewRuns;
import dev.tallowpay.store.history.index.RunOutput;
import dev.tallowpay.store.history.records.ArchivedSegment;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.HistoryPiece;
import dev.tallowpay.store.history.records.MovedBlock;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.records.SlotExtent;
import dev.tallowpay.store.history.records.SlotPiece;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.Sections;
import dev.tallowpay.store.history.segment.SegmentFiles;
import dev.tallowpay.store.history.segment.SlotItems;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Carries out the changes of a history, on one thread. A method that fails may be called again. */
final class HistoryWriter implements AutoCloseable {
    /** The segment that receives another group's blocks is written anew at each save, so it is kept small. */
    private static final int RECEIVED_BYTES = 8 << 20;

    private static final int RECEIVED_ITEMS = 200_000;

    private final Path folder;
    private final IndexKeeper runs;
    private final LongSupplier seeds;
    private final List<SlotExtent> slots =
            new ArrayList<>(Collections.nCopies(Placement.SLOTS, SlotExtent.getDefaultInstance()));
    private final List<SegmentRecord> segments;
    private final Map<ObjectRef, Integer> foreign = new HashMap<>();
    private volatile boolean digestsInPages;
    private long sealedBefore;

    private int lastSealed = Contents.NO_SEGMENT;
    private int receiving;
    private final List<BlockFrame> received = new ArrayList<>();
    private int receivedBytes;
    private NewItems receivedItems = new NewItems();

    HistoryWriter(Path folder, HistoryManifest stored, long filterBytes, LongSupplier seeds) throws IOException {
        this.folder = folder;
        this.seeds = seeds;
        sealedBefore = stored.getSealedBefore();
        stored.getSlotsList().forEach(slot -> slots.set(slot.getSlot(), slot));
        segments = new ArrayList<>(stored.getSegmentsList());
        for (int id = 0; id < segments.size(); id++) {
            if (segments.get(id).getForeign()) {
                foreign.put(segments.get(id).getObject(), id);
            }
        }
        receiving = stored.hasReceiving() ? stored.getReceiving() : Contents.NO_SEGMENT;
        if (stored.hasReceiving()) {
            received.addAll(SegmentFiles.read(folder, segments.get(receiving).getLocal()));
            receivedBytes = segments.get(receiving).getLocal().getBytes();
        }
        runs = new IndexKeeper(folder, stored, filterBytes);
    }

    /** For any thread. Replicas need not have the same runs, so it does not matter which seal is the first to notice. */
    void enterFormat(int format) {
        digestsInPages = format >= KnownCommands.RECORD_FORMAT;
        if (format >= KnownCommands.INDEX_FORMAT) {
            runs.beginPacking();
        }
    }

    IndexKeeper runs() {
        return runs;
    }

    Set<String> fileNames() {
        return HistoryFiles.namesIn(
                runs.current().toManifest().addAllSegments(segments).build());
    }

    /** Writes what pieces have brought. */
    Contents contents(long changes) throws IOException {
        writeReceived();
        return new Contents(
                changes,
                sealedBefore,
                List.copyOf(slots),
                slots.stream().mapToLong(SlotExtent::getSeed).toArray(),
                List.copyOf(segments),
                receiving,
                runs.current());
    }

    void seal(long segment, long baseMs, int format, IntFunction<SlotItems> ownersOfSlot) throws IOException {
        if (segment < sealedBefore) {
            return;
        }
        endReceiving();
        try (DraftFile file = new DraftFile(folder);
                NewRuns index = new NewRuns(runs)) {
            BlockIndexer.Placer placer = frame -> {
                index.makeRoom();
                file.write(frame.array(), frame.offset(), frame.length());
                return Math.toIntExact(file.size() - frame.length());
            };
            Sections sections = new Sections(baseMs, format);
            List<SlotExtent> grown = new ArrayList<>();
            for (int slot = 0; slot < Placement.SLOTS; slot++) {
                SlotItems owners = ownersOfSlot.apply(slot);
                if (owners.size() > 0) {
                    SlotExtent.Builder extent = extentOf(slot, seeds, segments.size());
                    BlockIndexer indexer = new BlockIndexer(
                                    index.items(), slot, extent.getSeed(), extent.getBlocks(), segments.size(), placer)
                            .withDigestsInPages(digestsInPages);
                    sections.write(slot, extent.getBlocks(), owners, indexer);
                    grown.add(extent.setBlocks(indexer.nextBlock()).build());
                    index.endSlot();
                }
            }
            if (file.size() > 0) {
                SegmentCopy copy = SegmentFiles.finish(file);
                index.finish();
                lastSealed = segments.size();
                segments.add(SegmentRecord.newBuilder().setLocal(copy).build());
                grown.forEach(extent -> slots.set(extent.getSlot(), extent));
            }
            sealedBefore = segment + 1;
        }
    }

    void date(long sealedUntilMs, long untilMs) {
        for (int id = 0; id < segments.size(); id++) {
            SegmentRecord segment = segments.get(id);
            if (id != receiving && segment.getUntilMs() == 0) {
                segments.set(
                        id,
                        segment.toBuilder()
                                .setUntilMs(id == lastSealed ? sealedUntilMs : untilMs)
                                .build());
            }
        }
    }

    /** All that may fail comes first. */
    void take(HistoryPiece piece) throws IOException {
        if (receivedBytes >= RECEIVED_BYTES) {
            endReceiving();
        } else if (receivedItems.count() >= RECEIVED_ITEMS) {
            writeReceived();
        }
        for (SlotPiece part : piece.getSlotsList()) {
            for (MovedBlock block : part.getBlocksList()) {
                take(block, part, piece);
            }
            for (int i = 0; i < part.getItemsCount(); i += Pieces.ITEM_NUMBERS) {
                IndexKind kind = IndexKind.values()[(int) part.getItems(i)];
                receivedItems.add(
                        kind, part.getSlot(), part.getItems(i + 1), part.getItems(i + 2), part.getItems(i + 3));
            }
        }
    }

    private void take(MovedBlock block, SlotPiece part, HistoryPiece piece) throws IOException {
        int slot = part.getSlot();
        if (block.getNumber() != slots.get(slot).getBlocks()) {
            throw new IllegalStateException("block " + block.getNumber() + " of slot " + slot + " came out of order");
        }
        BlockFrame frame = BlockFrame.at(block.getFrame().toByteArray(), 0);
        int segment = frame == null ? foreignId(piece.getSegments(block.getSegment())) : receivingId();
        if (frame == null) {
            receivedItems.add(new BlockPlace(
                    slot, block.getNumber(), segment, block.getOffset(), block.getBytes(), block.getChecksum()));
        } else {
            frame.visit(new BlockIndexer(
                            receivedItems, slot, part.getSeed(), block.getNumber(), segment, _ -> receivedBytes)
                    .withDigestsInPages(digestsInPages));
            received.add(frame);
            receivedBytes += frame.bytes().length;
        }
        slots.set(
                slot,
                extentOf(slot, part::getSeed, segment)
                        .setBlocks(block.getNumber() + 1)
                        .build());
    }

    void drop(Slots asked) throws IOException {
        Slots dropped = Slots.of(asked.stream().filter(slot -> slots.get(slot).getBlocks() > 0));
        if (dropped.isEmpty()) {
            return;
        }
        endReceiving();
        int first = dropped.stream()
                .map(slot -> slots.get(slot).getFirstSegment())
                .min()
                .orElseThrow();
        segments.subList(first, segments.size())
                .replaceAll(segment ->
                        segment.toBuilder().setUntidy(segment.hasLocal()).build());
        dropped.stream().forEach(slot -> slots.set(slot, SlotExtent.getDefaultInstance()));
        runs.drop(dropped);
    }

    void archived(Archived archived) {
        if (Long.compareUnsigned(archived.getSegment(), segments.size()) >= 0) {
            return;
        }
        int id = (int) archived.getSegment();
        SegmentRecord segment = segments.get(id);
        SegmentCopy copy = SegmentCopy.newBuilder()
                .setSha256(archived.getObject().getSha256())
                .setBytes((int) archived.getObject().getBytes())
                .addAllGaps(archived.getGapsList())
                .build();
        if (id != receiving && !segment.hasObject()) {
            segments.set(
                    id,
                    segment.toBuilder()
                            .setObject(archived.getObject())
                            .setArchived(copy)
                            .build());
        }
    }

    /**
     * Puts a smaller copy, or none, in the place of a segment's local one.
     *
     * @param tidy no slot was dropped while it was written
     */
    void replaceCopy(int id, @Nullable SegmentCopy copy, boolean tidy) {
        SegmentRecord.Builder segment = segments.get(id).toBuilder();
        if (copy == null) {
            segment.clearLocal().clearUntidy();
        } else if (segment.hasLocal() && Files.exists(folder.resolve(SegmentFiles.nameOf(copy)))) {
            segment.setLocal(copy).setUntidy(!tidy);
        }
        segments.set(id, segment.build());
    }

    @Override
    public void close() {
        runs.close();
    }

    private SlotExtent.Builder extentOf(int slot, LongSupplier seed, int segment) {
        SlotExtent extent = slots.get(slot);
        return extent.getBlocks() == 0
                ? SlotExtent.newBuilder()
                        .setSlot(slot)
                        .setSeed(seed.getAsLong())
                        .setFirstSegment(segment)
                : extent.toBuilder().setFirstSegment(Math.min(segment, extent.getFirstSegment()));
    }

    private int foreignId(ArchivedSegment archived) {
        return foreign.computeIfAbsent(archived.getObject(), object -> {
            segments.add(SegmentRecord.newBuilder()
                    .setObject(object)
                    .setArchived(archived.getCopy())
                    .setForeign(true)
                    .setUntilMs(archived.getUntilMs())
                    .build());
            return segments.size() - 1;
        });
    }

    private int receivingId() {
        if (receiving == Contents.NO_SEGMENT) {
            receiving = segments.size();
            segments.add(SegmentRecord.getDefaultInstance());
        }
        return receiving;
    }

    /** Only the log decides when, so that replicas have the same segments. */
    private void endReceiving() throws IOException {
        writeReceived();
        receiving = Contents.NO_SEGMENT;
        received.clear();
        receivedBytes = 0;
    }

    private void writeReceived() throws IOException {
        if (receiving != Contents.NO_SEGMENT
                && segments.get(receiving).getLocal().getBytes() < receivedBytes) {
            try (DraftFile file = new DraftFile(folder)) {
                for (BlockFrame frame : received) {
                    file.write(frame.bytes());
                }
                segments.set(
                        receiving,
                        SegmentRecord.newBuilder()
                                .setLocal(SegmentFiles.finish(file))
                                .build());
            }
        }
        if (receivedItems.count() > 0) {
            try (RunOutput run = runs.beginRun()) {
                receivedItems.writeTo(run);
                runs.add(run);
            }
            receivedItems = new NewItems();
        }
    }
}
