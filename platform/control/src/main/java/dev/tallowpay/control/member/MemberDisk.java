package dev.tallowpay.control.member;

import dev.tallowpay.control.io.CheckedFile;
import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.wire.Snapshot;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.log.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What a member of the control group stores, besides its view.
 *
 * @param dropLogThrough may drop the entries up to a position, or fewer
 */
public record MemberDisk(Storage log, Consumer<Position> dropLogThrough, SavedFile snapshot) implements AutoCloseable {
    /** The owner runs the log's callbacks on the member's thread, and then flushes the member. */
    public static MemberDisk open(Path folder, Executor owner) throws IOException {
        SavedFile snapshot = new CheckedFile(folder, "snapshot");
        // The log holds secrets too, and is made before any snapshot.
        CheckedFile.createPrivately(folder);
        long applied = Snapshot.parseFrom(snapshot.read().orElse(new byte[0]))
                .getPosition()
                .getIndex();
        FileLog log = FileLog.open(folder.resolve("log"), applied, FileLog.SEGMENT_BYTES, Disk.SYSTEM, owner);
        return new MemberDisk(log, through -> log.compact(through.index(), 1), snapshot);
    }

    @Override
    public void close() throws IOException {
        if (log instanceof FileLog file) {
            file.close();
        }
    }
}
