package dev.tallowpay.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final long SECOND = 1_000_000_000;

    /** Nothing for a second, a climb to 20,000 a second over the next, and a step down to 1,000. */
    private static final Rate RATE = new Rate(List.of(
            new Rate.Point(Duration.ofSeconds(1), 0),
            new Rate.Point(Duration.ofSeconds(2), 20_000),
            new Rate.Point(Duration.ofSeconds(2), 1_000)));

    private static List<Long> moments(long askEveryNanos) {
        Schedule schedule = new Schedule(0, RATE::perSecondAt, new SplittableRandom(1));
        List<Long> moments = new ArrayList<>();
        for (long now = 0; now <= 12 * SECOND; now += askEveryNanos) {
            for (long at = schedule.next(now); at != Schedule.NOT_YET; at = schedule.next(now)) {
                assertThat(at).isBetween(now - askEveryNanos, now);
                moments.add(at);
            }
        }
        return moments;
    }

    @Test
    void aRateWithAPeriodBeginsAgain() {
        Rate rising = new Rate(
                List.of(new Rate.Point(Duration.ZERO, 0), new Rate.Point(Duration.ofSeconds(4), 400)),
                Duration.ofSeconds(5));

        assertThat(rising.perSecondAt(Duration.ofMillis(9_500).toNanos())).isEqualTo(400);
        assertThat(rising.perSecondAt(Duration.ofSeconds(11).toNanos())).isEqualTo(100);
    }

    @Test
    void arrivalsFollowTheRate() {
        List<Long> moments = moments(1_000_000);
        assertThat(moments.getFirst()).isGreaterThan(SECOND);
        assertThat(moments.stream().filter(at -> at < 2 * SECOND).count()).isCloseTo(10_000, withinPercentage(3));
        assertThat(moments.stream().filter(at -> at >= 2 * SECOND).count()).isCloseTo(10_000, withinPercentage(3));
    }

    @Test
    void aLateGeneratorPlansTheSameArrivals() {
        assertThat(moments(3 * SECOND)).isEqualTo(moments(300_000));
    }
}
