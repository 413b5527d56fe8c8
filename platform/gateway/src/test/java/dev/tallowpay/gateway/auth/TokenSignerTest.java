package dev.tallowpay.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tallowpay.overload.Hmac;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenSignerTest {
    @Test
    void signsAsTheJdkDoesWithKeysAndTextsOnEitherSideOfABlock() {
        var random = new SplittableRandom(1);
        byte[] text = new byte[200];
        for (int keyBytes : new int[] {32, 33, 63, 64, 65, 131}) {
            byte[] key = new byte[keyBytes];
            random.nextBytes(key);
            var signer = new TokenSigner(key);
            for (int end = 3; end <= text.length; end++) {
                random.nextBytes(text);
                assertThat(signer.sign(text, 3, end))
                        .isEqualTo(Hmac.sha256(key).doFinal(Arrays.copyOfRange(text, 3, end)));
            }
        }
    }

    @Test
    void aShortKeyIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> new TokenSigner(new byte[31]));
    }
}
