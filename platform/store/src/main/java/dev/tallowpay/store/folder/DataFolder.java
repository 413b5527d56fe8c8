package dev.tallowpay.store.folder;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.table.TableCheck;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * A replica's data folder, and what ties it to its seat. The log and the state each have a label, so that a mixed
 * folder shows. A folder without labels is empty or of an earlier release, and gets them once the shard has admitted it.
 */
public record DataFolder(Path dir, Seat seat) {
    public Path log() {
        return dir.resolve("log");
    }

    public Path state() {
        return dir.resolve("state");
    }

    /** Where snapshots are while in transit. */
    public Path snapshots() {
        return dir.resolve("snapshots");
    }

    /** Where a peer's snapshot gathers. It outlives a restart, so that a transfer can resume. */
    public Path incoming() {
        return snapshots().resolve("incoming");
    }

    /** Says which peer's it is. */
    public Path incomingSource() {
        return snapshots().resolve("incoming.source");
    }

    /** Removes all else that the last run left there. The folder itself stays, since a full disk would not let it be made again. */
    public void clearSnapshots() throws IOException {
        Folders.create(snapshots());
        try (DirectoryStream<Path> left = Files.newDirectoryStream(snapshots())) {
            for (Path each : left) {
                if (!each.equals(incoming()) && !each.equals(incomingSource())) {
                    Folders.delete(each);
                }
            }
        }
    }

    /** What was found damaged at a start, until the replica has been rebuilt. */
    public Path damaged() {
        return dir.resolve("damaged");
    }

    /** Beside the log, so that it goes back, or goes, with that. */
    public Path ages() {
        return log().resolve("ages");
    }

    /** The last write that was applied from the log. It too goes wherever the log goes. */
    public Path applied() {
        return log().resolve("applied");
    }

    /** It exists while the holds are owed a reprieve for a start that has waited for the archive. */
    public Path archiveWait() {
        return dir.resolve("waited-for-archive");
    }

    /** Names the file by which this replica knows its archive's folder. */
    public Path archiveSign() {
        return dir.resolve("archive");
    }

    /** Says since when the continuous backup has been behind, while it is. */
    public Path backupLag() {
        return dir.resolve("backup-behind");
    }

    private Path database() {
        return StateFiles.live(state());
    }

    public boolean hasData() {
        return Files.exists(log()) || Files.exists(state());
    }

    /** Whether it has a state of its seat's group, from any replica. */
    public boolean hasStateOfGroup() throws IOException {
        try {
            Label.ofState(seat).check(database());
            return Label.isOn(database());
        } catch (ForeignFolderException e) {
            return false;
        }
    }

    /** Makes an empty folder a replica of a new cluster, from a checkpoint on the same file system, which it takes over. The group starts again from its founders. */
    public void seed(Path checkpoint) throws IOException {
        LineageFile.write(
                checkpoint,
                LineageFile.read(checkpoint).toBuilder().clearMembers().build());
        takeOver(checkpoint);
    }

    void takeOver(Path checkpoint) throws IOException {
        Label.ofState(seat).putOn(checkpoint);
        Label.ofLog(seat).putOn(log());
        Folders.create(state());
        Files.move(checkpoint, database(), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(state());
    }

    /**
     * Changes nothing.
     *
     * @throws ForeignFolderException if any part is another's
     * @throws DamagedFolderException if a part is missing
     */
    public void check() throws IOException {
        Label.ofLog(seat).check(log());
        Label.ofState(seat).check(database());
        if (Label.isOn(log()) && !Label.isOn(database())) {
            throw new DamagedFolderException(dir + " lacks the state that goes with its log");
        }
        if (Label.isOn(database()) && !Folders.hasContents(log())) {
            throw new DamagedFolderException(dir + " lacks the log that goes with its state");
        }
    }

    /** Throws {@link DamagedFolderException} if it is damaged, or missing though a label was written after it. */
    public Lineage lineage() throws IOException {
        if (Label.isOn(database()) && !LineageFile.isIn(database())) {
            throw new DamagedFolderException(database() + " lacks its lineage");
        }
        return LineageFile.read(database());
    }

    /** Records whose the folder is. Not while a snapshot is being installed. */
    public void claim(Lineage lineage) throws IOException {
        stamp(database(), lineage);
        Label.ofLog(seat).putOn(log());
    }

    /** Gives a checkpoint of this folder's state the same identity. */
    public void stamp(Path checkpoint, Lineage lineage) throws IOException {
        LineageFile.write(checkpoint, lineage);
        Label.ofState(seat).putOn(checkpoint);
    }

    /** The history of a peer's checkpoint, which must be of this shard. */
    public Lineage lineageOf(Path checkpoint) throws IOException {
        if (!Label.isOn(checkpoint)) {
            throw new ForeignFolderException(checkpoint + " does not say whose it is");
        }
        Label.ofState(seat).check(checkpoint);
        return LineageFile.read(checkpoint);
    }

    /**
     * Leaves the folder empty, for a rebuild from the peers. Both parts go, because a replica that is empty stays out
     * of elections, and one with half of its data would not. Nothing is deleted: what was set aside
     * before may be older than this, or newer.
     */
    public void setAside() throws IOException {
        Folders.create(damaged());

        for (Path part : List.of(state(), log())) {
            int nth = 1;
            while (Files.exists(kept(part, nth))) {
                nth++;
            }
            if (Files.exists(part)) {
                Files.move(part, kept(part, nth), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        Folders.sync(damaged());
        Folders.sync(dir);
    }

    /**
     * Undoes {@link #setAside} if the rebuild has got nothing yet, and never had. What looked like damage may have been a disk that
     * failed for a while, under the other replicas too.
     */
    public void takeBack() throws IOException {
        Path keptState = kept(state(), 1);
        Path keptLog = kept(log(), 1);
        if (Files.exists(keptState)
                && Files.exists(keptLog)
                && Files.notExists(kept(state(), 2))
                && Files.notExists(kept(log(), 2))
                && !TableCheck.hasTables(database())
                && FileLog.isUnused(log())) {
            Folders.delete(log());
            Folders.delete(state());
            Files.move(keptState, state(), StandardCopyOption.ATOMIC_MOVE);
            Files.move(keptLog, log(), StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(dir);
            Folders.sync(damaged());
        }
    }

    private Path kept(Path part, int nth) {
        return damaged().resolve(part.getFileName() + (nth == 1 ? "" : "." + nth));
    }
}
