package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TextsTest {
    private static final String UUID_TEXT = "f47ac10b-58cc-4372-a567-0e02b2c3d479";
    private static final List<String> PIECES = List.of(
            "",
            "a",
            ".",
            "-",
            "é",
            "\uD83D\uDE00",
            "shopper:",
            "merchant:",
            "Zm9vYmFy_-09",
            "abcd".repeat(20),
            UUID_TEXT,
            UUID_TEXT.toUpperCase(Locale.ROOT),
            UUID_TEXT.substring(1),
            UUID_TEXT.substring(2),
            UUID_TEXT.replace('-', '0'),
            "ffffffff-ffff-ffff-ffff-ffffffffffff",
            "00000000-0000-0000-0000-000000000000");

    @Test
    void anyTextComesBackAsItWas() {
        Random random = new Random(1);
        Supplier<String> texts = () -> random.ints(random.nextInt(4), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
        for (int i = 0; i < 50_000; i++) {
            byte[] known = texts.get().getBytes(UTF_8);
            byte[] text = texts.get().getBytes(UTF_8);
            Packer out = new Packer();
            Texts.packSubject(out, known);
            Texts.pack(out, text, known);
            Unpacker in = new Unpacker(out.array());

            assertThat(List.of(Texts.unpack(in), Texts.unpack(in, known))).containsExactly(known, text);
            assertThat(in.position()).isEqualTo(out.size());
        }
    }
}
