package dev.tallowpay.store.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Slowly reads back all that a restore needs, and mends what it can. See journal/damaged-backup-objects.md. */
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
        findGap(base, chunks, end.index());
        Set<String> views = new HashSet<>(Set.of(ChunkName.NO_VIEW));
        for (ChunkName chunk : chunks.reversed()) {
            if (!passes(base, chunk.fromMs(), () -> objects.verify(chunk))) {
                shipper.shipTwinOf(chunk);
            }
            if (views.add(chunk.view()) && !passes(base, chunk.fromMs(), () -> objects.verifyView(chunk.view()))) {
                shipper.shipPresentView();
            }
        }
        read(base);
    }

    /**
     * Reads one of the bases before the latest, and the log from there to the next. Nothing can mend those, so it tells only of
     * the first damage.
     *
     * @param turn chooses among them
     */
    void passOverOlder(int turn) throws IOException, InterruptedException {
        var log = new ArchivedLog(objects);
        List<BaseName> bases = log.bases();
        if (bases.size() < 2) {
            return;
        }
        int place = Math.floorMod(turn, bases.size() - 1);
        BaseName base = bases.get(place);
        BaseName next = bases.get(place + 1);
        boolean leadsToNext = next.timeline().equals(base.timeline());
        List<ChunkName> chunks = log.chunksBetween(base, leadsToNext ? next.index() : Long.MAX_VALUE);
        List<Damage> damage = new ArrayList<>();
        var older = new BackupScrub(objects, shipper, pause, damage::add);
        long lastIndex = chunks.isEmpty() ? base.index() : chunks.getLast().lastIndex();
        older.findGap(base, chunks, leadsToNext ? next.index() : lastIndex);
        older.read(base);
        Set<String> views = new HashSet<>(Set.of(ChunkName.NO_VIEW));
        for (ChunkName chunk : chunks) {
            older.passes(base, chunk.fromMs(), () -> objects.verify(chunk));
            if (views.add(chunk.view())) {
                older.passes(base, chunk.fromMs(), () -> objects.verifyView(chunk.view()));
            }
        }
        // Retention may have come meanwhile, and deletes a base before all that only it needs.
        if (!damage.isEmpty() && objects.bases().contains(base)) {
            found.accept(damage.getFirst());
        }
    }

    private void read(BaseName base) throws IOException, InterruptedException {
        List<String> pieces = new ArrayList<>();
        passes(base, base.timeMs(), () -> {
            long bytes = objects.verify(base);
            pieces.addAll(BaseShipper.piecesOf(objects.read(base)));
            return bytes;
        });
        for (String piece : pieces) {
            passes(base, base.timeMs(), () -> objects.verifyPiece(piece));
        }
    }

    private void findGap(BaseName base, List<ChunkName> chunks, long lastIndex) {
        long index = base.index();
        long timeMs = base.timeMs();
        for (ChunkName chunk : chunks) {
            if (chunk.firstIndex() > index + 1) {
                break;
            }
            index = chunk.lastIndex();
            timeMs = chunk.untilMs();
        }
        if (index < lastIndex) {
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
