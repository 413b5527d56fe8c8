package dev.tallowpay.store.backup;

import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.state.RocksStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/**
 * Makes a running replica's state anew from its group's continuous backup, as far as that goes. It only reads the archive.
 *
 * @param checksumOfEntry of those that the replica has applied
 */
public record ArchivedBeginning(
        SegmentArchive archive, Seat seat, int foundingGroups, LongFunction<OptionalInt> checksumOfEntry) {
    /**
     * Leaves a closed state in the folder, which must hold nothing yet.
     *
     * @param soundThrough a later base may have been made from a state that was wrong. If all are later, the first is used
     */
    public void make(Path root, long soundThrough, long through) throws IOException {
        try {
            replay(root, soundThrough, through);
        } catch (RuntimeException e) {
            // Nothing that the archive's library throws may stop the replica.
            throw new IOException(e.toString(), e);
        }
    }

    private void replay(Path root, long soundThrough, long through) throws IOException {
        var log = new ArchivedLog(new GroupObjects(archive.store(), seat.cluster(), seat.shard()));
        List<BaseName> all = log.bases();
        BaseName base = all.stream()
                .filter(each -> each.timeline().equals(all.getLast().timeline()) && each.index() <= through)
                .reduce((earlier, later) -> later.index() <= soundThrough ? later : earlier)
                .orElseThrow(() -> new IOException("the archive has no base for this log"));
        try (var replay = new LogReplay(log, base, foundingGroups, root, RocksStateMachine.SMALL)) {
            RocksStateMachine state = replay.state();
            replay.until(log.chunksBetween(base, through), _ -> state.appliedIndex() == through);
            if (!state.checksumOf(state.appliedIndex()).equals(checksumOfEntry.apply(state.appliedIndex()))) {
                throw new IOException("the archive has another history than this replica");
            }
            state.close();
        }
    }
}
