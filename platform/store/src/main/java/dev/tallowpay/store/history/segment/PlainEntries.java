package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries that are serialized messages. Any thread may read them. */
record PlainEntries(List<Span> entries) implements StoredEntries {
    @Override
    public int size() {
        return entries.size();
    }

    @Override
    public boolean has(int place) {
        return plain(place).length() > 0;
    }

    @Override
    public Span plain(int place) {
        return entries.get(place);
    }

    @Override
    public Span statedSerial(int place) {
        return statedSerialIn(plain(place));
    }

    @Override
    public @Nullable Span keyText(int place) {
        return keyTextIn(plain(place), Entry.KEY_FIELD_NUMBER);
    }

    static Span statedSerialIn(Span entry) {
        return FieldReader.spanOf(entry, Entry.SERIAL_FIELD_NUMBER);
    }

    /** Of the key that a message has in this field. */
    static @Nullable Span keyTextIn(Span message, int field) {
        var key = new FieldReader(message);
        return key.seek(field) ? FieldReader.spanOf(key.span(), Key.TEXT_FIELD_NUMBER) : null;
    }
}
