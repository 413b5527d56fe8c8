package dev.tallowpay.store.history.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.table.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** An owner's entries and keys in one block. It parses only those that are asked for. It is for one thread, unless it is a copy. */
public final class OwnerPart {
    public static final OwnerPart NONE = new OwnerPart(0, 0, new PlainEntries(List.of()), List.of());

    private static final int HEAP_OF_A_PART = 256;
    private static final int HEAP_OF_AN_ITEM = 48;

    private final long baseMs;
    private final long firstSequence;
    private final StoredEntries entries;
    private final List<Span> keys;

    OwnerPart(long baseMs, long firstSequence, StoredEntries entries, List<Span> keys) {
        this.baseMs = baseMs;
        this.firstSequence = firstSequence;
        this.entries = entries;
        this.keys = keys;
    }

    /** A small copy, of which only the entries with these sequences may be asked. */
    public OwnerPart only(LongPredicate wanted) {
        return only(wanted, List.of());
    }

    /** A small copy, of which only this key may be asked. */
    public OwnerPart onlyKey(Text key) {
        long sequence = firstSequence + placeOf(key);
        Span settled = settled(key);
        return only(each -> each == sequence, settled == null ? List.of() : List.of(Span.of(settled.toByteArray())));
    }

    private OwnerPart only(LongPredicate wanted, List<Span> keptKeys) {
        List<Span> kept = new ArrayList<>(entries.size());
        for (int i = 0; i < entries.size(); i++) {
            kept.add(wanted.test(firstSequence + i) ? Span.of(entries.plain(i).toByteArray()) : Span.EMPTY);
        }
        return new OwnerPart(baseMs, firstSequence, new PlainEntries(kept), keptKeys);
    }

    public long firstSequence() {
        return firstSequence;
    }

    public long endSequence() {
        return firstSequence + entries.size();
    }

    /** In a plain block. */
    public int bytesOf(long sequence) {
        return plain(sequence).length();
    }

    /** Of a copy's entries. */
    public int keptBytes() {
        int bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            bytes += entries.plain(i).length();
        }
        return bytes;
    }

    /** Of a copy. */
    public int heapBytes() {
        int keyBytes = keys.stream().mapToInt(Span::length).sum();
        return HEAP_OF_A_PART + keptBytes() + keyBytes + HEAP_OF_AN_ITEM * (entries.size() + keys.size());
    }

    /** With its time and its serial. */
    public Entry entry(long sequence) throws InvalidProtocolBufferException {
        return Entry.parseFrom(write(sequence, new FieldWriter()).finish());
    }

    /** The same, as fields to be parsed. Its time comes twice, and protobuf takes the later. */
    public FieldWriter write(long sequence, FieldWriter out) throws InvalidProtocolBufferException {
        Span stored = plain(sequence);
        out.fields(stored);
        long timeMs = baseMs;
        boolean hasSerial = false;
        var fields = new WireFields(stored.array(), stored.offset(), stored.offset() + stored.length());
        while (!hasSerial && fields.next()) {
            hasSerial = fields.number == Entry.SERIAL_FIELD_NUMBER;
            if (fields.number == Entry.TIME_MS_FIELD_NUMBER) {
                timeMs += CodedInputStream.decodeZigZag64(fields.varint);
            } else if (fields.number == Entry.KEY_FIELD_NUMBER) {
                out.span(Entry.SERIAL_FIELD_NUMBER, serialOf(FieldReader.spanOf(fields.span(), Key.TEXT_FIELD_NUMBER)));
            }
        }
        return out.presentSint64(Entry.TIME_MS_FIELD_NUMBER, timeMs);
    }

    /** The entries that have one of these serials, by their sequences. */
    public Map<Long, Entry> withSerials(Set<ByteString> serials) throws InvalidProtocolBufferException {
        Map<Long, Entry> found = new TreeMap<>();
        for (int i = 0; i < entries.size(); i++) {
            Span serial = entries.statedSerial(i);
            Span key = serial.length() == 0 ? entries.keyText(i) : null;
            serial = key == null ? serial : serialOf(key);
            if (entries.has(i)
                    && serials.contains(
                            UnsafeByteOperations.unsafeWrap(serial.array(), serial.offset(), serial.length()))) {
                found.put(firstSequence + i, entry(firstSequence + i));
            }
        }
        return found;
    }

    /** With only its {@code key}. Null if the key is not here. */
    public @Nullable Recalled recall(Text key) throws InvalidProtocolBufferException {
        int place = placeOf(key);
        if (place >= 0) {
            return Recalled.newBuilder()
                    .setEntry(entry(firstSequence + place).toBuilder().clearLines())
                    .build();
        }
        Span settled = settled(key);
        return settled == null
                ? null
                : Recalled.newBuilder()
                        .setSettled(Records.parse(SettledKey.parser(), settled))
                        .build();
    }

    /** As a plain block has it. */
    Span plain(long sequence) {
        return entries.plain((int) (sequence - firstSequence));
    }

    /** Each is a serialized {@link SettledKey}. */
    List<Span> keys() {
        return keys;
    }

    /** Of the entry with this key, or -1. */
    private int placeOf(Text key) {
        for (int i = 0; i < entries.size(); i++) {
            if (spells(entries.keyText(i), key)) {
                return i;
            }
        }
        return -1;
    }

    private @Nullable Span settled(Text key) {
        for (Span settled : keys) {
            if (spells(PlainEntries.keyTextIn(settled, SettledKey.KEY_FIELD_NUMBER), key)) {
                return settled;
            }
        }
        return null;
    }

    private static boolean spells(@Nullable Span text, Text key) {
        return text != null && Records.parse(Text.parser(), text).equals(key);
    }

    private static Span serialOf(Span keyText) {
        return Span.of(Names.serial(Records.parse(Text.parser(), keyText)).toByteArray());
    }
}
