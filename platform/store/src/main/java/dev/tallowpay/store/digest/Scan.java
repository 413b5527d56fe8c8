package dev.tallowpay.store.digest;

import dev.tallowpay.store.digest.wire.Digest;
import java.io.IOException;
import java.util.List;

/** A state as it was after one entry, held so that another thread can read all of it. */
public interface Scan extends AutoCloseable {
    /** Runs the step for each item. That may sleep, or end the scan by throwing. */
    List<Digest> run(Runnable step) throws IOException;

    @Override
    void close() throws IOException;
}
