package dev.tallowpay.gateway.bytes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WordsTest {
    @Test
    void everyByteInEveryPlaceIsJudgedAsItWouldBeAlone() {
        var random = new SplittableRandom(1);
        for (int place = 0; place < Long.BYTES; place++) {
            for (int value = 0; value < 256; value++) {
                byte[] text = HexFormat.of().toHexDigits(random.nextInt()).getBytes(ISO_8859_1);
                text[place] = (byte) value;
                String spelled = new String(text, ISO_8859_1);
                long word = Words.at(text, 0);

                assertThat(Words.hex(word)).isEqualTo(spelled.matches("[0-9a-f]+") ? Long.parseLong(spelled, 16) : -1);
                assertThat(Words.hasUnprintable(word)).isEqualTo(value < ' ' || value > '~');
                assertThat(Words.has(word, '"')).isEqualTo(value == '"');
                boolean plain = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
                assertThat(Words.plainInJson(word)).isEqualTo(plain ? Long.BYTES : place);
            }
        }
    }
}
