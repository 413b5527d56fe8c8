package dev.tallowpay.store.history.index;

import java.io.IOException;

/** Work on the indexes that a background thread does. The keeper's thread begins it, and ends it. */
public interface Chore {
    /** Is told of the bytes that have been worked through, and may wait, or throw to abandon the work. */
    interface Progress {
        void made(long bytes) throws IOException;
    }

    /** For any thread. */
    void work(Progress progress) throws IOException;

    /** Puts the result in force, after {@link #work} has returned. */
    void finish() throws IOException;

    /** Call last, in any case. */
    void end();
}
