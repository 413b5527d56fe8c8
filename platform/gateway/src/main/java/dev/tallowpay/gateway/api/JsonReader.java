package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.json.JsonCursor;
import dev.tallowpay.gateway.json.JsonCursor.Kind;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import dev.tallowpay.rpc.wire.Span;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a body strictly: a value of the wrong type, or a member that is unknown, repeated or missing, is an error. */
final class JsonReader {
    /** Reads a whole body. */
    interface Body<T> {
        T read(JsonReader json) throws MalformedJson, BadRequest;
    }

    /** The members of an object that may have only these, in any order. One that is optional counts as left out if it is null. */
    final class Members {
        private final String what;
        private final Names names;
        private final int required;
        private int seen;
        private String name = "";
        private int index = -1;
        private @Nullable String replacement;

        private Members(String what, Names names, int required) {
            this.required = required;
            this.what = what;
            this.names = names;
        }

        /** Steps to the next member's value, which the caller must then read. */
        boolean next() throws MalformedJson, BadRequest {
            while (step()) {
                if (index < required || !cursor.takeLiteral("null")) {
                    return true;
                }
            }
            return false;
        }

        private boolean step() throws MalformedJson, BadRequest {
            // Most callers keep to the order of the manual.
            if (index + 1 < names.size() && cursor.takeName(names, index + 1)) {
                name = names.get(++index);
            } else if (cursor.nextMember()) {
                readName();
            } else {
                checkRequired();
                return false;
            }
            if ((seen & (1 << index)) != 0) {
                throw Problem.INVALID_FIELD.because(name + " is given more than once");
            }
            seen |= 1 << index;
            return true;
        }

        private void readName() throws MalformedJson, BadRequest {
            name = cursor.name(names);
            index = names.indexOf(name);
            if (index < 0) {
                String echo = name.length() <= MAX_ECHOED_CHARS ? name : "a very long name";
                throw Problem.INVALID_FIELD.because(
                        names.size() == 0
                                ? what + " takes no " + echo
                                : what + " takes only " + names + ", not " + echo);
            }
        }

        private void checkRequired() throws BadRequest {
            int wrong = Integer.numberOfTrailingZeros(replacement == null ? ~seen : seen);
            if (wrong < required) {
                throw Problem.INVALID_FIELD.because(names.get(wrong)
                        + (replacement == null ? " is missing from " + what : " cannot be given with " + replacement));
            }
        }

        /** The present member stands for all that are required, so none of those may be given. */
        void replacesTheRequired() {
            replacement = name;
        }

        String name() {
            return name;
        }
    }

    private static final int MAX_ECHOED_CHARS = 64;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
    private static final String WHOLE = "a whole number, without a fraction or an exponent";

    private final JsonCursor cursor;

    private JsonReader(JsonCursor cursor) {
        this.cursor = cursor;
    }

    static <T> T parse(byte[] bytes, Body<T> body) throws BadRequest {
        JsonCursor cursor = new JsonCursor(bytes, startOfText(bytes));
        try {
            if (cursor.atEnd()) {
                throw Problem.MALFORMED_JSON.because("the body is empty");
            }
            T value = body.read(new JsonReader(cursor));
            if (!cursor.atEnd()) {
                throw Problem.MALFORMED_JSON.because("there is more after the end of the JSON object");
            }
            return value;
        } catch (MalformedJson e) {
            throw Problem.MALFORMED_JSON.because("the body cannot be read: " + e.getMessage());
        }
    }

    private static int startOfText(byte[] bytes) throws BadRequest {
        int mark = BYTE_ORDER_MARK.length;
        return switch (bytes.length < mark ? 0 : ((bytes[0] & 0xff) << 8) | (bytes[1] & 0xff)) {
            case 0x1f8b -> throw Problem.ENCODED_BODY.because("the body is gzipped; send the JSON itself");
            case 0xfffe, 0xfeff ->
                throw Problem.MALFORMED_JSON.because("the body has the byte order mark of UTF-16, and must be UTF-8");
            case 0xefbb -> Arrays.equals(bytes, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
            default -> 0;
        };
    }

    Members object(String what, Names names) throws MalformedJson, BadRequest {
        return object(what, names, names.size());
    }

    /** The names after the first {@code required} are optional. */
    Members object(String what, Names names, int required) throws MalformedJson, BadRequest {
        expect(Kind.OBJECT, what, "an object");
        cursor.open();
        return new Members(what, names, required);
    }

    void array(String what) throws MalformedJson, BadRequest {
        expect(Kind.ARRAY, what, "an array");
        cursor.open();
    }

    boolean nextElement() throws MalformedJson {
        return cursor.nextElement();
    }

    String string(String what) throws MalformedJson, BadRequest {
        expect(Kind.STRING, what, "a string");
        return cursor.string();
    }

    /** See {@link JsonCursor#utf8}. */
    Span utf8(String what) throws MalformedJson, BadRequest {
        expect(Kind.STRING, what, "a string");
        return cursor.utf8();
    }

    boolean hasString() throws MalformedJson {
        return cursor.peek() == Kind.STRING;
    }

    boolean flag(String what) throws MalformedJson, BadRequest {
        boolean set = cursor.takeLiteral("true");
        if (!set && !cursor.takeLiteral("false")) {
            cursor.skip();
            throw Problem.INVALID_FIELD.because(what + " must be true or false");
        }
        return set;
    }

    long integer(String what) throws MalformedJson, BadRequest {
        expect(Kind.NUMBER, what, WHOLE);
        long value = cursor.wholeNumber();
        if (value == JsonCursor.NOT_WHOLE) {
            throw Problem.INVALID_FIELD.because(what + " must be " + WHOLE);
        }
        if (value == JsonCursor.TOO_LARGE) {
            throw Problem.INVALID_FIELD.because(what + " is out of range");
        }
        return value;
    }

    private void expect(Kind kind, String what, String description) throws MalformedJson, BadRequest {
        if (cursor.peek() != kind) {
            // Text that is no value at all is a fault of syntax, and not of type.
            cursor.skip();
            throw Problem.INVALID_FIELD.because(what + " must be " + description);
        }
    }
}
