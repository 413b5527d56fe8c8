package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes one run for several, without the slots that they have dropped. */
public final class RunMerge {
    private final Path folder;
    private final List<Indexes.Run> inputs;
    private final long filterBytes;
    private volatile @Nullable RunFile written;

    RunMerge(Path folder, List<Indexes.Run> inputs, long filterBytes) {
        this.folder = folder;
        this.inputs = inputs;
        this.filterBytes = filterBytes;
    }

    /** For any thread. It also loads the new run, which would hold up the seals for as long as a start. */
    public void write(BooleanSupplier abandoned) throws IOException {
        if (folder.toFile().getUsableSpace() < 2 * new Indexes(inputs).fileBytes()) {
            throw new IOException("a merge would take over half of the disk that is left");
        }
        List<RunScan> scans = new ArrayList<>();
        for (Indexes.Run input : inputs) {
            scans.add(input.file().scan(abandoned));
        }
        String name;
        try (RunOutput out = new RunOutput(folder, filterBytes)) {
            out.expectKeys(
                    inputs.stream().mapToLong(run -> run.file().footer().keys()).sum());
            MergedCursor items = new MergedCursor(scans);
            while (enterNextPartition(scans)) {
                copy(items, out);
            }
            name = out.finish();
        }
        written = RunFile.open(folder.resolve(name));
    }

    /** Whoever takes it holds it. */
    RunFile written() {
        return Objects.requireNonNull(written);
    }

    /** In place of taking what it may have written. */
    void discard() {
        if (written != null) {
            written().release();
        }
    }

    List<Indexes.Run> inputs() {
        return inputs;
    }

    boolean reads(RunFile file) {
        return inputs.stream().anyMatch(input -> input.file().equals(file));
    }

    /** False if there is none. */
    private boolean enterNextPartition(List<RunScan> scans) throws IOException {
        int partition = RunScan.NO_PARTITION;
        for (RunScan scan : scans) {
            partition = Math.min(partition, scan.nextPartition());
        }
        if (partition == RunScan.NO_PARTITION) {
            return false;
        }
        for (int i = 0; i < scans.size(); i++) {
            RunScan scan = scans.get(i);
            scan.enter(partition);
            if (inputs.get(i).dropped().contains(IndexKind.slotOf(partition))) {
                while (scan.next()) {}
            }
        }
        return true;
    }

    private static void copy(MergedCursor items, RunOutput out) throws IOException {
        while (items.next()) {
            out.add(items.partition, items.key, items.rank, items.value);
        }
    }
}
