package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Text;
import java.util.Base64;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes what {@link Names#text} makes, without its patterns and messages, since every write has two such texts. */
final class TextWriter {
    private static final int UUID_CHARS = 36;
    private static final int UUID_BYTES = 16;

    /** Where the two digits of each of a UUID's bytes begin. */
    private static final int[] PAIRS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    private static final int LEAST_BASE64_CHARS = 16;
    private static final boolean[] IN_BASE64 = new boolean[256];

    /** -1 for what is no hexadecimal digit in lower case. A branch on a random digit would often be mispredicted. */
    private static final int[] DIGITS =
            IntStream.range(0, 256).map("0123456789abcdef"::indexOf).toArray();

    static {
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
                .chars()
                .forEach(c -> IN_BASE64[c] = true);
    }

    private TextWriter() {}

    static FieldWriter write(FieldWriter out, int field, Span spelling) {
        out.begin(field);
        byte[] uuid = uuid(spelling);
        if (uuid != null) {
            out.presentSpan(Text.UUID_FIELD_NUMBER, Span.of(uuid));
        } else if (isBase64(spelling)) {
            out.presentSpan(
                    Text.BASE64URL_FIELD_NUMBER, Span.of(Base64.getUrlDecoder().decode(spelling.toByteArray())));
        } else {
            out.presentSpan(Text.UTF8_FIELD_NUMBER, spelling);
        }
        return out.end();
    }

    private static byte @Nullable [] uuid(Span text) {
        if (text.length() != UUID_CHARS) {
            return null;
        }
        byte[] bytes = new byte[UUID_BYTES];
        int all = 0;
        for (int i = 0; i < UUID_BYTES; i++) {
            int pair = DIGITS[charAt(text, PAIRS[i])] << 4 | DIGITS[charAt(text, PAIRS[i] + 1)];
            bytes[i] = (byte) pair;
            all |= pair;
        }
        boolean dashed =
                charAt(text, 8) == '-' && charAt(text, 13) == '-' && charAt(text, 18) == '-' && charAt(text, 23) == '-';
        return dashed && all >= 0 ? bytes : null;
    }

    private static boolean isBase64(Span text) {
        boolean fits = text.length() >= LEAST_BASE64_CHARS && text.length() % 4 == 0;
        for (int at = 0; fits && at < text.length(); at++) {
            fits = IN_BASE64[charAt(text, at)];
        }
        return fits;
    }

    private static int charAt(Span text, int at) {
        return text.array()[text.offset() + at] & 0xff;
    }
}
