package dev.tallowpay.store.archive;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Objects in memory, for one thread. */
public final class MemoryArchive {
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Optional<ArchiveSettings> settings;

    /** @param named whether the topology has it */
    public MemoryArchive(boolean named) {
        settings = Optional.of(new ArchiveSettings(new ArchiveLocation("/archive", null, null, null), 0))
                .filter(_ -> named);
    }

    /** One process's way to it. */
    public MarkArchive marks(BooleanSupplier fails) {
        return new MarkArchive(
                new SegmentArchive(1, 0, () -> settings, _ -> new Connection(fails), new PrometheusRegistry()));
    }

    private final class Connection implements ObjectStore {
        private final BooleanSupplier fails;

        Connection(BooleanSupplier fails) {
            this.fails = fails;
        }

        @Override
        public boolean putOnce(String name, Upload contents) throws IOException {
            try (InputStream bytes = contents.source().open()) {
                reached().putIfAbsent(name, bytes.readAllBytes());
            }
            return holds(name, contents);
        }

        @Override
        public InputStream get(String name) throws IOException {
            return new ByteArrayInputStream(bytesOf(name));
        }

        @Override
        public byte[] get(String name, long offset, int bytes) throws IOException {
            return Arrays.copyOfRange(bytesOf(name), (int) offset, (int) offset + bytes);
        }

        @Override
        public List<String> list(String folder, String after, int limit) throws IOException {
            String prefix = folder + "/";
            return reached().tailMap(prefix + after, false).keySet().stream()
                    .takeWhile(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()))
                    .filter(name -> !name.contains("/"))
                    .limit(limit)
                    .toList();
        }

        @Override
        public void delete(String name) throws IOException {
            reached().remove(name);
        }

        @Override
        public void close() {}

        private byte[] bytesOf(String name) throws IOException {
            return Optional.ofNullable(reached().get(name)).orElseThrow(() -> new NoSuchFileException(name));
        }

        private NavigableMap<String, byte[]> reached() throws IOException {
            if (fails.getAsBoolean()) {
                throw new IOException("the archive is down");
            }
            return objects;
        }
    }
}
