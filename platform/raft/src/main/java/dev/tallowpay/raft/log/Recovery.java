package dev.tallowpay.raft.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.Membership;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log back, checking every byte. A crash can damage only the frame that was being written, which
 * nobody was told about, so a bad last frame is cut off. A bad frame with another after it had been synced:
 * that is corruption. The log then begins after it, as if it had been cut there, provided that the state machine
 * holds all that comes before. If not, the log does not open.
 */
final class Recovery {
    private static final System.Logger LOG = System.getLogger(Recovery.class.getName());

    private final LogIndex index = new LogIndex();

    private final long stateIndex;

    /** The latest, and the file that it is in or follows. */
    private @Nullable CorruptLogException damage;

    private @Nullable Path damagedFile;
    /** No record since that damage has said where the log stands. */
    private boolean adrift;

    private Recovery(long stateIndex) {
        this.stateIndex = stateIndex;
    }

    static Recovery recover(Path folder, long stateIndex) throws IOException {
        Recovery recovery = new Recovery(stateIndex);
        List<Long> numbers = segmentNumbers(folder);
        for (long number : numbers) {
            Segment previous = recovery.index.segments().peekLast();
            if (previous != null && previous.number() + 1 != number) {
                recovery.passOver(previous, "the next file is missing");
            }
            recovery.load(new Segment(folder, number), number == numbers.getLast());
        }
        return recovery;
    }

    LogIndex index() {
        return index;
    }

    Optional<Path> lastDamaged() {
        return Optional.ofNullable(damagedFile);
    }

    /** Holds the beginning of a segment against its checksums. */
    static void verify(Path segment, long bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(segment, READ);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer file = arena.allocate(Math.min(bytes, channel.size())).asByteBuffer();
            Blocks.fill(channel::read, 0, file.slice());
            for (int at = 0; at == 0 || at < bytes; at = LogFormat.frameEnd(file, at)) {
                if (!LogFormat.frameStartsAt(file, numberOf(segment), at)
                        || records(file, at).isEmpty()) {
                    throw new CorruptLogException(segment, "bad frame at byte " + at);
                }
            }
        }
    }

    /** The records of the frame that starts here, unless one is bad. */
    static Optional<List<LogFormat.Stored>> records(ByteBuffer file, int start) {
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
        return LogFormat.hasItsOwnRecords(file, start) ? Optional.of(records) : Optional.empty();
    }

    static long numberOf(Path segment) {
        return Long.parseLong(segment.getFileName().toString(), 0, 16, 10);
    }

    static List<Long> segmentNumbers(Path folder) throws IOException {
        return Folders.list(folder).stream()
                .filter(file -> file.getFileName().toString().matches("\\d{16}\\.log"))
                .map(Recovery::numberOf)
                .sorted()
                .toList();
    }

    private void load(Segment segment, boolean newest) throws IOException {
        index.segments().addLast(segment);
        try (FileChannel channel = FileChannel.open(segment.file(), READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer file = arena.allocate(channel.size()).asByteBuffer();
            int unreadableThrough = read(segment, channel, file);
            int lastFrame = replayFrames(segment, file);
            for (int next; (next = laterFrame(segment, file)) > 0; lastFrame = replayFrames(segment, file)) {
                passOver(segment, "bad frame at byte " + segment.bytes());
                segment.grewBy(next - segment.bytes());
            }
            // Bytes that cannot be read may be any number of frames, and no torn write.
            boolean whole = segment.bytes() == file.limit() && segment.bytes() > 0;
            if (!whole && (!newest || unreadableThrough > segment.bytes())) {
                passOver(segment, "bad frame at byte " + segment.bytes());
            }
            if (newest) {
                if (damage != null && (adrift || index.base().index() > stateIndex)) {
                    throw damage;
                }
                settle(segment, channel, file.slice(lastFrame, segment.bytes() - lastFrame));
            }
        }
    }

    private static int read(Segment segment, FileChannel channel, ByteBuffer into) throws IOException {
        try {
            return Blocks.readOrZero(channel::read, 0, into);
        } catch (IOException e) {
            throw new IOException("cannot read " + segment.file() + ": " + e.getMessage(), e);
        }
    }

    private void passOver(Segment segment, String finding) {
        damage = new CorruptLogException(segment.file(), finding);
        damagedFile = segment.file();
        adrift = true;
    }

    /** After a mere kill, the last frame may be readable without being on the disk, and after a failed sync stay so. */
    private static void settle(Segment newest, FileChannel channel, ByteBuffer lastFrame) throws IOException {
        if (channel.size() > newest.bytes()) {
            LOG.log(
                    Level.INFO,
                    "Cutting what follows the last whole frame of {0}, at byte {1}",
                    newest.file(),
                    newest.bytes());
            channel.truncate(newest.bytes());
        }
        Disk.SYSTEM.write(newest.file(), channel, lastFrame, newest.bytes() - lastFrame.remaining());
        channel.force(true);
    }

    /** As far as they are whole. Returns where the last of them begins. */
    private int replayFrames(Segment segment, ByteBuffer file) throws IOException {
        int last = segment.bytes();
        while (LogFormat.frameStartsAt(file, segment.number(), segment.bytes())) {
            int start = segment.bytes();
            int version = LogFormat.frameVersion(file, start);
            if (version != LogFormat.PLAIN_VERSION && version != LogFormat.BOUND_VERSION) {
                throw new IOException(segment.file() + " is in log format " + version
                        + ", but this build reads none after " + LogFormat.BOUND_VERSION);
            }
            int end = LogFormat.frameEnd(file, start);
            Optional<List<LogFormat.Stored>> records = records(file, start);
            int offset = start + LogFormat.FRAME_HEADER_BYTES;
            if (records.isEmpty()) {
                break;
            }
            for (LogFormat.Stored stored : records.get()) {
                replay(segment, stored, offset);
                offset += stored.bytes();
            }
            segment.grewBy(end - start);
            last = start;
        }
        return last;
    }

    private void replay(Segment segment, LogFormat.Stored stored, int offset) throws CorruptLogException {
        if (adrift && stored.type() != LogFormat.RecordType.BALLOT) {
            // An entry does not give the term of the one before it, so it becomes the base itself.
            index.endAt(stored.position());
            adrift = false;
            return;
        }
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

    /** Where the first frame after a bad one begins, or 0. */
    private static int laterFrame(Segment segment, ByteBuffer file) {
        for (int offset = segment.bytes() + 1; offset < file.limit(); offset++) {
            if (LogFormat.frameStartsAt(file, segment.number(), offset)) {
                return offset;
            }
        }
        return 0;
    }
}
