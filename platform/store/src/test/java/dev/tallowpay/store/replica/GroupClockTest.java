package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupClockTest {
    private long own;
    private long passed;
    private long groupTime;
    private List<Integer> voters = List.of(1, 2, 3);
    private final GroupClock clock =
            new GroupClock(() -> own + passed, () -> passed * 1_000_000, () -> voters, () -> groupTime);

    @ParameterizedTest
    @CsvSource({
        "50000, 49990, 49980, 50000",
        "9000000, 50000, 49990, 50000",
        "5, 50000, 49990, 49990",
        "50000, 9000000, 49990, 50000"
    })
    void oneWrongClockOfThreeDoesNotCount(long own, long second, long third, long logged) {
        this.own = own;
        clock.hear(2, second, 0);
        clock.hear(3, third, 0);

        assertThat(clock.date(Batch.newBuilder()).getTimeMs()).isEqualTo(logged);
    }

    @Test
    void ofTwoThatDifferTheEarlierCounts() {
        own = 9_000_000;
        clock.hear(2, 50_000, 0);

        assertThat(clock.date(Batch.newBuilder()).getTimeMs()).isEqualTo(50_000);
    }

    @Test
    void aLeaderThatWakesStillKnowsThatItsClockIsWrong() {
        own = 9_000_000;
        clock.hear(2, 50_000, 0);
        clock.hear(3, 50_000, 0);

        assertThat(logAfter(60_000)).isEqualTo(110_000);
    }

    @Test
    void aTimeThatIsAheadOfTheClocksGoesOnUntilTheyCatchUp() {
        own = 50_000;
        groupTime = 60_000;

        assertThat(logAfter(0)).isEqualTo(60_000);
        for (int i = 0; i < 4_000; i++) {
            logAfter(1);
        }
        assertThat(groupTime).isEqualTo(62_000);
        assertThat(logAfter(26_000)).isEqualTo(80_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -40_000})
    void tenSecondsOfAWrongClockAreNeitherLoggedNorReported(long step) {
        own = 50_000;
        logAfter(0);
        own += step;
        for (int second = 0; second <= 10; second++) {
            assertThat(logAfter(second == 0 ? 0 : 1_000)).isEqualTo(50_000 + passed);
            assertThat(clock.ownMillis()).isEqualTo(groupTime);
        }
        own -= step;

        assertThat(logAfter(1_000)).isEqualTo(61_000);
        assertThat(logAfter(20_000)).isEqualTo(81_000);
    }

    @Test
    void aStepThatLastsIsTakenAndAnEntryThenSaysHowFarItsTimeIsAhead() {
        own = 3_650_000;
        logAfter(0);
        own = 50_000;
        logAfter(0);
        logAfter(11_000);

        Batch.Builder dated = clock.date(Batch.newBuilder().setFormat(KnownCommands.WARRANT_FORMAT));
        assertThat(dated.getTimeMs()).isGreaterThan(3_650_000);
        assertThat(dated.getTimeMs() - dated.getTimeAheadMs()).isEqualTo(61_000);
        assertThat(clock.date(Batch.newBuilder().setFormat(7)).getTimeAheadMs()).isZero();
    }

    @Test
    void twoWrongClocksOfFiveDoNotCountEvenIfFewOthersHaveBeenHeard() {
        voters = List.of(1, 2, 3, 4, 5);
        own = 9_000_000;
        clock.hear(2, 9_000_000, 0);
        assertThat(clock.isKnown()).isFalse();

        clock.hear(3, 50_000, 0);

        assertThat(clock.isKnown()).isTrue();
        assertThat(logAfter(0)).isEqualTo(50_000);
    }

    @Test
    void aLeapOfTheSteadyClockAloneMovesNoTime() {
        own = 50_000;
        clock.hear(2, 50_000, 0);
        clock.hear(3, 50_000, 0);
        logAfter(0);
        own -= 3_600_000;

        assertThat(logAfter(3_601_000)).isEqualTo(51_000);
    }

    @Test
    void aPauseThatTheSteadyClocksLeftOutDecidesNoRevocationAndNoOfferThatEndsInIt() {
        own = 50_000;
        clock.hear(2, 50_000, 0);
        clock.hear(3, 50_000, 0);
        own += 9_000;
        assertThat(clock.doubtMillis()).isEqualTo(9_000);
        clock.hear(2, 50_000, 9_000);
        clock.hear(3, 59_000, 0);

        assertThat(clock.isSettled()).isFalse();
        assertThat(clock.mustWait(command(Write.newBuilder().setRevoke(Names.shopper("ann")))))
                .isTrue();
        assertThat(Stream.of(49_000, 55_000, 60_000).map(endMs -> {
                    Write.Builder offered = Write.newBuilder();
                    offered.getCheckoutBuilder().getTermsBuilder().setExpiresMs(endMs);
                    return clock.mustWait(command(offered));
                }))
                .containsExactly(false, true, false);

        passed = 11_000;
        clock.hear(2, 70_000, 0);
        assertThat(logAfter(4_000)).isEqualTo(74_000);
        assertThat(clock.isSettled()).isTrue();
    }

    @Test
    void aStepOfTheLeaderAloneIsNoDoubtOnceTheOthersHaveBeenHeard() {
        own = 50_000;
        logAfter(0);
        own += 3_600_000;
        clock.hear(2, 50_000, 0);
        clock.hear(3, 50_000, 0);

        assertThat(clock.doubtMillis()).isZero();
    }

    private static byte[] command(Write.Builder write) {
        return dev.tallowpay.store.api.v4.Request.newBuilder()
                .setCommand(Command.newBuilder().setWrite(write))
                .build()
                .toByteArray();
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aStepForwardThatMostClocksKeepPassesForTime() {
        long dayMs = 86_400_000;
        logAfter(0);
        own = dayMs;
        for (int second = 0; second <= 15; second++) {
            clock.hear(2, clock.ownMillis(), clock.ownPendingMillis());
            clock.hear(3, passed, 0);
            logAfter(1_000);
        }

        assertThat(groupTime)
                .as("this known issue seems cured: holds of a day have not ended")
                .isGreaterThan(dayMs);
    }

    private long logAfter(long millis) {
        passed += millis;
        groupTime = Math.max(groupTime, clock.date(Batch.newBuilder()).getTimeMs());
        return groupTime;
    }
}
