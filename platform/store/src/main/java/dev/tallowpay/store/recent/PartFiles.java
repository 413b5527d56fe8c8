package dev.tallowpay.store.recent;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.SyncedOutput;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The open segment on disk, as of a flush: files of its items, each with a checksum at its end. They never change. A
 * flush adds one, which takes in the last ones while they are no larger than it, so there are only a few. A segment that
 * has just been sealed may be needed too, and is one such file.
 */
public final class PartFiles {
    public static final String SUFFIX = ".part";

    /** @param from the address at which it begins */
    private record Part(String name, int from) {}

    /** What a flush must do. It may be written again after a failure, on any thread. */
    public static final class Save {
        private final Path folder;
        private final List<String> open = new ArrayList<>();
        private final List<String> sealed = new ArrayList<>();
        private final Map<String, List<ByteBuffer>> unwritten = new HashMap<>();

        private Save(Path folder) {
            this.folder = folder;
        }

        /** What has worked is not done again: after a failed flush of the table, it may be listed on disk all the same. */
        public void write() throws IOException {
            if (!unwritten.isEmpty()) {
                for (Map.Entry<String, List<ByteBuffer>> file : unwritten.entrySet()) {
                    writeFile(folder.resolve(file.getKey()), file.getValue());
                }
                Folders.sync(folder);
                unwritten.clear();
            }
        }

        public List<String> names() {
            return Stream.concat(open.stream(), sealed.stream()).toList();
        }

        List<String> open() {
            return open;
        }

        List<String> sealed() {
            return sealed;
        }

        /** No two files have the same name, so one from another replica or another time is never taken for this one. */
        private String add(List<ByteBuffer> items) {
            String name = "recent-"
                    + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + SUFFIX;
            unwritten.put(name, items);
            return name;
        }

        /** Call once the group's record names these for good, and before the next is written. */
        public void deleteOthers() {
            try (DirectoryStream<Path> present = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
                for (Path file : present) {
                    if (!names().contains(file.toFile().getName())) {
                        Files.delete(file);
                    }
                }
            } catch (IOException | DirectoryIteratorException e) {
                System.getLogger(PartFiles.class.getName())
                        .log(Level.WARNING, "Cannot delete a file that is no longer needed: {0}", e.getMessage());
            }
        }
    }

    private final Path folder;
    private final List<Part> parts = new ArrayList<>();
    private int savedEnd;

    PartFiles(Path folder) {
        this.folder = folder;
    }

    public static void verify(Path file) throws IOException {
        check(file, _ -> {});
    }

    void load(List<String> names, Segment open) throws IOException {
        for (String name : names) {
            parts.add(new Part(name, savedEnd));
            load(name, open);
            savedEnd = open.pages().end();
        }
    }

    void load(String name, Segment into) throws IOException {
        visit(folder.resolve(name), into::add);
    }

    /** Visits a file's entries, each with its owner's subject. */
    public static void entries(Path file, BiConsumer<String, Entry> visitor) throws IOException {
        visit(file, item -> {
            if (item.sequence() != 0) {
                visitor.accept(StorageKeys.subject(item.owner()).text(), item.entry());
            }
        });
    }

    private static void visit(Path file, Consumer<Item> visitor) throws IOException {
        try (PartReader reader = new PartReader(file)) {
            reader.visit(visitor);
        }
    }

    /** The segment is sealed, and another begins. */
    void forget() {
        parts.clear();
        savedEnd = 0;
    }

    /** @param segments newest first, from the open one */
    Save save(List<Segment> segments) {
        Segment open = segments.getFirst();
        int end = open.pages().end();
        Save save = new Save(folder);
        if (end > savedEnd) {
            int from = savedEnd;
            while (!parts.isEmpty() && from - parts.getLast().from() <= 2L * (end - from)) {
                from = parts.removeLast().from();
            }
            parts.add(new Part(save.add(open.pages().since(from)), from));
            savedEnd = end;
        }
        parts.forEach(part -> save.open.add(part.name()));
        segments.stream()
                .skip(1)
                .forEach(full -> save.sealed.add(save.add(full.pages().since(0))));
        return save;
    }

    private static void writeFile(Path file, List<ByteBuffer> stretches) throws IOException {
        CRC32C checksum = new CRC32C();
        try (SyncedOutput out = new SyncedOutput(file, 0)) {
            for (ByteBuffer items : stretches) {
                checksum.update(items.duplicate());
                out.write(items.duplicate());
            }
            out.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
            out.sync();
        }
    }

    private static void check(Path file, Consumer<ByteBuffer> taker) throws IOException {
        try (PartReader reader = new PartReader(file)) {
            reader.check(taker);
        }
    }

    /** Of the items in these files, however they are divided among them. */
    public static ByteString digest(List<Path> parts) throws IOException {
        MessageDigest items = Names.newSha256();
        for (Path part : parts) {
            check(part, items::update);
        }
        return ByteString.copyFrom(items.digest());
    }
}
