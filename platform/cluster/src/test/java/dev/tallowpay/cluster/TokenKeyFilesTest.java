package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenKeyFilesTest {
    private static final String FIRST = key("1");
    private static final String SECOND = key("2");
    private static final String THIRD = key("3");

    @Test
    void theNextKeyComesIntoUseOnlyIfItOutlastedTheOneInUse() {
        TokenKeyFiles saved = files(FIRST, SECOND);

        assertThat(saved.rotatedTo(files(SECOND, THIRD).fingerprints()))
                .contains(new TokenKeyFiles(Map.of("token.key", SECOND)));
        assertThat(saved.rotatedTo(saved.fingerprints())).isEmpty();
        assertThat(saved.rotatedTo(files(THIRD, THIRD).fingerprints())).isEmpty();
    }

    @Test
    void anEmptyFileNeverComesIntoUse() {
        assertThat(files(FIRST, "").rotatedTo(files(SECOND, "").fingerprints())).isEmpty();
    }

    private static TokenKeyFiles files(String inUse, String next) {
        return new TokenKeyFiles(Map.of("token.key", inUse, "token.key.next", next));
    }

    private static String key(String digit) {
        return Base64.getEncoder().encodeToString(digit.repeat(32).getBytes(UTF_8));
    }
}
