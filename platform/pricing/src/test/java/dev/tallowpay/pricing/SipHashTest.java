package dev.tallowpay.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.wire.Span;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHashTest {
    /** The expected digests are from {@code openssl mac SIPHASH}, with the key 0, 1, 2... and the input 100, 101... */
    @ParameterizedTest
    @CsvSource({
        "0, a3817f04ba25a8e66df67214c7550293",
        "1, 3da9087de7fc26d4e07c76b1ad1f8b1c",
        "7, 5571a7e975884f5dc51d03724b0e2de7",
        "8, 022c7d09c181c5cfa4fd13646e717f9b",
        "15, 939d5be5940a667a3caa35ab5fc99018",
        "33, f39cc5a1eabfbe2edd6d3e2d90e95406",
        "150, 4b0c051ebe5572a38df3d00334b72d92",
    })
    void agreesWithOpenSsl(int length, String expected) {
        byte[] counting = new byte[256];
        for (int i = 0; i < counting.length; i++) {
            counting[i] = (byte) i;
        }
        SipHash.Digest digest = new SipHash(counting).of(new Span(counting, 100, length));

        HexFormat hex = HexFormat.of();
        assertThat(hex.toHexDigits(Long.reverseBytes(digest.first()))
                        + hex.toHexDigits(Long.reverseBytes(digest.second())))
                .isEqualTo(expected);
    }
}
