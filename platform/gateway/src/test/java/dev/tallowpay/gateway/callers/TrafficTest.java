package dev.tallowpay.gateway.callers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final long SECOND = 1_000_000_000L;

    private final Traffic traffic = new Traffic();
    private final Sampler sampler = traffic.newSampler(new SplittableRandom(1));

    @ParameterizedTest
    @ValueSource(ints = {40, 4_000, 200_000})
    void aCallerWithEveryFourthRequestComesFirstWithItsRate(int perSecond) throws IOException {
        for (long request = 0; request < 8L * perSecond; request++) {
            boolean floods = request % 4 == 0;
            var sample = sampler.offer(floods ? "merchant:m" : "shopper:" + request, 0, request * SECOND / perSecond);
            if (sample != null) {
                sample.answered(floods ? 429 : 201, 1_000);
            }
        }

        JsonNode report = report(8 * SECOND);
        JsonNode first = report.at("/callers/0");
        assertThat(first.get("name").asText()).isEqualTo("merchant:m");
        assertThat(first.get("requests").asDouble() / 5).isCloseTo(perSecond / 4.0, withinPercentage(15));
        assertThat(first.get("refused")).isEqualTo(first.get("requests"));
        assertThat(report.get("callers").size()).isLessThanOrEqualTo(200);
        assertThat(report(14 * SECOND).get("callers")).isEmpty();
    }

    @Test
    void aRequestThatStillWaitsMakesItsShardSlow() throws IOException {
        assertThat(sampler.offer("shopper:ann", 3, SECOND)).isNotNull();

        assertThat(report(3 * SECOND).get("shards"))
                .hasToString("[{\"name\":\"3\",\"requests\":1,\"refused\":0,\"failed\":0,\"micros\":2000000}]");
    }

    private JsonNode report(long now) throws IOException {
        return new ObjectMapper().readTree(traffic.report(now));
    }
}
