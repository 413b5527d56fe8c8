package dev.tallowpay.store.state;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.NotInMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;

/**
 * Every {@link Fact}, in order and for good. A fact's position is its offset among all the bytes, and is written once:
 * nothing here is sorted, merged or deleted. The newest facts are in two buffers, as in {@link Table}.
 */
final class Journal implements AutoCloseable {
    static final long NOWHERE = -1;

    /** A payment on the heap, with its key. */
    private static final int FACT_BYTES = 512;

    private final JournalFiles files;
    private final FileAccess access;
    private final FetchCache<Long, Fact> fetched;
    private final Packer record = new Packer();
    private final Packer frame = new Packer();
    private Pages filling;
    private Pages flushing;
    private long length;

    Journal(JournalFiles files, long length, FileAccess access, FetchCache<Long, Fact> fetched, Arena memory) {
        this.access = access;
        this.fetched = fetched;
        this.files = files;
        this.length = length;
        this.filling = new Pages(memory);
        this.flushing = new Pages(memory);
    }

    long length() {
        return length;
    }

    int bufferedBytes() {
        return filling.size();
    }

    JournalFiles files() {
        return files;
    }

    /** Returns its position. */
    long append(Fact fact) {
        long position = length;
        fact.pack(record.clear(), position);
        Frames.pack(frame.clear(), record, position);
        filling.append(frame.array(), frame.size());
        length += frame.size();
        return position;
    }

    /** Whether the fact there is not yet known to be in the files. */
    boolean isBuffered(long position) {
        return position >= length - filling.size() - flushing.size();
    }

    /** @throws NotInMemory if it is in the files, which may not be read just now */
    Fact read(long position) {
        if (isBuffered(position)) {
            return read(position, this::bytesAt);
        }
        Fact fact = fetched.get(position);
        if (fact != null) {
            return fact;
        }
        if (access.memoryOnly()) {
            throw new NotInMemory(Fetch.Kind.RECORD, () -> fetch(position));
        }
        long start = System.nanoTime();
        fact = readFlushed(position);
        access.readSince(start);
        return fact;
    }

    /** Like {@link #readFlushed}, and keeps the fact for {@link #read}. */
    Fact fetch(long position) {
        Fact fact = fetched.get(position);
        if (fact == null) {
            fact = readFlushed(position);
            fetched.put(position, fact, FACT_BYTES);
        }
        return fact;
    }

    /** For any thread. The fact must be in the files, as all are that a run lists. */
    Fact readFlushed(long position) {
        return read(position, (at, count) -> {
            byte[] bytes = new byte[count];
            files.read(at, ByteBuffer.wrap(bytes));
            return bytes;
        });
    }

    private Fact read(long position, Frames.Bytes from) {
        try {
            return Frames.read(position, from, files);
        } catch (IOException e) {
            throw new StorageException("cannot read the journal", e);
        }
    }

    /** Visits the facts that begin in a range, which must start with one. Returns where the next begins. */
    long scan(long from, long until, ObjLongConsumer<Fact> visitor) {
        try {
            long position = from;
            while (position < until) {
                // One read ends with its file or buffer, and then another begins.
                long start = position;
                byte[] bytes = bytesAt(start, (int) (until - start) + Frames.FIRST_READ_BYTES);
                for (byte[] frame = Frames.frameAt(start, this::bytesAt, files::pathAt); frame != null; ) {
                    visitor.accept(Fact.unpack(Frames.recordOf(frame), position), position);
                    position += Frames.sizeOf(frame);
                    frame = position < until ? Frames.intactAt(bytes, (int) (position - start), position) : null;
                }
            }
            return position;
        } catch (IOException e) {
            throw new StorageException("cannot read the journal", e);
        }
    }

    /** Sets the facts so far aside, and returns the work of writing them. */
    Archive.Write beginFlush() {
        Pages full = filling;
        filling = flushing;
        flushing = full;
        return full.size() == 0 ? () -> {} : files.append(full, length - full.size());
    }

    void endFlush() {
        flushing.clear();
    }

    @Override
    public void close() {
        files.close();
    }

    private byte[] bytesAt(long position, int count) throws IOException {
        byte[] bytes = new byte[count];
        long fillingFrom = length - filling.size();
        long flushingFrom = fillingFrom - flushing.size();
        if (position >= fillingFrom) {
            filling.read((int) (position - fillingFrom), bytes);
        } else if (position >= flushingFrom) {
            flushing.read((int) (position - flushingFrom), bytes);
        } else {
            files.read(position, ByteBuffer.wrap(bytes));
        }
        return bytes;
    }
}
