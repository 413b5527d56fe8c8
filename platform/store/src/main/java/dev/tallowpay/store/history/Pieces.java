package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.ItemCursor;
import dev.tallowpay.store.history.records.ArchivedSegment;
import dev.tallowpay.store.history.records.HistoryPiece;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.records.SlotExtent;
import dev.tallowpay.store.history.records.SlotPiece;
import dev.tallowpay.store.history.segment.BlockFrame;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Packs blocks and items into pieces of a bounded size. */
final class Pieces {
    static final int ITEM_NUMBERS = 4;

    /** More than the tags, lengths and numbers around anything that is added. */
    private static final int FRAMING_BYTES = 48;

    interface Sink {
        void add(ByteString piece) throws IOException;
    }

    private final Sink sink;
    private final Map<ArchivedSegment, Integer> segments = new HashMap<>();
    private HistoryPiece.Builder piece = HistoryPiece.newBuilder();
    private int bytes;

    Pieces(Sink sink) {
        this.sink = sink;
    }

    /** Null if it is malformed. */
    static @Nullable HistoryPiece parse(ByteString bytes) {
        try {
            HistoryPiece piece = HistoryPiece.parseFrom(bytes);
            return piece.getSlotsList().stream().allMatch(part -> isWhole(part, piece)) ? piece : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private static boolean isWhole(SlotPiece part, HistoryPiece piece) {
        return Integer.compareUnsigned(part.getSlot(), Placement.SLOTS) < 0
                && part.getItemsCount() % ITEM_NUMBERS == 0
                && IntStream.range(0, part.getItemsCount() / ITEM_NUMBERS)
                        .allMatch(i ->
                                Long.compareUnsigned(part.getItems(i * ITEM_NUMBERS), IndexKind.values().length) < 0)
                && part.getBlocksList().stream()
                        .allMatch(block -> block.getFrame().isEmpty()
                                ? Integer.compareUnsigned(block.getSegment(), piece.getSegmentsCount()) < 0
                                : BlockFrame.at(block.getFrame().toByteArray(), 0) != null);
    }

    void addFrame(SlotExtent slot, BlockFrame frame) throws IOException {
        partFor(slot, frame.bytes().length)
                .addBlocksBuilder()
                .setNumber(frame.number())
                .setFrame(ByteString.copyFrom(frame.bytes()));
    }

    void addArchived(SlotExtent slot, BlockPlace place, SegmentRecord record) throws IOException {
        ArchivedSegment segment = ArchivedSegment.newBuilder()
                .setObject(record.getObject())
                .setCopy(record.getArchived())
                .setUntilMs(record.getUntilMs())
                .build();
        partFor(slot, segment.getSerializedSize() + FRAMING_BYTES)
                .addBlocksBuilder()
                .setNumber(place.number())
                .setSegment(segments.computeIfAbsent(
                        segment, _ -> piece.addSegments(segment).getSegmentsCount() - 1))
                .setOffset(place.offset())
                .setBytes(place.bytes())
                .setChecksum(place.checksum());
    }

    void addItem(SlotExtent slot, IndexKind kind, ItemCursor item) throws IOException {
        partFor(slot, 0)
                .addItems(kind.ordinal())
                .addItems(item.key())
                .addItems(item.rank())
                .addItems(item.value());
    }

    void endPiece() throws IOException {
        if (bytes > 0) {
            sink.add(piece.build().toByteString());
            piece = HistoryPiece.newBuilder();
            segments.clear();
            bytes = 0;
        }
    }

    private SlotPiece.Builder partFor(SlotExtent slot, int more) throws IOException {
        if (bytes + more + FRAMING_BYTES > HistoryExport.PIECE_BYTES) {
            endPiece();
        }
        bytes += more + FRAMING_BYTES;
        int last = piece.getSlotsCount() - 1;
        return last >= 0 && piece.getSlotsBuilder(last).getSlot() == slot.getSlot()
                ? piece.getSlotsBuilder(last)
                : piece.addSlotsBuilder().setSlot(slot.getSlot()).setSeed(slot.getSeed());
    }
}
