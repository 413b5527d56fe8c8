package dev.tallowpay.store.cut;

import java.io.IOException;
import java.nio.file.Path;

/** A replica's state, as a cut sees it. Any thread may ask. */
public interface CheckpointSource {
    long appliedIndex();

    /** Blocks until the checkpoint is written, and returns its index. */
    long checkpoint(Path folder) throws IOException;
}
