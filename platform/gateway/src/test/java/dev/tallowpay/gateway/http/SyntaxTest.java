package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.AsciiString;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SyntaxTest {
    @Test
    void everyByteIsJudgedAlikeWhereverItStandsInAWord() {
        for (char filler : new char[] {' ', '~'}) {
            for (int value = 0; value < 256; value++) {
                for (int at = 1; at < 20; at++) {
                    byte[] bytes = new byte[21];
                    Arrays.fill(bytes, 1, 20, (byte) filler);
                    bytes[at] = (byte) value;
                    AsciiString text = new AsciiString(bytes, 1, 19, false);

                    assertThat(Syntax.isPrintable(text)).isEqualTo(value >= ' ' && value <= '~');
                    assertThat(Syntax.isFieldValue(text)).isEqualTo(value == '\t' || (value >= ' ' && value != 0x7f));
                }
            }
        }
    }
}
