package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The journal on disk, as files named by their first position. Only the last one grows, and not after a restart, nor
 * once it has a second link.
 */
final class JournalFiles implements AutoCloseable {
    static final String SUFFIX = ".journal";

    private static final long FILE_BYTES = 128L << 20;

    /** A shorter last file is copied into a checkpoint, or frequent backups would leave a trail of small files. */
    private static final long COPIED_BYTES = 2L << 20;

    private final Path folder;
    private final List<String> names;
    /** By first position. The flushing thread adds to it. */
    private final NavigableMap<Long, StoredFile> open = new ConcurrentSkipListMap<>();

    private boolean lastIsSealed = true;

    JournalFiles(Path folder, List<String> names) {
        this.folder = folder;
        this.names = new ArrayList<>(names);
    }

    /** A copy's name may have something in front. */
    static long firstPositionOf(String name) {
        int end = name.lastIndexOf('-');
        return HexFormat.fromHexDigitsToLong(name, end - 2 * Long.BYTES, end);
    }

    /** Cuts off what a flush wrote that never took effect. */
    void open(long length) throws IOException {
        for (Map.Entry<String, Long> each : bytesOf(names, length).entrySet()) {
            StoredFile file = StoredFile.open(folder.resolve(each.getKey()));
            open.put(firstPositionOf(each.getKey()), file);
            if (file.channel().size() < each.getValue()) {
                throw new DamageException(file.path(), "is shorter than it was written");
            } else if (file.channel().size() > each.getValue()) {
                try (FileChannel writable = FileChannel.open(file.path(), StandardOpenOption.WRITE)) {
                    writable.truncate(each.getValue()).force(true);
                }
            }
        }
    }

    List<String> names() {
        return names;
    }

    /** How much of a journal of this length each of its files holds. */
    static Map<String, Long> bytesOf(List<String> names, long length) {
        Map<String, Long> bytes = new HashMap<>();
        long end = length;
        for (String name : names.reversed()) {
            bytes.put(name, end - firstPositionOf(name));
            end = firstPositionOf(name);
        }
        return bytes;
    }

    /** No flush may be under way. */
    void checkpoint(Path target) throws IOException {
        for (String name : names) {
            Path file = folder.resolve(name);
            boolean grows = !lastIsSealed && name.equals(names.getLast());
            if (grows && Files.size(file) < COPIED_BYTES) {
                try (SyncedOutput copy = new SyncedOutput(target.resolve(name), 0)) {
                    copy.write(ByteBuffer.wrap(Files.readAllBytes(file)));
                    copy.sync();
                }
            } else {
                lastIsSealed |= grows;
                Files.createLink(target.resolve(name), file);
            }
        }
    }

    Archive.Write append(Pages bytes, long position) {
        if (lastIsSealed || position - firstPositionOf(names.getLast()) >= FILE_BYTES) {
            names.add(StoredFile.newName(HexFormat.of().toHexDigits(position), SUFFIX));
            lastIsSealed = false;
        }
        Path file = folder.resolve(names.getLast());
        long first = firstPositionOf(names.getLast());
        return () -> {
            try (SyncedOutput out = new SyncedOutput(file, position - first)) {
                bytes.writeTo(out);
                out.sync();
            }
            if (!open.containsKey(first)) {
                open.put(first, StoredFile.open(file));
            }
        };
    }

    void read(long position, ByteBuffer into) throws IOException {
        Map.Entry<Long, StoredFile> file = fileAt(position);
        file.getValue().read(into, position - file.getKey());
    }

    Path pathAt(long position) {
        return open.isEmpty() ? folder : fileAt(position).getValue().path();
    }

    @Override
    public void close() {
        open.values().forEach(StoredFile::close);
    }

    private Map.Entry<Long, StoredFile> fileAt(long position) {
        return Objects.requireNonNull(open.floorEntry(position));
    }
}
