package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpreadingTest {
    private int cores = 8;
    private final Spreading spreading = new Spreading(IoThreads.DEFAULT, () -> cores);

    private long periodsSpread(int periods, double load, boolean moving) {
        return IntStream.range(0, periods)
                .filter(_ -> spreading.wanted(load, moving))
                .count();
    }

    @Test
    void helpersAreUsedFromWhenTheLoopIsFullUntilOneCoreWouldDo() {
        assertThat(periodsSpread(100, 0.7, false)).isZero();
        assertThat(periodsSpread(1, 0.95, false)).isOne();
        assertThat(periodsSpread(100, 2, false)).isEqualTo(100);
        assertThat(periodsSpread(100, 0.7, false)).isZero();
    }

    @Test
    void notWhileTheProcessIsConfinedToOneCore() {
        cores = 1;
        assertThat(periodsSpread(100, 1, false)).isZero();

        cores = 2;
        assertThat(periodsSpread(1, 1, false)).isOne();
    }

    @Test
    void underAQuotaOfOneCoreTheyAreSeldomTried() {
        assertThat(periodsSpread(1_000, 1, false)).isBetween(10L, 25L);
    }

    @Test
    void theyAreNotJudgedBeforeTheConnectionsHaveMoved() {
        assertThat(periodsSpread(100, 1, true)).isEqualTo(100);
    }
}
