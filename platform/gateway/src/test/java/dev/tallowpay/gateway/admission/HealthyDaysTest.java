package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A healthy cluster loses no checkout that is truly dated, whatever the shape of the traffic, and keeps the bound.
 * {@code -Dsim.first=SEED -Dsim.seeds=N} plays other days, and {@code -Dsim.trace=true} prints each.
 */
class HealthyDaysTest {
    private static final long FIRST = Long.getLong("sim.first", 1);
    private static final long COUNT = Long.getLong("sim.seeds", 30);

    @Test
    void noDatedCheckoutIsLost() {
        List<String> failures = LongStream.range(FIRST, FIRST + COUNT)
                .parallel()
                .mapToObj(seed -> failureOf(Day.of(seed)))
                .filter(failure -> !failure.isEmpty())
                .toList();

        assertThat(failures).isEmpty();
    }

    /** Expected to fail: see journal/healthy-days.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aQueueThatWrongClocksBeganStillPassesTheBound() {
        assertThat(play(Day.of(48)).broken()).as("this known issue seems cured").isEqualTo("behind ");
    }

    @ParameterizedTest
    @ValueSource(longs = {710116, 710123, 710194})
    void pollsOnATimerCostLightPaymentsNoDatedCheckout(long seed) {
        assertThat(play(Day.of(seed)).lostDatedCheckouts()).isZero();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(play(Day.of(FIRST)).toString()).isEqualTo(play(Day.of(FIRST)).toString());
    }

    private static String failureOf(Day day) {
        SimulatedDay.Result result = play(day);
        if (Boolean.getBoolean("sim.trace")) {
            System.out.printf("%s%n%s%n", day, result);
        }
        if (result.broken().isEmpty()) {
            return "";
        }
        Day least = reduced(day, result.broken());
        return ("Broken: %s%nWith the streams that it needs: %s%n%s%nReplay: mvn -pl platform/gateway -am test"
                        + " -Dtest=HealthyDaysTest -Dsurefire.failIfNoSpecifiedTests=false -Dsim.first=%s -Dsim.seeds=1%n%n")
                .formatted(result.broken(), least, play(least), day.seed());
    }

    /** Leaves out each stream without which the day fails in the same way. */
    private static Day reduced(Day day, String broken) {
        Day least = day;
        for (Day.Stream stream : day.streams().reversed()) {
            Day fewer = least.without(stream);
            least = play(fewer).broken().equals(broken) ? fewer : least;
        }
        return least;
    }

    private static SimulatedDay.Result play(Day day) {
        return new SimulatedDay(day).run();
    }
}
