package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowLinksTest {
    private static final long MILLIS = 1_000_000;

    /** The simulations of Raft show what becomes of a leader that is so starved. */
    @Test
    void aReplicaWhoseLinksAllLagCountsAsStarvedHoweverMuchTheyDo() {
        assertThat(delayMillis(60, 150)).isEqualTo(24);
        assertThat(delayMillis(900, 900, 900, 900)).isEqualTo(24);
    }

    @Test
    void itsFollowersAreNotBlamedForTheirLinksToIt() {
        assertThat(delayMillis(150, 2)).isZero();
    }

    @Test
    void oneLatePongOnEachLinkOrHavingNoPeersIsNoSign() {
        assertThat(delayMillis(45, 45)).isZero();
        assertThat(delayMillis()).isZero();
    }

    private static long delayMillis(long... lagsMillis) {
        return SlowLinks.delayNanos(LongStream.of(lagsMillis).map(lag -> lag * MILLIS)) / MILLIS;
    }
}
