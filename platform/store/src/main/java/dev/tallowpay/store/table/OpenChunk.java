package dev.tallowpay.store.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.ChunkRecord;
import java.util.Arrays;

/**
 * The newest entries of a feed, end to end as in a serialized ChunkRecord. Adding, reading and dropping them parses none.
 */
final class OpenChunk {
    private static final int FIELD = ChunkRecord.ENTRIES_FIELD_NUMBER;

    /** Only ever written past the last entry, so what is read can share it. */
    private byte[] bytes = {};

    /** Where each entry's field begins, from {@link #first} on, and then where the last ends. */
    private int[] starts = {0};

    private int first;
    private int count;

    OpenChunk(ByteString stored) {
        for (FieldReader in = new FieldReader(Span.of(stored.toByteArray())); in.next(); ) {
            add(in.span());
        }
    }

    int count() {
        return count;
    }

    int sizeBytes() {
        return starts[first + count] - starts[first];
    }

    void add(Span entry) {
        int most = Puts.HEAD_BYTES + entry.length();
        if (starts[first + count] + most > bytes.length || first + count + 1 == starts.length) {
            moveWithRoomFor(most);
        }
        starts[first + count + 1] =
                entry.copyTo(bytes, Puts.begin(bytes, starts[first + count], FIELD, entry.length()));
        count++;
    }

    ByteString entry(int number) {
        Span entry = FieldReader.spanOf(fields(number, number + 1), FIELD);
        return UnsafeByteOperations.unsafeWrap(bytes, entry.offset(), entry.length());
    }

    /** How many of the first entries it takes to have over so many bytes. There must be enough. */
    int countOver(int size) {
        int found = Arrays.binarySearch(starts, first, first + count + 1, starts[first] + size + 1);
        return (found < 0 ? -found - 1 : found) - first;
    }

    /** Some of its entries, as a ChunkRecord. */
    Span fields(int from, int to) {
        return new Span(bytes, starts[first + from], starts[first + to] - starts[first + from]);
    }

    void dropFirst(int dropped) {
        first += dropped;
        count -= dropped;
    }

    private void moveWithRoomFor(int added) {
        byte[] movedBytes = new byte[2 * (sizeBytes() + added)];
        fields(0, count).copyTo(movedBytes, 0);
        int[] movedStarts = new int[2 * (count + 2)];
        for (int i = 0; i <= count; i++) {
            movedStarts[i] = starts[first + i] - starts[first];
        }
        bytes = movedBytes;
        starts = movedStarts;
        first = 0;
    }
}
