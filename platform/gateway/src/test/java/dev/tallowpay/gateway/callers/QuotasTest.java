package dev.tallowpay.gateway.callers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotasTest {
    private static final String CALLER = "merchant:m";
    private static final int LIMIT = 200;
    private static final int SECONDS = 30;
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "3, 1", "40, 0", "40, 0.9"})
    void aFloodGetsItsLimitHoweverItIsSpread(int gateways, double shareOfTheFirst) {
        int[] admitted = run(gateways, shareOfTheFirst, 25 * LIMIT).admitted();

        for (int second = 5; second < SECONDS; second += 5) {
            assertThat(Arrays.stream(admitted, second, second + 5).average().orElseThrow())
                    .isBetween(0.85 * LIMIT, 1.15 * LIMIT);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "3, 1", "40, 0", "40, 0.9"})
    void aCallerUnderItsLimitIsNeverRefused(int gateways, double shareOfTheFirst) {
        assertThat(run(gateways, shareOfTheFirst, 0.8 * LIMIT).refused()).isZero();
    }

    @Test
    void zeroBlocksOnlyThatCallerAndUntilItIsLifted() {
        Quotas quotas = new Quotas();
        quotas.use(Map.of(CALLER, 0));

        assertThat(quotas.take(CALLER, 0)).isPositive();
        assertThat(quotas.take("shopper:m", 0)).isZero();
        quotas.use(Map.of());
        assertThat(quotas.take(CALLER, 0)).isZero();
    }

    @Test
    void theWaitIsEnoughAndAnotherViewDoesNotRefillTheBucket() {
        Quotas quotas = new Quotas();
        quotas.use(Map.of(CALLER, 1));
        long now = -5_000 * MILLI;
        assertThat(List.of(quotas.take(CALLER, now), quotas.take(CALLER, now))).containsOnly(0L);
        quotas.use(Map.of(CALLER, 1, "shopper:ann", 5));

        long wait = quotas.take(CALLER, now);
        assertThat(wait).isEqualTo(1_000 * MILLI);
        assertThat(quotas.take(CALLER, now + wait)).isZero();
    }

    /** Expected to fail: see journal/bugs/limit-bursts-at-each-gateway.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void afterARestEachGatewayStillGrantsAWholeBurst() {
        List<Quotas> fleet = Stream.generate(Quotas::new).limit(8).toList();
        fleet.forEach(quotas -> quotas.use(Map.of(CALLER, 4)));

        long admitted = IntStream.range(0, 64)
                .filter(request -> fleet.get(request % 8).take(CALLER, 0) == 0)
                .count();

        assertThat(admitted).as("this known issue seems cured").isGreaterThan(12);
    }

    private record Outcome(int[] admitted, int refused) {}

    private static Outcome run(int gateways, double shareOfTheFirst, double perSecond) {
        List<Quotas> fleet = Stream.generate(Quotas::new).limit(gateways).toList();
        fleet.forEach(quotas -> quotas.use(Map.of(CALLER, LIMIT)));
        var random = new SplittableRandom(1);
        int[] admitted = new int[SECONDS];
        int refused = 0;
        double dueMillis = 0;
        for (int millis = 0; millis < 1_000 * SECONDS; millis++) {
            for (; dueMillis <= millis; dueMillis += random.nextExponential() * 1_000 / perSecond) {
                Quotas gateway = fleet.get(random.nextDouble() < shareOfTheFirst ? 0 : random.nextInt(gateways));
                if (gateway.take(CALLER, millis * MILLI) == 0) {
                    admitted[millis / 1_000]++;
                } else {
                    refused++;
                }
            }
            for (int origin = 0; origin < gateways; origin++) {
                if (millis % 100 == 100 * origin / gateways) {
                    tell(fleet, origin, millis * MILLI);
                }
            }
        }
        return new Outcome(admitted, refused);
    }

    private static void tell(List<Quotas> fleet, int origin, long now) {
        ByteBuffer news = fleet.get(origin).news();
        for (int other = 0; other < fleet.size(); other++) {
            if (other != origin) {
                fleet.get(other).hear(news.duplicate(), now);
            }
        }
    }
}
