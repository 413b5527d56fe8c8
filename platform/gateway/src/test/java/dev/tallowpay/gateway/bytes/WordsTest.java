package dev.tallowpay.gateway.bytes;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class WordsTest {
    @Test
    void everyByteOfANameCountsAndNoOther() {
        byte[] text = "-abcdefghijklmnopqrstuvwxyz-".getBytes(US_ASCII);
        for (int length = 0; length < text.length; length++) {
            byte[] name = Arrays.copyOfRange(text, 1, 1 + length);
            for (int changed = 0; changed < text.length; changed++) {
                byte[] other = text.clone();
                other[changed] ^= (byte) 0x80;
                assertThat(Words.match(other, 1, name)).isEqualTo(changed < 1 || changed > length);
            }
        }
    }
}
