package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;

import dev.tallowpay.store.api.v4.Entry;

/**
 * Where a serialized entry has its fields, which the store always writes in the order of their numbers. A field that is
 * missing begins and ends where it would have been.
 */
final class EntryFields {
    private final WireFields in = new WireFields(new byte[0], 0, 0);

    byte[] bytes = {};
    int kind;
    long timeMs;
    long change;
    long heldChange;
    long transitMs;

    /** Of these four, the contents lie between {@code At} and {@code End}. The tags lie before that. */
    int partyAt;

    int partyEnd;
    int serialAt;
    int serialEnd;
    int referenceAt;
    int referenceEnd;
    int keyAt;
    int keyEnd;

    /** Where the next field's tag is. */
    int afterTime;

    int afterHeldChange;
    int afterLines;
    int afterStatus;
    int afterTransit;
    int end;
    int lines;

    /** Its time is counted from {@code baseMs}. */
    void read(byte[] array, int from, int until, long baseMs) {
        WireFields field = in;
        field.reset(array, from, until);
        bytes = array;
        end = until;
        kind = (int) field.numberOf(Entry.KIND_FIELD_NUMBER);
        timeMs = baseMs + decodeZigZag64(field.numberOf(Entry.TIME_MS_FIELD_NUMBER));
        afterTime = field.until;
        partyAt = field.contentsOf(Entry.COUNTERPARTY_FIELD_NUMBER);
        partyEnd = field.until;
        change = decodeZigZag64(field.numberOf(Entry.CHANGE_FIELD_NUMBER));
        heldChange = decodeZigZag64(field.numberOf(Entry.HELD_CHANGE_FIELD_NUMBER));
        afterHeldChange = field.until;
        serialAt = field.contentsOf(Entry.SERIAL_FIELD_NUMBER);
        serialEnd = field.until;
        for (lines = 0; field.nextIs(Entry.LINES_FIELD_NUMBER); lines++) {
            field.next();
        }
        afterLines = field.until;
        referenceAt = field.contentsOf(Entry.REFERENCE_FIELD_NUMBER);
        referenceEnd = field.until;
        while (field.nextIsBelow(Entry.KEY_FIELD_NUMBER)) {
            field.next();
        }
        afterStatus = field.until;
        keyAt = field.contentsOf(Entry.KEY_FIELD_NUMBER);
        keyEnd = field.until;
        transitMs = decodeZigZag64(field.numberOf(Entry.TRANSIT_MS_FIELD_NUMBER));
        afterTransit = field.until;
    }
}
