package dev.tallowpay.store.backup;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.v4.BaseCheckpoint;
import dev.tallowpay.store.backup.BackupSource.Point;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Takes base checkpoints to the archive, so that a restore has only so much of the log to apply. */
final class BaseShipper {
    /** Beyond this, a base is due after as much log as its own size, so bases at most double what is uploaded. */
    private static final long LEAST_LOG_BYTES = 1L << 30;

    private static final Duration LONGEST_GAP = Duration.ofDays(1);
    private static final int PIECE_BYTES = 4 << 20;

    /** The log must pass one of these before the timeline needs its next base. */
    record Due(Optional<BaseName> last, long logBytes, long timeMs) {
        static final Due NOW = new Due(Optional.empty(), 0, 0);

        static Due after(BaseName name, BaseCheckpoint base) {
            return new Due(
                    Optional.of(name),
                    base.getLogBytes() + Math.max(LEAST_LOG_BYTES, base.getBytes()),
                    name.timeMs() + LONGEST_GAP.toMillis());
        }

        boolean isReachedBy(LogShipper.End log) {
            return baseOf(log).isEmpty() || log.logBytes() >= logBytes || log.timeMs() >= timeMs;
        }

        /** Whether the archive still has a base for this log. */
        boolean isMetIn(GroupObjects objects, LogShipper.End log) throws IOException {
            return baseOf(log).isPresent() && objects.has(last.orElseThrow());
        }

        Optional<BaseName> baseOf(LogShipper.End log) {
            return last.filter(base -> base.timeline().equals(log.timeline()));
        }
    }

    private final BackupSource source;
    private final GroupObjects objects;
    private final Path scratch;
    /** By their SHA-256, the pieces of the last base and of failed attempts since. One that reads back whole is not sent again. */
    private final Map<String, String> known = new HashMap<>();

    /** The scratch folder must be on the state's file system. */
    BaseShipper(BackupSource source, GroupObjects objects, Path scratch) {
        this.source = source;
        this.objects = objects;
        this.scratch = scratch;
    }

    /** Ships one unless the archive's latest is recent enough for this log. */
    Due shipIfDue(LogShipper.End log) throws IOException, InterruptedException {
        return shipIfDue(log, Optional.empty());
    }

    /** @param spoiled a base that does not count, since it or the log after it is damaged */
    Due shipIfDue(LogShipper.End log, Optional<BaseName> spoiled) throws IOException, InterruptedException {
        return shipIfDue(log, objects.bases(), spoiled);
    }

    /** For a group that has lost history. It ships no log, so without this or a base the others' logs would have no cut. */
    void shipStandInIfDue() throws IOException, InterruptedException {
        if (objects.bases().isEmpty()) {
            shipIfDue(new LogShipper.End(BaseName.STAND_IN, 0, 0, "", 0), objects.standIns(), Optional.empty());
        }
    }

    private Due shipIfDue(LogShipper.End log, List<BaseName> bases, Optional<BaseName> spoiled)
            throws IOException, InterruptedException {
        BaseCheckpoint last = BaseCheckpoint.getDefaultInstance();
        Due due = Due.NOW;
        try {
            if (!bases.isEmpty()) {
                objects.verify(bases.getLast());
                last = objects.read(bases.getLast());
                if (!spoiled.equals(Optional.of(bases.getLast())) && hasPieces(last)) {
                    due = Due.after(bases.getLast(), last);
                }
            }
        } catch (DamagedArchiveException e) {
            // The next base takes its place.
        }
        return due.isReachedBy(log) ? ship(log, last) : due;
    }

    /** Its list of files goes last, so a base that is cut short is none. */
    private Due ship(LogShipper.End log, BaseCheckpoint last) throws IOException, InterruptedException {
        piecesOf(last).forEach(piece -> known.put(GroupObjects.sha256In(piece), piece));
        Folders.delete(scratch);
        try {
            Point point = source.checkpoint(scratch);
            BaseCheckpoint.Builder base = BaseCheckpoint.newBuilder().setLogBytes(log.logBytes());
            try (DirectoryStream<Path> files = Files.newDirectoryStream(scratch)) {
                for (Path file : files) {
                    base.addFiles(upload(file, point.timeMs())).setBytes(base.getBytes() + Files.size(file));
                }
            }
            for (String piece : piecesOf(base.build())) {
                objects.requirePiece(piece);
            }
            byte[] bytes = base.build().toByteArray();
            var name = new BaseName(point.timeMs(), point.index(), log.timeline(), Sha256.of(bytes));
            objects.add(name, bytes);
            known.clear();
            return Due.after(name, base.build());
        } finally {
            Folders.delete(scratch);
        }
    }

    static List<String> piecesOf(BaseCheckpoint base) {
        return base.getFilesList().stream()
                .flatMap(file -> file.getPiecesList().stream())
                .distinct()
                .toList();
    }

    private boolean hasPieces(BaseCheckpoint base) throws IOException {
        for (String piece : piecesOf(base)) {
            if (!objects.hasPiece(piece)) {
                return false;
            }
        }
        return true;
    }

    private BaseCheckpoint.File upload(Path file, long baseMs) throws IOException {
        StateFiles.verify(file);
        BaseCheckpoint.File.Builder listed =
                BaseCheckpoint.File.newBuilder().setName(String.valueOf(file.getFileName()));
        try (InputStream in = Files.newInputStream(file)) {
            for (byte[] piece = in.readNBytes(PIECE_BYTES); piece.length > 0; piece = in.readNBytes(PIECE_BYTES)) {
                String sha256 = Sha256.of(piece);
                String name = known.get(sha256);
                if (name == null || !objects.hasWholePiece(name)) {
                    name = objects.addPiece(baseMs, sha256, piece);
                    known.put(sha256, name);
                }
                listed.addPieces(name);
            }
        }
        return listed.build();
    }
}
