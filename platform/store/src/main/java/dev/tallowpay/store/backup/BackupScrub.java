package dev.tallowpay.store.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Slowly reads back all that a restore to the latest time needs, and mends what it can. See journal/damaged-backup-objects.md. */
record BackupScrub(GroupObjects objects, LogShipper shipper, Pause pause, Consumer<Damage> found) {
    private static final Duration REST_AFTER_OBJECT = Duration.ofMillis(100);
    private static final long BYTES_PER_SECOND = 8 << 20;

    interface Pause {
        void of(Duration length) throws InterruptedException;
    }

    /** This base leads to no time after {@code fromMs}, unless a twin has been shipped. */
    record Damage(BaseName base, long fromMs, String finding) {}

    private interface Check {
        /** Returns how many bytes it read. */
        long run() throws IOException;
    }

    /** The newest objects go first, since the local log is likeliest to have their entries still. */
    void pass(BaseName base) throws IOException, InterruptedException {
        LogShipper.End end = shipper.end();
        objects.addHour(GroupObjects.hourOf(end.timeMs()));
        List<ChunkName> chunks = shipper.archivedLog().chunksBetween(base, end.index());
        findGap(base, chunks, end);
        Set<String> views = new HashSet<>(Set.of(ChunkName.NO_VIEW));
        for (ChunkName chunk : chunks.reversed()) {
            if (!passes(base, chunk.fromMs(), () -> objects.verify(chunk))) {
                shipper.shipTwinOf(chunk);
            }
            if (views.add(chunk.view()) && !passes(base, chunk.fromMs(), () -> objects.verifyView(chunk.view()))) {
                shipper.shipPresentView();
            }
        }
        if (passes(base, base.timeMs(), () -> objects.verify(base))) {
            for (String piece : BaseShipper.piecesOf(objects.read(base))) {
                passes(base, base.timeMs(), () -> objects.verifyPiece(piece));
            }
        }
    }

    private void findGap(BaseName base, List<ChunkName> chunks, LogShipper.End end) {
        long index = base.index();
        long timeMs = base.timeMs();
        for (ChunkName chunk : chunks) {
            if (chunk.firstIndex() > index + 1) {
                break;
            }
            index = chunk.lastIndex();
            timeMs = chunk.untilMs();
        }
        if (index < end.index()) {
            found.accept(new Damage(base, timeMs, "the archive lacks the log after entry " + index));
        }
    }

    private boolean passes(BaseName base, long fromMs, Check check) throws IOException, InterruptedException {
        try {
            pause.of(REST_AFTER_OBJECT.plusMillis(1_000 * check.run() / BYTES_PER_SECOND));
            return true;
        } catch (DamagedArchiveException e) {
            found.accept(new Damage(base, fromMs, String.valueOf(e.getMessage())));
            pause.of(REST_AFTER_OBJECT);
            return false;
        }
    }
}
