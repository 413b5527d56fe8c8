package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Ascii;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WordingTest {
    @Test
    void numbersKeysAndBytesAreWrittenAsTheJdkWritesThem() {
        var random = new SplittableRandom(1);
        var text = new Ascii();
        var expected = new StringBuilder();
        for (int i = 0; i < 2_000; i++) {
            long number = random.nextLong() >> random.nextInt(64);
            byte[] bytes = new byte[random.nextInt(40)];
            random.nextBytes(bytes);
            Wording.write(Names.key(i), text.decimal(number).hex(number).base64(bytes, bytes.length));
            expected.append(number)
                    .append(HexFormat.of().toHexDigits(number))
                    .append(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes))
                    .append(Names.key(i));
        }

        assertThat(text).hasToString(expected.toString());
        assertThat(Names.key(7).version()).isEqualTo(4);
    }

    @Test
    void aBrokenBodySpoilsOnlyItself() {
        var asks = new Asks(new Catalog(1, 1), _ -> 0, 0);
        var bodies = new Bodies(asks);
        String whole = "{\"items\":[{\"a\":1}],\"events\":[{\"sequence\":1}],\"order_id\":\"o\",\"total\":25}";
        for (int cut = 0; cut < whole.length(); cut++) {
            assertThat(bodies.read(whole.substring(0, cut).getBytes(US_ASCII), asks.balance(0)).problem)
                    .isEqualTo("unreadable_body");
            for (String tail : new String[] {"", "\n", "{}", " \"}", ""}) {
                assertThat(bodies.read((whole + tail).getBytes(US_ASCII), asks.balance(0)).amount)
                        .isEqualTo(25);
            }
        }
    }
}
