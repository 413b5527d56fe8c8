package dev.tallowpay.gateway.bytes;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LiteralTest {
    @Test
    void anyByteOfTheNameAndNoOtherDecidesAMatch() {
        for (int length = 1; length <= 26; length++) {
            String name = "abcdefghijklmnopqrstuvwxyz".substring(0, length);
            var literal = new Literal(name);
            for (int after = 0; after <= Long.BYTES; after++) {
                byte[] text = ("<" + name + ">".repeat(after)).getBytes(US_ASCII);
                for (int changed = 0; changed < text.length; changed++) {
                    byte[] other = text.clone();
                    other[changed] ^= (byte) 0x80;
                    assertThat(literal.isAt(other, 1)).isEqualTo(changed < 1 || changed > length);
                }
                assertThat(literal.isAt(Arrays.copyOf(text, length), 1)).isFalse();
            }
        }
    }
}
