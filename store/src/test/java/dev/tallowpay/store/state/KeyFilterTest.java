package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyFilterTest {
    private static final KeyFilter EMPTY = new KeyFilter(ByteString.EMPTY, List.of());

    private static byte[] key(int owner, int number) {
        return (owner + "/k" + number).getBytes(UTF_8);
    }

    /** Forgetting a key would let it take effect twice. */
    @Test
    void neverForgetsAKeyEvenIfAnOlderReleaseDropsTheGenerationsNowAndThen() {
        Random random = new Random(1);
        for (int owner = 0; owner < 10; owner++) {
            KeyFilter filter = EMPTY;
            for (int added = 0; added < 1_500; added++) {
                filter = filter.with(key(owner, added));
                if (owner > 0 && random.nextInt(100 * owner) == 0) {
                    filter = new KeyFilter(filter.all(), List.of());
                }
                for (int earlier = added; earlier >= 0; earlier -= added % 50 == 0 ? 1 : 97) {
                    assertThat(filter.mayContain(key(owner, earlier))).isTrue();
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"50, 64, 0.025", "300, 512, 0.09", "800, 1024, 0.15", "5000, 1024, 1"})
    void growsWithTheKeysUpToALimit(int keys, int mostBytes, double mostWrong) {
        double wrong = 0;
        for (int owner = 0; owner < 20; owner++) {
            KeyFilter filter = EMPTY;
            for (int added = 0; added < keys; added++) {
                filter = filter.with(key(owner, added));
            }
            KeyFilter grown = filter;
            int same = owner;
            wrong += IntStream.range(keys, keys + 2_000)
                    .filter(fresh -> grown.mayContain(key(same, fresh)))
                    .count();
            assertThat(grown.all().size()
                            + grown.generations().stream()
                                    .mapToInt(ByteString::size)
                                    .sum())
                    .isLessThanOrEqualTo(mostBytes);
        }
        assertThat(wrong / (20 * 2_000)).isLessThanOrEqualTo(mostWrong);
    }
}
