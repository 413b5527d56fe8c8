package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long SECOND = 1_000_000_000;

    private final List<Boolean> background = new ArrayList<>();
    private final CatchUp catchUp = new CatchUp(100, 990, 100 << 20, 0, background::add);

    @Test
    void aFollowerHasEveryCpuUntilTheShardTakesWrites() {
        for (int second = 0; second < 10; second++) {
            catchUp.update(false, second < 5 ? 100 : 1_000, second < 8 ? 100 : 1_000, second * SECOND);
        }
        assertThat(background).isEmpty();

        catchUp.update(false, 1_001, 1_000, 10 * SECOND);
        assertThat(background).containsExactly(true);
    }

    @Test
    void endsOnceWithinASecondOfTheCommitsAndOnlyOnce() {
        catchUp.update(false, 1_000, 100, SECOND);
        catchUp.update(false, 1_100, 600, 2 * SECOND);
        catchUp.update(false, 1_200, 1_050, 3 * SECOND);
        assertThat(background).containsExactly(true);

        catchUp.update(false, 1_300, 1_200, 4 * SECOND);
        assertThat(background).containsExactly(true, false);

        catchUp.update(false, 9_000, 1_200, 5 * SECOND);
        assertThat(background).containsExactly(true, false);
    }

    @Test
    void aLeaderIsWaitedForHoweverFarBehindItIs() {
        catchUp.update(false, 1_000, 100, 1);
        catchUp.update(false, 1_001, 100, 2);
        catchUp.update(true, 1_001, 100, 3);
        assertThat(background).containsExactly(true, false);
    }

    @Test
    void afterItsWholeGroupWasDownAFollowerAppliesOnlyATrickleForTwelveSeconds() {
        catchUp.update(false, 1_000, 100, SECOND);
        catchUp.update(false, 5_000, 110, 10 * SECOND);

        assertThat(catchUp.rests(512 << 10, 10 * SECOND)).isFalse();
        assertThat(catchUp.rests(1 << 20, 10 * SECOND)).isTrue();
        assertThat(catchUp.rests(2 << 20, 12 * SECOND)).isFalse();
    }

    @Test
    void aFollowerWithAShortLogDoesNotRest() {
        var young = new CatchUp(100, 990, 1 << 20, 0, background::add);
        young.update(false, 1_000, 100, SECOND);
        assertThat(young.rests(2 << 20, SECOND)).isFalse();
    }

    @Test
    void anElectionEndsTheRest() {
        catchUp.update(false, 1_000, 100, SECOND);
        catchUp.update(true, 1_001, 110, 2 * SECOND);
        assertThat(catchUp.rests(2 << 20, 2 * SECOND)).isFalse();
    }

    /** The next step of a rolling restart may make it the leader. */
    @Test
    void aFollowerWhoseGroupServedWithoutItDoesNotRest() {
        catchUp.update(false, 1_100, 100, SECOND);
        assertThat(catchUp.rests(2 << 20, SECOND)).isFalse();
    }

    @Test
    void aFollowerThatGainsGroundStaysInTheBackground() {
        for (int second = 0; second <= 90; second++) {
            catchUp.update(false, 2_000 + 100 * second, 100 + 110 * second, second * SECOND);
        }
        assertThat(background).containsExactly(true);
    }

    @Test
    void aFollowerThatGainsNoGroundGetsEveryCpuAfterAMinute() {
        for (int second = 0; second < 60; second++) {
            catchUp.update(false, 1_000 + 100 * second, 100 + 100 * second, second * SECOND);
        }
        assertThat(background).containsExactly(true);

        catchUp.update(false, 7_000, 6_100, 60 * SECOND);
        assertThat(background).containsExactly(true, false);
    }
}
