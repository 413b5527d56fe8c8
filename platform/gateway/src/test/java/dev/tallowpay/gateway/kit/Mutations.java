package dev.tallowpay.gateway.kit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Random;

/** Damages good input a little, which gets further into a parser than noise does. */
public final class Mutations {
    private static final List<String> PIECES = List.of(
            "\"",
            "\\",
            "%",
            "%f",
            "/",
            "?",
            "&",
            "=",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            ".",
            "-",
            " ",
            "\r\n",
            "\0",
            "0",
            "e9",
            "null",
            "\\ud800",
            "\"\\udc00\":1,",
            "9".repeat(25),
            "[".repeat(2000));

    private Mutations() {}

    public static byte[] of(byte[] input, Random random) {
        StringBuilder text = new StringBuilder(new String(input, ISO_8859_1));
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            int at = random.nextInt(text.length() + 1);
            switch (random.nextInt(5)) {
                case 0 -> text.delete(at, at + 1 + random.nextInt(4));
                case 1 -> text.replace(at, at + 1, String.valueOf((char) random.nextInt(256)));
                case 2 -> text.setLength(at);
                default -> text.insert(at, PIECES.get(random.nextInt(PIECES.size())));
            }
        }
        return text.toString().getBytes(ISO_8859_1);
    }
}
