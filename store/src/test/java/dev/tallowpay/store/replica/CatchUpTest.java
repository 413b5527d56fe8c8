package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long SECOND = 1_000_000_000;

    private final CatchUp catchUp = new CatchUp(100, 0);

    @Test
    void aReplicaThatHasHeardNoLeaderHasNotCaughtUp() {
        for (int second = 0; second < 10; second++) {
            assertThat(catchUp.ends(false, 100, 100, second * SECOND)).isFalse();
        }
    }

    @Test
    void endsOnceWithinASecondOfTheCommitsAndOnlyOnce() {
        assertThat(catchUp.ends(false, 1_000, 100, SECOND)).isFalse();
        assertThat(catchUp.ends(false, 1_100, 600, 2 * SECOND)).isFalse();
        assertThat(catchUp.ends(false, 1_200, 1_050, 3 * SECOND)).isFalse();
        assertThat(catchUp.ends(false, 1_300, 1_200, 4 * SECOND)).isTrue();
        assertThat(catchUp.ends(true, 1_400, 1_400, 5 * SECOND)).isFalse();
    }

    @Test
    void aLeaderIsWaitedForHoweverFarBehindItIs() {
        assertThat(catchUp.ends(true, 1_000, 100, 1)).isTrue();
    }

    @Test
    void aFollowerThatGainsNoGroundGetsEveryCpuAfterAMinute() {
        for (int second = 0; second < 60; second++) {
            assertThat(catchUp.ends(false, 1_000 + 100 * second, 100 + 100 * second, second * SECOND))
                    .isFalse();
        }
        assertThat(catchUp.ends(false, 7_000, 6_100, 60 * SECOND)).isTrue();
    }
}
