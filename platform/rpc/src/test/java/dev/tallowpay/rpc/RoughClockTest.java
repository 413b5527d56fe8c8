package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoughClockTest {
    private long now = 5;
    private final RoughClock clock = new RoughClock(() -> now);

    @Test
    void aPauseLeavesOnlyAFewUsesWithTheOldTime() {
        assertThat(clock.nanos()).isEqualTo(5);
        now = 9;

        assertThat(LongStream.generate(clock::nanos).limit(32))
                .isSorted()
                .startsWith(5L)
                .endsWith(9L);
    }

    @Test
    void aPauseThatTheWallClockShowsLeavesNoUseWithTheOldTime() {
        assertThat(clock.nanosWithin(100)).isEqualTo(5);
        now = 9;
        assertThat(clock.nanosWithin(100)).isEqualTo(5);

        assertThat(clock.nanosWithin(101)).isEqualTo(9);
        now = 12;
        assertThat(clock.nanosWithin(50)).isEqualTo(12);
    }

    @Test
    void anExpiredReadingIsNotUsedAgain() {
        assertThat(clock.nanos()).isEqualTo(5);
        now = 9;
        clock.expire();

        assertThat(clock.nanos()).isEqualTo(9);
    }
}
