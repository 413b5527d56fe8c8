package dev.tallowpay.raft.snapshot;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A source's files, which change as a store's do: tables are flushed and merged, a journal grows, and a manifest is
 * written again. Two of them use the same names for other bytes.
 */
final class SimulatedState {
    private static final AtomicLong WRITES = new AtomicLong();

    private final Path folder;
    private final RandomGenerator random;
    private final int blockBytes;
    private final List<String> tables = new ArrayList<>();
    private int numbered;
    private byte[] journal = new byte[0];
    private byte[] manifest = new byte[0];

    SimulatedState(Path folder, RandomGenerator random, int blockBytes) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.random = random;
        this.blockBytes = blockBytes;
    }

    void flush(int bytes) throws IOException {
        String name = "table-" + numbered++;
        write(folder.resolve(name), bytes(bytes));
        tables.add(name);
        manifest = bytes(random.nextInt(20));
    }

    void change() throws IOException {
        switch (random.nextInt(3)) {
            case 0 -> flush(random.nextBoolean() ? blockBytes * random.nextInt(3) : random.nextInt(3 * blockBytes));
            case 1 -> {
                byte[] more = bytes(random.nextInt(blockBytes));
                journal = Arrays.copyOf(journal, journal.length + more.length);
                System.arraycopy(more, 0, journal, journal.length - more.length, more.length);
            }
            default -> {
                for (int i = 0; i < 2 && !tables.isEmpty(); i++) {
                    Files.delete(folder.resolve(tables.remove(random.nextInt(tables.size()))));
                }
                flush(random.nextInt(4 * blockBytes));
            }
        }
    }

    void checkpoint(Path target) throws IOException {
        Files.createDirectory(target);
        for (String table : tables) {
            Files.createLink(target.resolve(table), folder.resolve(table));
        }
        write(target.resolve("journal"), journal);
        write(target.resolve("manifest"), manifest);
    }

    private byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    static void write(Path file, byte[] bytes) throws IOException {
        age(Files.write(file, bytes));
    }

    /** Gives a file that was just written a time of its own, long ago, so that its digests are remembered. */
    static void age(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.fromMillis(WRITES.incrementAndGet()));
    }

    static List<Path> filesIn(Path folder) throws IOException {
        if (!Folders.hasContents(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    static Map<String, String> contentsOf(Path folder) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (Path file : filesIn(folder)) {
            contents.put(file.getFileName().toString(), HexFormat.of().formatHex(Files.readAllBytes(file)));
        }
        return contents;
    }
}
