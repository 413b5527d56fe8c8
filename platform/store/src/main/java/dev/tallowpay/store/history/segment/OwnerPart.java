package dev.tallowpay.store.history.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Text;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** An owner's entries and keys in one block. It parses only those that are asked for. */
public final class OwnerPart {
    public static final OwnerPart NONE = new OwnerPart(new WireFields(new byte[0], 0, 0), 0);

    private record Range(int from, int until) {
        int length() {
            return until - from;
        }
    }

    private static final int HEAP_OF_A_PART = 256;
    private static final int HEAP_OF_A_RANGE = 32;
    private static final Range LEFT_OUT = new Range(-1, -1);

    private final byte[] bytes;
    private final long baseMs;
    private final long firstSequence;
    private final List<Range> entries = new ArrayList<>();
    private final List<Range> keys = new ArrayList<>();

    OwnerPart(WireFields history, long baseMs) {
        this.baseMs = baseMs;
        bytes = history.bytes;
        long first = 0;
        while (history.next()) {
            switch (history.number) {
                case OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER -> first = history.varint;
                case OwnerHistory.ENTRIES_FIELD_NUMBER -> entries.add(new Range(history.from, history.until));
                case OwnerHistory.KEYS_FIELD_NUMBER -> keys.add(new Range(history.from, history.until));
                default -> {}
            }
        }
        firstSequence = first;
    }

    private OwnerPart(OwnerPart whole, LongPredicate wanted) {
        baseMs = whole.baseMs;
        firstSequence = whole.firstSequence;
        ByteArrayOutputStream kept = new ByteArrayOutputStream();
        for (Range entry : whole.entries) {
            if (wanted.test(firstSequence + entries.size())) {
                int from = kept.size();
                kept.write(whole.bytes, entry.from(), entry.length());
                entries.add(new Range(from, kept.size()));
            } else {
                entries.add(LEFT_OUT);
            }
        }
        bytes = kept.toByteArray();
    }

    /** A small copy, of which only the entries with these sequences may be asked. */
    public OwnerPart only(LongPredicate wanted) {
        return new OwnerPart(this, wanted);
    }

    public long firstSequence() {
        return firstSequence;
    }

    public long endSequence() {
        return firstSequence + entries.size();
    }

    /** As it is stored. */
    public int bytesOf(long sequence) {
        return entries.get((int) (sequence - firstSequence)).length();
    }

    /** Of the array that it keeps: a whole block, or in a copy only the wanted entries. */
    public int keptBytes() {
        return bytes.length;
    }

    public int heapBytes() {
        return HEAP_OF_A_PART + bytes.length + HEAP_OF_A_RANGE * (entries.size() + keys.size());
    }

    /** With its time and its serial. */
    public Entry entry(long sequence) throws InvalidProtocolBufferException {
        return Entry.parseFrom(write(sequence, new FieldWriter()).finish());
    }

    /** The same, as fields to be parsed. Its time comes twice, and protobuf takes the later. */
    public FieldWriter write(long sequence, FieldWriter out) throws InvalidProtocolBufferException {
        Range stored = entries.get((int) (sequence - firstSequence));
        out.fields(new Span(bytes, stored.from(), stored.length()));
        long timeMs = baseMs;
        boolean hasSerial = false;
        for (WireFields fields = fieldsOf(stored); fields.next(); ) {
            hasSerial |= fields.number == Entry.SERIAL_FIELD_NUMBER;
            if (fields.number == Entry.TIME_MS_FIELD_NUMBER) {
                timeMs += CodedInputStream.decodeZigZag64(fields.varint);
            } else if (fields.number == Entry.KEY_FIELD_NUMBER && !hasSerial) {
                out.span(
                        Entry.SERIAL_FIELD_NUMBER,
                        Span.of(Names.serial(fields.parse(Key.parser()).getText())
                                .toByteArray()));
            }
        }
        return out.presentSint64(Entry.TIME_MS_FIELD_NUMBER, timeMs);
    }

    /** The entries that have one of these serials, by their sequences. */
    public Map<Long, Entry> withSerials(Set<ByteString> serials) throws InvalidProtocolBufferException {
        Map<Long, Entry> found = new TreeMap<>();
        for (int i = 0; i < entries.size(); i++) {
            if (!entries.get(i).equals(LEFT_OUT) && serials.contains(serialOf(entries.get(i)))) {
                found.put(firstSequence + i, entry(firstSequence + i));
            }
        }
        return found;
    }

    /** With only its {@code key}. Null if the key is not here. */
    public @Nullable Recalled recall(Text key) throws InvalidProtocolBufferException {
        for (int i = 0; i < entries.size(); i++) {
            if (hasKey(entries.get(i), Entry.KEY_FIELD_NUMBER, key)) {
                return Recalled.newBuilder()
                        .setEntry(entry(firstSequence + i).toBuilder().clearLines())
                        .build();
            }
        }
        for (Range settled : keys) {
            if (hasKey(settled, SettledKey.KEY_FIELD_NUMBER, key)) {
                return Recalled.newBuilder()
                        .setSettled(SettledKey.parser().parseFrom(bytes, settled.from(), settled.length()))
                        .build();
            }
        }
        return null;
    }

    private ByteString serialOf(Range entry) throws InvalidProtocolBufferException {
        Span serial = new EntryNames()
                .read(bytes, entry.from(), entry.until(), baseMs)
                .serial();
        return UnsafeByteOperations.unsafeWrap(serial.array(), serial.offset(), serial.length());
    }

    private boolean hasKey(Range message, int field, Text key) throws InvalidProtocolBufferException {
        for (WireFields fields = fieldsOf(message); fields.next(); ) {
            if (fields.number == field) {
                return fields.parse(Key.parser()).getText().equals(key);
            }
        }
        return false;
    }

    private WireFields fieldsOf(Range message) {
        return new WireFields(bytes, message.from(), message.until());
    }
}
