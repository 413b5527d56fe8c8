package dev.tallowpay.raft.log;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Opens logs whose callbacks run on the test's thread, when it asks for them. */
final class FileLogFixture {
    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private final Path folder;
    private final int segmentBytes;

    FileLogFixture(Path folder, int segmentBytes) {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
    }

    FileLog open(Disk disk) throws IOException {
        return open(disk, 0);
    }

    FileLog open(Disk disk, long stateIndex) throws IOException {
        callbacks.clear();
        return FileLog.open(folder, stateIndex, segmentBytes, disk, callbacks::add);
    }

    FileLog open() throws IOException {
        return open(Disk.SYSTEM);
    }

    void sync(FileLog log) throws InterruptedException {
        log.sync(() -> {});
        finishSync();
    }

    void finishSync() throws InterruptedException {
        callbacks.take().run();
    }

    boolean syncFinished() {
        return !callbacks.isEmpty();
    }

    List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    static Entry entry(long term, String text) {
        return Entry.newBuilder()
                .setTerm(term)
                .setPayload(ByteString.copyFromUtf8(text))
                .build();
    }

    static List<Entry> entries(Storage log) {
        return log.read(log.base().index() + 1, log.last().index(), Integer.MAX_VALUE);
    }
}
