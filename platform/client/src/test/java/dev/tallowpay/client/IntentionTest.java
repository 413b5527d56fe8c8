package dev.tallowpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Welcome;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IntentionTest {
    private static final long SECOND = 1_000_000_000L;

    private final Random random = new Random(1);
    private final Intention write = new Intention(true, 4, 2, 0, 2 * SECOND, 90 * SECOND);

    @Test
    void returnsToTheSameGatewayExactlyWhenBooked() {
        assertThat(write.answered(Outcome.REFUSED, 89_000, "t", SECOND / 2)).isTrue();

        assertThat(write.gateway()).isEqualTo(2);
        assertThat(write.dueAt()).isEqualTo(89 * SECOND + SECOND / 2);
        assertThat(write.number()).isEqualTo(2);
        assertThat(write.ticket()).isEqualTo("t");
        assertThat(write.deadlineMillis(write.dueAt())).isEqualTo(500);
    }

    @Test
    void aCallThatBypassedASilentGatewayIsStillAFirstAttempt() {
        assertThat(write.unsent(Dial.BYPASSED, 15 * SECOND, 15 * SECOND, random))
                .isTrue();

        assertThat(write.number()).isEqualTo(1);
        assertThat(write.greetsFirst()).isFalse();
        assertThat(write.dueAt()).isEqualTo(15 * SECOND);
    }

    @Test
    void aRequestThatCrossedAGoAwayGoesAgainAsItWasButNotForEver() {
        for (int i = 0; i < 8; i++) {
            assertThat(write.unprocessed(0, i, random)).isTrue();
            assertThat(write.dueAt()).isEqualTo(i);
        }
        assertThat(write.number()).isEqualTo(1);

        write.unprocessed(0, 8, random);
        assertThat(write.greetsFirst()).isTrue();
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void oneThatWasHeldUpBeforeThatAsksForRoom() {
        write.unprocessed(2 * SECOND, 2 * SECOND, random);

        assertThat(write.greetsFirst()).isTrue();
    }

    @Test
    void givesUpWithoutATicketOrBeyondItsPatience() {
        assertThat(write.answered(Outcome.REFUSED, 100, null, 0)).isFalse();
        assertThat(write.answered(Outcome.REFUSED, 90_000, "t", 0)).isFalse();
        assertThat(write.answered(Outcome.REFUSED, 89_500, "t", SECOND * 2 / 5)).isFalse();
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void onlyASettledKeyClearsADoubt() {
        write.silent(2 * SECOND, random);
        write.answered(Outcome.REFUSED, 100, "t", 3 * SECOND);
        assertThat(write.outcome()).isEqualTo(Outcome.UNKNOWN);

        assertThat(write.answered(Outcome.NOT_APPLIED, 100, "t", 4 * SECOND)).isFalse();
        assertThat(write.outcome()).isEqualTo(Outcome.NOT_APPLIED);
    }

    @Test
    void aProxysAnswerToAWriteIsUnknownWhateverItsStatus() {
        assertThat(Outcome.of(true, 502, null)).isEqualTo(Outcome.UNKNOWN);
        assertThat(Outcome.of(true, 200, null)).isEqualTo(Outcome.UNKNOWN);
        assertThat(Outcome.of(false, 502, null)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void failingToConnectTriesEveryGatewayAtOnceAndThenWaits() {
        Set<Integer> tried = new HashSet<>();
        while (write.dueAt() == 0) {
            tried.add(write.gateway());
            assertThat(write.unreachable(0, random)).isTrue();
        }

        assertThat(tried).hasSize(4);
        assertThat(write.number()).isEqualTo(2);
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void afterAConnectTimeoutAsksAnotherGatewayAtOnceButOnlyOne() {
        write.unsent(Dial.TIMED_OUT, SECOND, SECOND, random);
        assertThat(write.dueAt()).isEqualTo(SECOND);
        assertThat(write.gateway()).isNotEqualTo(2);
        assertThat(write.greetsFirst()).isTrue();

        write.unsent(Dial.TIMED_OUT, SECOND, 2 * SECOND, random);
        assertThat(write.dueAt()).isGreaterThan(2 * SECOND);
        assertThat(write.number()).isEqualTo(2);
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void aGreetingThatUsedUpThePatienceIsFollowedByNoAttempt() {
        write.unsent(Dial.OPENED, SECOND, SECOND, random);
        long giveUpAt = SECOND + write.patienceNanos(SECOND);

        assertThat(write.greeted(Welcome.ROOM, giveUpAt - SECOND / 4, random)).isTrue();
        assertThat(write.greeted(Welcome.ROOM, giveUpAt - SECOND / 50, random)).isFalse();
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void afterALateConnectionAsksForRoomAtOnceAndOnlyOnce() {
        assertThat(write.isLate(SECOND / 2)).isFalse();
        assertThat(write.isLate(SECOND)).isTrue();

        assertThat(write.unsent(Dial.OPENED, SECOND, SECOND, random)).isTrue();
        assertThat(write.greetsFirst()).isTrue();
        assertThat(write.dueAt()).isEqualTo(SECOND);

        write.greeted(Welcome.ROOM, 2 * SECOND, random);
        assertThat(write.greetsFirst()).isFalse();
        assertThat(write.dueAt()).isEqualTo(2 * SECOND);
        assertThat(write.isLate(SECOND)).isFalse();
        assertThat(write.outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void afterSilenceSendsOnlyWhenAGatewayHasRoom() {
        write.silent(2 * SECOND, random);
        for (Welcome welcome : List.of(Welcome.NONE, Welcome.NO_ROOM)) {
            assertThat(write.greeted(welcome, 3 * SECOND, random)).isTrue();
            assertThat(write.greetsFirst()).isTrue();
        }

        assertThat(write.greeted(Welcome.ROOM, 4 * SECOND, random)).isTrue();

        assertThat(write.greetsFirst()).isFalse();
        assertThat(write.dueAt()).isEqualTo(4 * SECOND);
        assertThat(write.number()).isEqualTo(2);
    }

    @Test
    void fallsBackOnTheFullSpanWhereNothingSaysWhetherThereIsRoom() {
        Intention hasty = new Intention(true, 4, 2, 0, 2 * SECOND, 25 * SECOND);
        hasty.silent(0, random);
        long asksAt = hasty.dueAt();

        hasty.greeted(Welcome.UNSAID, asksAt, random);

        assertThat(hasty.greetsFirst()).isFalse();
        assertThat(hasty.dueAt()).isBetween(3 * asksAt - 10, 3 * asksAt + 10);
    }

    @Test
    void afterSilenceStaysUntilTheGatewayHasSaidNothingForFourteenSeconds() {
        write.silent(2 * SECOND, random);
        write.greeted(Welcome.NONE, 13 * SECOND, random);
        assertThat(write.gateway()).isEqualTo(2);

        write.greeted(Welcome.NONE, 14 * SECOND, random);
        assertThat(write.gateway()).isNotEqualTo(2);
    }

    @Test
    void aClosedConnectionCostsLittleTimeAndOnlyAnOldAttemptAsksForRoom() {
        long milli = 1_000_000;
        var random = new SplittableRandom(1);
        var young = new Intention(true, 2, 0, 0, 2_000 * milli, 30_000 * milli);
        var old = new Intention(true, 2, 0, 0, 2_000 * milli, 30_000 * milli);

        assertThat(young.disconnected(10 * milli, 10 * milli, random)).isTrue();
        assertThat(old.disconnected(400 * milli, 400 * milli, random)).isTrue();

        assertThat(young.gateway()).isEqualTo(1);
        assertThat(young.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(young.greetsFirst()).isFalse();
        assertThat(young.dueAt()).isBetween(10 * milli, 85 * milli);
        assertThat(old.greetsFirst()).isTrue();
        assertThat(old.dueAt()).isEqualTo(400 * milli);
        young.disconnected(10 * milli, 100 * milli, random);
        assertThat(young.greetsFirst()).as("the second time").isTrue();
    }

    @Test
    void aYoungAttemptThatIsCutOffAsksForRoomAndSoonAsksAgain() {
        long milli = 1_000_000;
        var call = new Intention(true, 2, 0, 0, 2_000 * milli, 30_000 * milli);

        call.disconnected(50 * milli, 50 * milli, random);
        assertThat(call.greetsFirst()).isTrue();
        assertThat(call.dueAt()).isBetween(50 * milli, 425 * milli);

        call.greeted(Welcome.NO_ROOM, 500 * milli, random);
        assertThat(call.dueAt()).isBetween(500 * milli, 1_700 * milli);
    }
}
