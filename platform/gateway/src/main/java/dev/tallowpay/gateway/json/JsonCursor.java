package dev.tallowpay.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.gateway.bytes.Literal;
import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.rpc.wire.Span;

/**
 * Walks JSON (RFC 8259) in place, strictly, and makes no object but the strings that it is asked for. Setting up a
 * general parser costs more than reading a checkout. Each read expects the kind of value that {@link #peek} has shown.
 */
public final class JsonCursor {
    /** What a value is, judging by its first byte. */
    public enum Kind {
        OBJECT,
        ARRAY,
        STRING,
        NUMBER,
        LITERAL
    }

    /** Stands for a number that has a fraction or an exponent. */
    public static final long NOT_WHOLE = Long.MIN_VALUE;

    /** Stands for a whole number that does not fit a long. */
    public static final long TOO_LARGE = Long.MIN_VALUE + 1;

    private static final int MAX_DEPTH = 64;
    private static final int MAX_DIGITS = 19;
    private static final int END = -1;

    private final byte[] text;
    private int at;
    private boolean justOpened;

    public JsonCursor(byte[] text, int start) {
        this.text = text;
        this.at = start;
    }

    public Kind peek() throws MalformedJson {
        return switch (skipSpace()) {
            case '{' -> Kind.OBJECT;
            case '[' -> Kind.ARRAY;
            case '"' -> Kind.STRING;
            case '-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' -> Kind.NUMBER;
            case 't', 'f', 'n' -> Kind.LITERAL;
            default -> throw malformed();
        };
    }

    public boolean atEnd() {
        return skipSpace() == END;
    }

    /** Steps into an object or an array. */
    public void open() {
        at++;
        justOpened = true;
    }

    /** Steps to the name of the next member, or else out of the object. */
    public boolean nextMember() throws MalformedJson {
        return next('}');
    }

    /** Steps to the next element, or else out of the array. */
    public boolean nextElement() throws MalformedJson {
        return next(']');
    }

    private boolean next(char closing) throws MalformedJson {
        boolean first = justOpened;
        justOpened = false;
        if (skipSpace() == closing) {
            at++;
            return false;
        }
        if (!first) {
            expect(',');
        }
        return true;
    }

    /** Reads a member's name. One of {@code known} costs nothing, unless it has an escape or a space before its colon. */
    public String name(Names known) throws MalformedJson {
        if (skipSpace() != '"') {
            throw malformed();
        }
        for (int i = 0; i < known.size(); i++) {
            Literal spelled = known.spelled(i);
            if (spelled.isAt(text, at)) {
                at += spelled.length();
                return known.get(i);
            }
        }
        String name = string();
        expect(':');
        return name;
    }

    /** Does for {@link #nextMember} and {@link #name}, if this name comes next with no space or escape. Otherwise it does nothing. */
    public boolean takeName(Names known, int index) {
        Literal spelled = known.spelled(index);
        int start = justOpened ? at : at + 1;
        if (!(justOpened || current() == ',') || !spelled.isAt(text, start)) {
            return false;
        }
        justOpened = false;
        at = start + spelled.length();
        return true;
    }

    /** An escape may yield half a surrogate pair, which is the caller's to refuse. */
    public String string() throws MalformedJson {
        int start = at + 1;
        int end = endOfPlain(text, start);
        if (end == text.length || text[end] != '"') {
            at = end;
            return restOfString(start);
        }
        at = end + 1;
        return ascii(start, end);
    }

    /** The same in UTF-8, where it lies if it can. Half a surrogate pair, which has no such form, becomes a zero byte. */
    public Span utf8() throws MalformedJson {
        int start = at + 1;
        int end = endOfPlain(text, start);
        if (end == text.length || text[end] != '"') {
            at = end;
            return Escapes.inUtf8(restOfString(start));
        }
        at = end + 1;
        return new Span(text, start, end - start);
    }

    @SuppressWarnings("deprecation") // The other constructors first find out what their charset is.
    private String ascii(int start, int end) {
        return new String(text, 0, start, end - start);
    }

    private String restOfString(int start) throws MalformedJson {
        for (int next = current(); next != '"'; next = current()) {
            if (next < ' ') {
                throw malformed();
            }
            at = Math.min(at + (next == '\\' ? 2 : 1), text.length);
        }
        return Escapes.decode(text, start, at++);
    }

