package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.ItemCursor;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.records.SlotExtent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Reads slots ahead of the shipments. A block that only the archive has travels as its place and its items, and any other whole. */
final class FileExport implements HistoryExport {
    private static final System.Logger LOG = System.getLogger(FileExport.class.getName());
    private static final int PIECES_AHEAD = 16;
    private static final int USUAL_BLOCK_BYTES = 12 << 10;
    private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

    private final BlockReader reader;
    private final Published published;
    private final Slots slots;
    private final LongSupplier lastSeal;
    private final BooleanSupplier historyClosed;
    private final BlockingQueue<ByteString> ready = new ArrayBlockingQueue<>(PIECES_AHEAD);
    private final Pieces pieces = new Pieces(this::offer);
    private final AtomicIntegerArray blocksRead = new AtomicIntegerArray(Placement.SLOTS);

    /** The pieces that were made hold all of so many changes. */
    private volatile long changesRead = -1;

    private volatile boolean closed;
    private volatile boolean failed;

    /** @param lastSeal the number of the last change that was a seal */
    FileExport(
            BlockReader reader,
            Published published,
            Slots slots,
            LongSupplier lastSeal,
            BooleanSupplier historyClosed) {
        this.reader = reader;
        this.published = published;
        this.slots = slots;
        this.lastSeal = lastSeal;
        this.historyClosed = historyClosed;
        Thread.ofPlatform().name("export-history").daemon().start(this::run);
    }

    @Override
    public ByteString next() {
        return Objects.requireNonNullElse(ready.poll(), ByteString.EMPTY);
    }

    @Override
    public boolean isCaughtUp() {
        return changesRead >= lastSeal.getAsLong() && ready.isEmpty() && !failed;
    }

    @Override
    public boolean hasFailed() {
        return failed;
    }

    @Override
    public long uncopiedBytes() {
        List<SlotExtent> extents = published.contents().slots();
        long blocks = slots.stream()
                .mapToLong(slot -> Math.max(0, extents.get(slot).getBlocks() - blocksRead.get(slot)))
                .sum();
        return blocks * USUAL_BLOCK_BYTES
                + ready.stream().mapToLong(ByteString::size).sum();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void run() {
        try {
            while (true) {
                long changes = published.contents().changes();
                if (changes > changesRead) {
                    for (int slot : slots.stream().toArray()) {
                        int first = blocksRead.get(slot);
                        published.read(
                                slot,
                                contents -> export(contents, contents.slots().get(slot), first));
                    }
                    pieces.endPiece();
                    changesRead = changes;
                }
                pause();
            }
        } catch (IOException | RuntimeException e) {
            LOG.log(
                    e instanceof InterruptedIOException ? Level.DEBUG : Level.WARNING,
                    "A copy of history has ended: {0}",
                    e.toString());
        } finally {
            failed = true;
        }
    }

    private void export(Contents contents, SlotExtent slot, int firstBlock) throws IOException {
        if (firstBlock >= slot.getBlocks()) {
            return;
        }
        if (blocksRead.get(slot.getSlot()) != firstBlock) {
            throw new IOException("a file was replaced in the middle of a slot");
        }
        BitSet archived = new BitSet();
        for (ItemCursor places = contents.indexes().scan(IndexKind.PLACES, slot.getSlot(), firstBlock);
                places.next(); ) {
            BlockPlace place = BlockPlace.at(places);
            // A large slot takes long, and meanwhile local copies go.
            Contents latest = published.contents();
            SegmentRecord segment = latest.segments().get(place.segment());
            if (segment.hasObject() && !segment.hasLocal()) {
                pieces.addArchived(slot, place, segment);
                archived.set(place.number());
            } else {
                pieces.addFrame(slot, latest.read(reader, place));
            }
            blocksRead.set(slot.getSlot(), place.number() + 1);
        }
        for (IndexKind kind : archived.isEmpty()
                ? List.<IndexKind>of()
                : List.of(IndexKind.KEYS, IndexKind.CREDITS, IndexKind.PAGES)) {
            for (ItemCursor items = contents.indexes().scan(kind, slot.getSlot(), 0); items.next(); ) {
                if (archived.get(items.block())) {
                    pieces.addItem(slot, kind, items);
                }
            }
        }
    }

    private void offer(ByteString piece) throws IOException {
        while (!ready.offer(piece)) {
            pause();
        }
    }

    /** An interrupt would close the runs for all readers, so the thread polls. */
    private void pause() throws InterruptedIOException {
        if (closed || historyClosed.getAsBoolean()) {
            throw new InterruptedIOException("the copy was closed");
        }
        LockSupport.parkNanos(POLL_NANOS);
    }
}
