package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static dev.tallowpay.store.history.segment.Wire.afterContents;
import static dev.tallowpay.store.history.segment.Wire.afterNumber;
import static dev.tallowpay.store.history.segment.Wire.contents;
import static dev.tallowpay.store.history.segment.Wire.hasContents;
import static dev.tallowpay.store.history.segment.Wire.hasNumber;
import static dev.tallowpay.store.history.segment.Wire.number;

import dev.tallowpay.store.api.v4.Entry;
import java.util.Arrays;

/**
 * Where a serialized entry has its fields, which the store always writes in the order of their numbers. A field that is
 * missing begins and ends where it would have been.
 */
final class EntryFields {
    /** {@link Wire} can read it. */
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
        if (until + Wire.SPARE_BYTES > array.length) {
            read(Arrays.copyOfRange(array, from, until + Wire.SPARE_BYTES), 0, until - from, baseMs);
            return;
        }
        bytes = array;
        end = until;
        int at = from;
        kind = 0;
        if (hasNumber(array, at, until, Entry.KIND_FIELD_NUMBER)) {
            kind = (int) number(array, at);
            at = afterNumber(array, at);
        }
        timeMs = baseMs;
        if (hasNumber(array, at, until, Entry.TIME_MS_FIELD_NUMBER)) {
            timeMs += decodeZigZag64(number(array, at));
            at = afterNumber(array, at);
        }
        afterTime = at;
        partyAt = at;
        if (hasContents(array, at, until, Entry.COUNTERPARTY_FIELD_NUMBER)) {
            partyAt = contents(array, at);
            at = afterContents(array, at);
        }
        partyEnd = at;
        change = 0;
        if (hasNumber(array, at, until, Entry.CHANGE_FIELD_NUMBER)) {
            change = decodeZigZag64(number(array, at));
            at = afterNumber(array, at);
        }
        heldChange = 0;
        if (hasNumber(array, at, until, Entry.HELD_CHANGE_FIELD_NUMBER)) {
            heldChange = decodeZigZag64(number(array, at));
            at = afterNumber(array, at);
        }
        afterHeldChange = at;
        readFromSerial(array, at, until);
    }

    private void readFromSerial(byte[] array, int from, int until) {
        int at = from;
        serialAt = at;
        if (hasContents(array, at, until, Entry.SERIAL_FIELD_NUMBER)) {
            serialAt = contents(array, at);
            at = afterContents(array, at);
        }
        serialEnd = at;
        for (lines = 0; hasContents(array, at, until, Entry.LINES_FIELD_NUMBER); lines++) {
            at = afterContents(array, at);
        }
        afterLines = at;
        referenceAt = at;
        if (hasContents(array, at, until, Entry.REFERENCE_FIELD_NUMBER)) {
            referenceAt = contents(array, at);
            at = afterContents(array, at);
        }
        referenceEnd = at;
        while (at < until && array[at] >> 3 < Entry.KEY_FIELD_NUMBER) {
            at = Wire.afterAny(array, at);
        }
        afterStatus = at;
        keyAt = at;
        if (hasContents(array, at, until, Entry.KEY_FIELD_NUMBER)) {
            keyAt = contents(array, at);
            at = afterContents(array, at);
        }
        keyEnd = at;
        transitMs = 0;
        if (hasNumber(array, at, until, Entry.TRANSIT_MS_FIELD_NUMBER)) {
            transitMs = decodeZigZag64(number(array, at));
            at = afterNumber(array, at);
        }
        afterTransit = at;
    }
}