    private static int endOfPlain(byte[] text, int start) {
        int end = start;
        for (; end + Long.BYTES <= text.length; end += Long.BYTES) {
            int plain = Words.plainInJson(Words.at(text, end));
            if (plain < Long.BYTES) {
                return end + plain;
            }
        }
        while (end < text.length && text[end] >= ' ' && text[end] != '"' && text[end] != '\\') {
            end++;
        }
        return end;
    }

    /** The value of a number, or {@link #NOT_WHOLE} or {@link #TOO_LARGE}. */
    public long wholeNumber() throws MalformedJson {
        int digit = current() - '0';
        if (digit > 0 && digit <= 9) {
            long value = digit;
            int end = at + 1;
            for (; end < text.length && end - at < MAX_DIGITS - 1 && isDigit(text[end]); end++) {
                value = value * 10 + text[end] - '0';
            }
            if (end < text.length && (text[end] == ',' || text[end] == '}')) {
                at = end;
                return value;
            }
        }
        return anyNumber();
    }

    private static boolean isDigit(int next) {
        return next >= '0' && next <= '9';
    }

    private long anyNumber() throws MalformedJson {
        boolean negative = take('-');
        int start = at;
        long value = take('0') ? 0 : digits();
        int end = at;
        if (take('.')) {
            digits();
        }
        if (take('e') || take('E')) {
            var _ = take('+') || take('-');
            digits();
        }
        if (at != end) {
            return NOT_WHOLE;
        }
        return end - start > MAX_DIGITS || value < 0 ? TOO_LARGE : negative ? -value : value;
    }

    public double number() throws MalformedJson {
        int start = at;
        long whole = wholeNumber();
        return whole == NOT_WHOLE || whole == TOO_LARGE
                ? Double.parseDouble(new String(text, start, at - start, ISO_8859_1))
                : (double) whole;
    }

    private long digits() throws MalformedJson {
        int start = at;
        long value = 0;
        for (int next = current(); isDigit(next); next = current()) {
            value = value * 10 + next - '0';
            at++;
        }
        if (at == start) {
            throw malformed();
        }
        return value;
    }

    /** Passes over the next value if it is this one: {@code true}, {@code false} or {@code null}. */
    public boolean takeLiteral(String word) throws MalformedJson {
        boolean found = skipSpace() == word.charAt(0);
        if (found) {
            literal(word);
        }
        return found;
    }

    /** Passes over a value of any kind, and checks it all the same. */
    public void skip() throws MalformedJson {
        skip(MAX_DEPTH);
    }

    private void skip(int depthLeft) throws MalformedJson {
        if (depthLeft == 0) {
            throw new MalformedJson("it is nested too deeply", text, at);
        }
        switch (peek()) {
            case OBJECT -> {
                for (open(); nextMember(); skip(depthLeft - 1)) {
                    name(Names.NONE);
                }
            }
            case ARRAY -> {
                for (open(); nextElement(); ) {
                    skip(depthLeft - 1);
                }
            }
            case STRING -> string();
            case NUMBER -> wholeNumber();
            case LITERAL -> literal(current() == 't' ? "true" : current() == 'f' ? "false" : "null");
        }
    }

    private void literal(String word) throws MalformedJson {
        for (int i = 0; i < word.length(); i++) {
            if (!take(word.charAt(i))) {
                throw malformed();
            }
        }
    }

    private void expect(char wanted) throws MalformedJson {
        if (skipSpace() != wanted) {
            throw malformed();
        }
        at++;
    }

    private boolean take(char wanted) {
        boolean found = current() == wanted;
        at += found ? 1 : 0;
        return found;
    }

    private int skipSpace() {
        int next = current();
        return next > ' ' ? next : skipSomeSpace();
    }

    private int skipSomeSpace() {
        int next = current();
        while (next == ' ' || next == '\n' || next == '\r' || next == '\t') {
            at++;
            next = current();
        }
        return next;
    }

    private int current() {
        return at < text.length ? text[at] & 0xff : END;
    }

    private MalformedJson malformed() {
        return new MalformedJson("it is not JSON in UTF-8", text, at);
    }
}
