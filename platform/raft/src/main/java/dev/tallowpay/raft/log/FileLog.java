package dev.tallowpay.raft.log;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.log.LogFormat.RecordType;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * A ballot and a log in a folder of append-only files. Votes and truncations are records like entries, so
 * one write and one fdatasync make any set of changes durable. Use it on the thread behind {@code owner}.
 */
public final class FileLog implements Storage, AutoCloseable {
    public static final int SEGMENT_BYTES = 16 << 20;

    private static final System.Logger LOG = System.getLogger(FileLog.class.getName());

    /** Bounds the index's memory when entries are tiny. */
    private static final int SEGMENT_ENTRIES = 1 << 15;

    private static final int FRAME_BUFFER_BYTES = 128 << 10;

    /** A buffer that has grown is used again, since a busy group's frames are all large. Those after a stall are larger still. */
    private static final int KEPT_BUFFER_BYTES = 1 << 20;

    /** The newest segment that has something on the disk, and how much. */
    private record End(long segment, int bytes) {}

    private final Path folder;
    private final int segmentBytes;
    private final Executor owner;
    private final LogIndex index;
    private final RecentEntries recent;
    private final LogWriter writer;

    /** The changes since the last sync began, as the next frame; and the buffer of the frame before. */
    private ByteBuffer frame = ByteBuffer.allocate(FRAME_BUFFER_BYTES);

    private ByteBuffer spare = ByteBuffer.allocate(FRAME_BUFFER_BYTES);
    /** The last entry of the frame in flight that has not been replaced since. */
    private long writingThrough;

    private volatile End durableEnd;

    private long condemnedThrough;
    private int frameVersion = LogFormat.PLAIN_VERSION;

    private FileLog(Path folder, int segmentBytes, Disk disk, Executor owner, LogIndex index) {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
        this.owner = owner;
        this.index = index;
        recent = new RecentEntries(index.last().index() + 1);
        durableEnd = index.segments().stream()
                .filter(segment -> segment.bytes() > 0)
                .map(segment -> new End(segment.number(), segment.bytes()))
                .reduce(new End(0, 0), (_, later) -> later);
        writer = new LogWriter(folder, segmentBytes, disk);
    }

    /**
     * Opens the log, or makes an empty one.
     *
     * @param stateIndex the state machine durably holds the entries up to here, so damage among those is passed over
     * @param owner runs the callbacks of {@link #sync}
     */
    public static FileLog open(Path folder, long stateIndex, int segmentBytes, Disk disk, Executor owner)
            throws IOException {
        Folders.create(folder);
        Recovery recovery = Recovery.recover(folder, stateIndex);
        FileLog log = new FileLog(folder, segmentBytes, disk, owner, recovery.index());
        recovery.lastDamaged().ifPresent(log::condemn);
        return log;
    }

    /** Whether the log in this folder, which is not open, has never had an entry or a snapshot. */
    public static boolean isUnused(Path folder) throws IOException {
        return Files.notExists(folder)
                || Recovery.recover(folder, 0).index().last().index() == 0;
    }

    @Override
    public Ballot ballot() {
        return index.ballot();
    }

    @Override
    public void save(Ballot ballot) {
        put(ballot);
        index.save(ballot);
    }

    @Override
    public Position base() {
        return index.base();
    }

    @Override
    public Position last() {
        return index.last();
    }

    @Override
    public long termAt(long at) {
        return index.termAt(at);
    }

    @Override
    public List<Entry> read(long from, long to, int maxBytes) {
        List<Entry> entries = new ArrayList<>();
        int bytes = 0;
        while (from + entries.size() <= to && bytes < maxBytes) {
            long next = from + entries.size();
            List<Entry> run = next >= recent.firstIndex()
                    ? List.of(recent.get(next))
                    : index.holding(next).read(next, Math.min(to, recent.firstIndex() - 1), maxBytes - bytes);
            if (run.isEmpty()) {
                condemn(index.holding(next).file());
                break;
            }
            for (Entry entry : run) {
                entries.add(entry);
                bytes += entry.getPayload().size();
            }
        }
        return entries;
    }

    @Override
    public List<Long> changes() {
        return index.changes();
    }

    @Override
    public void append(Entry entry) {
        int offset = put(RecordType.ENTRY, last().index() + 1, entry.getTerm(), entry.getPayload());
        index.append(entry.getTerm(), offset, Membership.isChange(entry.getPayload()));
        recent.add(entry);
    }

    @Override
    public void endAt(Position position) {
        long kept = contains(position) ? position.index() : 0;
        put(RecordType.END_AT, position.index(), position.term(), ByteString.EMPTY);
        index.endAt(position);
        recent.cut(kept - recent.firstIndex() + 1, position.index() + 1);
        writingThrough = Math.min(writingThrough, kept);
    }

