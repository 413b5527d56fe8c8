package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Writes one run for several, without the slots that they have dropped. */
public final class RunMerge {
    private final Path folder;
    private final List<Indexes.Run> inputs;
    private final long filterBytes;

    RunMerge(Path folder, List<Indexes.Run> inputs, long filterBytes) {
        this.folder = folder;
        this.inputs = inputs;
        this.filterBytes = filterBytes;
    }

    /** For any thread. Returns the new run's name. */
    public String write(BooleanSupplier abandoned) throws IOException {
        if (folder.toFile().getUsableSpace() < 2 * new Indexes(inputs).fileBytes()) {
            throw new IOException("a merge would take over half of the disk that is left");
        }
        List<RunScan> scans = new ArrayList<>();
        for (Indexes.Run input : inputs) {
            scans.add(input.file().scan(abandoned));
        }
        try (RunOutput out = new RunOutput(folder, filterBytes)) {
            out.expectKeys(
                    inputs.stream().mapToLong(run -> run.file().footer().keys()).sum());
            MergedCursor items = new MergedCursor(scans);
            while (enterNextPartition(scans)) {
                copy(items, out);
            }
            return out.finish();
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
