package dev.tallowpay.cluster.cut;

import dev.tallowpay.store.folder.LineageFile;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;

/** Two checkpoints of one group among a backup's blobs. The later one has the higher index, or the same. */
record Succession(Blobs blobs, int group, int foundingGroups, Contents.Shard earlier, Contents.Shard later) {
    /** Whether the later one is known not to continue the earlier one's history. */
    boolean isBroken() throws IOException {
        return lineagesPart() || hasAnotherEntry();
    }

    private boolean lineagesPart() throws IOException {
        Optional<Path> then = lineageOf(earlier);
        Optional<Path> now = lineageOf(later);
        return then.isPresent() && now.isPresent() && LineageFile.partsFrom(now.get(), then.get(), earlier.index());
    }

    /** Machines that go back with their memory hold no election, so only the entries themselves differ. */
    private boolean hasAnotherEntry() throws IOException {
        OptionalInt then;
        try {
            then = checksumIn(earlier);
        } catch (IOException damagedOrOfAnOldFormat) {
            return false;
        }
        return then.isPresent() && checksumIn(later).stream().anyMatch(now -> now != then.getAsInt());
    }

    private OptionalInt checksumIn(Contents.Shard shard) throws IOException {
        try (Aliases checkpoint = blobs.asCheckpoint(shard.files());
                SavedState state = SavedState.open(checkpoint.folder(), group, foundingGroups)) {
            return state.checksumOf(earlier.index());
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private Optional<Path> lineageOf(Contents.Shard shard) throws IOException {
        for (Contents.Item item : shard.files()) {
            Path file = blobs.dir().resolve(item.blob());
            if (item.name().equals(LineageFile.NAME) && Files.exists(file) && blobs.intact(item.blob())) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }
}