    private void put(Ballot ballot) {
        put(RecordType.BALLOT, ballot.term(), ballot.votedFor(), LogFormat.payloadOf(ballot));
    }

    /** Adds a record to the next frame, and returns the offset that it will have in the newest segment. */
    private int put(RecordType type, long a, long b, ByteString payload) {
        if (frame.position() == 0) {
            beginFrame();
        }
        int needed = LogFormat.RECORD_HEADER_BYTES + payload.size();
        if (frame.remaining() < needed) {
            frame = ByteBuffer.allocate(frame.capacity() * 3 / 2 + needed).put(frame.flip());
        }
        int offset = index.segments().getLast().bytes() + frame.position();
        LogFormat.putRecord(frame, type, a, b, payload);
        return offset;
    }

    private void beginFrame() {
        frame.position(LogFormat.FRAME_HEADER_BYTES);
        Deque<Segment> segments = index.segments();
        Segment newest = segments.peekLast();
        if (newest == null || newest.bytes() >= segmentBytes || newest.count() >= SEGMENT_ENTRIES || endsInDamage()) {
            segments.addLast(new Segment(folder, newest == null ? 1 : newest.number() + 1));
        }
        if (segments.getLast().bytes() == 0) {
            // A segment opens with all that it needs from the older ones, so that they can be deleted.
            put(ballot());
            put(RecordType.END_AT, last().index(), last().term(), ByteString.EMPTY);
        }
    }

    @Override
    public void sync(Runnable done) {
        if (frame.position() == 0) {
            beginFrame();
        }
        Segment segment = index.segments().getLast();
        int offset = segment.bytes();
        ByteBuffer sealed = frame.flip();
        LogFormat.sealFrame(sealed, segment.number(), offset, frameVersion);
        segment.grewBy(sealed.limit());
        frame = spare.clear();
        spare = sealed.capacity() <= KEPT_BUFFER_BYTES ? sealed : ByteBuffer.allocate(FRAME_BUFFER_BYTES);
        writingThrough = last().index();
        End end = new End(segment.number(), segment.bytes());
        Runnable finish = () -> {
            durableEnd = end;
            recent.evictThrough(writingThrough);
            done.run();
        };
        writer.write(segment.file(), offset, sealed, () -> owner.execute(finish));
    }

    /**
     * From now on it writes over retired files as they are, which halves a busy log's writes. Releases before 0.6.0 cannot
     * read such a log.
     */
    public void reuseFiles() {
        frameVersion = LogFormat.BOUND_VERSION;
    }

    /** Deletes the oldest segment if it has no entry after the index and more than {@code keep} exist. */
    public void compact(long through, int keep) {
        Segment oldest = index.segments().peekFirst();
        if (oldest != null
                && (index.segments().size() > keep || oldest.number() <= condemnedThrough)
                && oldest.number() < durableEnd.segment()
                && (oldest.count() == 0 || oldest.lastIndex() <= through)) {
            writer.deleteThrough(index.dropOldest());
        }
    }

    /** The files that hold something durable. Any thread may ask. */
    public List<Path> files() throws IOException {
        return Recovery.segmentNumbers(folder).stream()
                .filter(number -> number <= durableEnd.segment())
                .map(number -> new Segment(folder, number).file())
                .toList();
    }

    /** Checks every durable byte of one of those. Any thread may do it. */
    public void verify(Path segment) throws IOException {
        End end = durableEnd;
        Recovery.verify(segment, Recovery.numberOf(segment) == end.segment() ? end.bytes() : Files.size(segment));
    }

    /** Has {@link #compact} drop a damaged segment as soon as its entries are not needed, however few are left. */
    public void condemn(Path segment) {
        if (Recovery.numberOf(segment) > condemnedThrough) {
            LOG.log(Level.ERROR, "{0} is damaged, and will be dropped once the state holds its entries", segment);
            condemnedThrough = Recovery.numberOf(segment);
        }
    }

    public boolean holdsDamage() {
        return condemnedThrough > 0 && index.segments().getFirst().number() <= condemnedThrough;
    }

    /** Whether it takes a sync, which begins another segment, before a condemned one can go. */
    public boolean endsInDamage() {
        return condemnedThrough > 0 && index.segments().getLast().number() <= condemnedThrough;
    }

    public long bytes() {
        return index.segments().stream().mapToLong(Segment::bytes).sum();
    }

    /** Whether the last attempt to write failed, as on a full disk. */
    public boolean failing() {
        return writer.failing();
    }

    /** Whether a write has neither ended nor failed for seconds. */
    public boolean hangs() {
        return writer.hangs();
    }

    /** Changes that were not synced are dropped, as in a crash. */
    @Override
    public void close() throws IOException {
        writer.close();
    }
}
