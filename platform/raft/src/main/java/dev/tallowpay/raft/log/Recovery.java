package dev.tallowpay.raft.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.raft.Membership;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads a log back, checking every byte. A crash can damage only the frame that was being written, which
 * nobody was told about, so a bad last frame is cut off. A bad frame with another after it had been synced:
 * that is corruption, and the log does not open.
 */
final class Recovery {
    private static final System.Logger LOG = System.getLogger(Recovery.class.getName());

    private final LogIndex index = new LogIndex();

    private Recovery() {}

    static LogIndex recover(Path folder) throws IOException {
        Recovery recovery = new Recovery();
        List<Long> numbers = segmentNumbers(folder);
        for (int i = 0; i < numbers.size(); i++) {
            Segment segment = new Segment(folder, numbers.getFirst() + i);
            if (numbers.get(i) != segment.number()) {
                throw new CorruptLogException(segment.file(), "the file is missing");
            }
            recovery.load(segment, i == numbers.size() - 1);
        }
        return recovery.index;
    }

    /** Holds the beginning of a segment against its checksums. */
    static void verify(Path segment, long bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(segment, READ);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer file = channel.map(FileChannel.MapMode.READ_ONLY, 0, Math.min(bytes, channel.size()), arena)
                    .asByteBuffer();
            for (int at = 0; at == 0 || at < bytes; at = LogFormat.frameEnd(file, at)) {
                if (!LogFormat.frameStartsAt(file, numberOf(segment), at)
                        || records(file, at).isEmpty()) {
                    throw new CorruptLogException(segment, "bad frame at byte " + at);
                }
            }
        }
    }

    /** The records of the frame that starts here, unless one is bad. */
    private static Optional<List<LogFormat.Stored>> records(ByteBuffer file, int start) {
        List<LogFormat.Stored> records = new ArrayList<>();
        int end = LogFormat.frameEnd(file, start);
        for (int at = start + LogFormat.FRAME_HEADER_BYTES;
                at < end;
                at += records.getLast().bytes()) {
            if (!LogFormat.recordIntact(file, at)) {
                return Optional.empty();
            }
            records.add(LogFormat.record(file, at));
        }
        return Optional.of(records);
    }

    static long numberOf(Path segment) {
        return Long.parseLong(segment.getFileName().toString(), 0, 16, 10);
    }

    static List<Long> segmentNumbers(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches("\\d{16}\\.log"))
                    .map(Recovery::numberOf)
                    .sorted()
                    .toList();
        }
    }

    private void load(Segment segment, boolean newest) throws IOException {
        index.segments().addLast(segment);
        try (FileChannel channel = FileChannel.open(segment.file(), READ, WRITE)) {
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                        .asByteBuffer();
                replayFrames(segment, file);
                boolean whole = segment.bytes() == file.limit() && segment.bytes() > 0;
                if (!whole && (!newest || hasLaterFrame(segment, file))) {
                    throw new CorruptLogException(segment.file(), "bad frame at byte " + segment.bytes());
                }
            }
            if (channel.size() > segment.bytes()) {
                LOG.log(
                        Level.INFO,
                        "Cutting what follows the last whole frame of {0}, at byte {1}",
                        segment.file(),
                        segment.bytes());
                channel.truncate(segment.bytes());
            }
            if (newest) {
                // After a mere kill, the last frame may be readable without being on the disk.
                channel.force(true);
            }
        }
    }

    private void replayFrames(Segment segment, ByteBuffer file) throws IOException {
        while (LogFormat.frameStartsAt(file, segment.number(), segment.bytes())) {
            int start = segment.bytes();
            int version = LogFormat.frameVersion(file, start);
            if (version != LogFormat.VERSION) {
                throw new IOException(segment.file() + " is in log format " + version
                        + ", but this build reads only format " + LogFormat.VERSION);
            }
            int end = LogFormat.frameEnd(file, start);
            Optional<List<LogFormat.Stored>> records = records(file, start);
            int offset = start + LogFormat.FRAME_HEADER_BYTES;
            if (records.isEmpty()) {
                return;
            }
            for (LogFormat.Stored stored : records.get()) {
                replay(segment, stored, offset);
                offset += stored.bytes();
            }
            segment.grewBy(end - start);
        }
    }

    private void replay(Segment segment, LogFormat.Stored stored, int offset) throws CorruptLogException {
        switch (stored.type()) {
            case BALLOT -> index.save(stored.ballot());
            case END_AT -> index.endAt(stored.position());
            case ENTRY -> {
                if (stored.position().index() != index.last().index() + 1) {
                    throw new CorruptLogException(segment.file(), stored.position() + " follows " + index.last());
                }
                ByteBuffer payload = stored.payload();
                index.append(
                        stored.position().term(),
                        offset,
                        payload.hasRemaining() && Membership.beginsChange(payload.get(0)));
            }
        }
    }

    private static boolean hasLaterFrame(Segment segment, ByteBuffer file) {
        for (int offset = segment.bytes() + 1; offset < file.limit(); offset++) {
            if (LogFormat.frameStartsAt(file, segment.number(), offset)) {
                return true;
            }
        }
        return false;
    }
}
