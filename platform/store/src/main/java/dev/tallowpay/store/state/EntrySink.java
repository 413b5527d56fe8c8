package dev.tallowpay.store.state;

import java.io.IOException;

/** Takes an index's entries, by hash and then newest first. */
interface EntrySink {
    void add(long hash, long position) throws IOException;

    /** Something that has entries to give. */
    interface Source {
        void giveTo(EntrySink sink) throws IOException;
    }
}
