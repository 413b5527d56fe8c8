package dev.tallowpay.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.rpc.wire.Span;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/** The slow way through a string, for one that is not plain ASCII. */
final class Escapes {
    private static final String LETTERS = "\"\\bfnrt/";
    private static final String MEANINGS = "\"\\\b\f\n\r\t/";
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private Escapes() {}

    /** Overlong UTF-8 is refused, since it would give one name several spellings. */
    static String decode(byte[] text, int start, int end) throws MalformedJson {
        try {
            return unescape(UTF_8.newDecoder().decode(ByteBuffer.wrap(text, start, end - start)));
        } catch (CharacterCodingException e) {
            throw new MalformedJson("a string is not UTF-8", text, start);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new MalformedJson("a string has a wrong escape", text, start);
        }
    }

    static Span inUtf8(String decoded) {
        int[] points = decoded.codePoints()
                .map(point -> Character.getType(point) == Character.SURROGATE ? 0 : point)
                .toArray();
        return Span.of(new String(points, 0, points.length));
    }

    private static String unescape(CharSequence escaped) {
        StringBuilder plain = new StringBuilder(escaped.length());
        for (int at = 0; at < escaped.length(); ) {
            char next = escaped.charAt(at++);
            if (next != '\\') {
                plain.append(next);
            } else if (escaped.charAt(at) == 'u') {
                plain.append((char) HexFormat.fromHexDigits(escaped, at + 1, at + 5));
                at += 5;
            } else {
                plain.append(MEANINGS.charAt(LETTERS.indexOf(escaped.charAt(at++))));
            }
        }
        return plain.toString();
    }

    /** A replay repeats its first answer byte for byte, so the choice of what is escaped must not change. */
    static byte[] encode(String plain) {
        StringBuilder escaped = new StringBuilder();
        for (int at = 0; at < plain.length(); at++) {
            char next = plain.charAt(at);
            int letter = next == '/' ? -1 : MEANINGS.indexOf(next);
            if (letter >= 0) {
                escaped.append('\\').append(LETTERS.charAt(letter));
            } else if (next < ' ' || Character.isSurrogate(next)) {
                escaped.append("\\u").append(HEX.toHexDigits(next));
            } else {
                escaped.append(next);
            }
        }
        return escaped.toString().getBytes(UTF_8);
    }
}
