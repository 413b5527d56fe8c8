package dev.tallowpay.gateway.json;

import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.rpc.wire.Span;
import java.math.BigInteger;
import java.util.Arrays;

/** Writes one JSON object at a time into a buffer that it keeps. Names are ASCII, and need no escapes. Not thread-safe. */
public final class JsonWriter {
    private static final int MAX_NUMBER_BYTES = 20;

    private byte[] out = new byte[256];
    private int length;

    /** Begins the outermost object, and drops whatever an earlier one left half written. */
    public JsonWriter begin() {
        length = 0;
        return put('{');
    }

    /** Ends the outermost object. */
    public byte[] finish() {
        close('}');
        return Arrays.copyOf(out, length - 1);
    }

    public JsonWriter member(String name, String value) {
        name(name).put('"');
        makeRoom(value.length());
        byte[] target = out;
        int start = length;
        for (int i = 0; i < value.length(); i++) {
            char next = value.charAt(i);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') {
                return put(Escapes.encode(value)).put('"').put(',');
            }
            target[start + i] = (byte) next;
        }
        length += value.length();
        return put('"').put(',');
    }

    /** The same, for text in UTF-8. */
    public JsonWriter member(String name, Span value) {
        if (!isSurelyPlain(value)) {
            return member(name, value.text());
        }
        name(name).put('"').makeRoom(value.length());
        length = value.copyTo(out, length);
        return put('"').put(',');
    }

    private static boolean isSurelyPlain(Span text) {
        boolean plain = text.length() >= Long.BYTES;
        for (int at = 0; plain && at < text.length(); at += Long.BYTES) {
            long word = Words.at(text.array(), text.offset() + Math.min(at, text.length() - Long.BYTES));
            plain = !(Words.hasUnprintable(word) || Words.has(word, '"') || Words.has(word, '\\'));
        }
        return plain;
    }

    /** For a string that is known to need no escapes. */
    public JsonWriter member(String name, byte[] ascii) {
        return name(name).put('"').put(ascii).put('"').put(',');
    }

    public JsonWriter member(String name, long value) {
        name(name).makeRoom(MAX_NUMBER_BYTES);
        if (value < 0) {
            put('-');
        }
        for (long rest = value / 10; rest != 0; rest /= 10) {
            length++;
        }
        int at = length++;
        long rest = value;
        do {
            out[at--] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        } while (rest != 0);
        return put(',');
    }

    public JsonWriter member(String name, BigInteger value) {
        return name(name).put(value.toString()).put(',');
    }

    public JsonWriter member(String name, boolean value) {
        return name(name).put(Boolean.toString(value)).put(',');
    }

    public JsonWriter nullMember(String name) {
        return name(name).put("null,");
    }

    public JsonWriter beginArray(String name) {
        return name(name).put('[');
    }

    public JsonWriter endArray() {
        return close(']');
    }

    /** Begins an object in an array. */
    public JsonWriter beginObject() {
        return put('{');
    }

    public JsonWriter endObject() {
        return close('}');
    }

    /** Every value is written with a comma after it, which the end of its container takes back. */
    private JsonWriter close(char bracket) {
        length -= out[length - 1] == ',' ? 1 : 0;
        return put(bracket).put(',');
    }

    private JsonWriter name(String name) {
        makeRoom(name.length() + 3);
        int end = length + 1 + name.length();
        out[length] = '"';
        copy(name, length + 1);
        out[end] = '"';
        out[end + 1] = ':';
        length = end + 2;
        return this;
    }

    private JsonWriter put(char ascii) {
        makeRoom(1);
        out[length++] = (byte) ascii;
        return this;
    }

    private JsonWriter put(String ascii) {
        makeRoom(ascii.length());
        copy(ascii, length);
        length += ascii.length();
        return this;
    }

    @SuppressWarnings("deprecation") // For dropping each char's high byte, which ASCII does not have.
    private void copy(String ascii, int at) {
        ascii.getBytes(0, ascii.length(), out, at);
    }

    private JsonWriter put(byte[] bytes) {
        makeRoom(bytes.length);
        System.arraycopy(bytes, 0, out, length, bytes.length);
        length += bytes.length;
        return this;
    }

    private void makeRoom(int bytes) {
        if (length + bytes > out.length) {
            out = Arrays.copyOf(out, 2 * (length + bytes));
        }
    }
}
