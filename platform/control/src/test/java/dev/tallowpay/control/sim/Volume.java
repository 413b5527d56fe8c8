package dev.tallowpay.control.sim;

import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.raft.sim.MemoryLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A machine's disk. */
final class Volume {
    final Map<String, byte[]> files = new HashMap<>();
    final Map<String, MemoryLog> logs = new HashMap<>();
    /** The ids of the store nodes whose data is here, and up to date. A copy has none, for it is old. */
    final Set<Integer> replicas = new HashSet<>();

    boolean full;

    Volume copy() {
        Volume copy = new Volume();
        copy.files.putAll(files);
        logs.forEach((folder, log) -> copy.logs.put(folder, new MemoryLog(log)));
        return copy;
    }

    SavedFile file(String name) {
        return new SavedFile() {
            @Override
            public Optional<byte[]> read() {
                return Optional.ofNullable(files.get(name));
            }

            @Override
            public void write(byte[] contents) throws IOException {
                if (full) {
                    throw new IOException("the disk is full");
                }
                files.put(name, contents);
            }
        };
    }

    ViewCache cache(String name) {
        try {
            return new ViewCache(file(name + "/view"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
