package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private Duration now = Duration.ZERO;
    private final Patience patience = new Patience(() -> now.toNanos(), nanos -> now = now.plusNanos(nanos));

    @Test
    void anyNumberOfFailuresWithinAMinuteCostsOnlyTime() throws IOException {
        assertThat(patience.repeat(() -> failBefore(Duration.ofSeconds(59)))).hasSeconds(59);
    }

    @Test
    void thenItGivesUpWithTheLastOfThem() {
        assertThatThrownBy(() -> patience.repeat(() -> failBefore(Duration.ofHours(1))))
                .hasMessage("refused at PT1M");
    }

    @Test
    void aCopyThatFailsAfterAnHourIsTriedAgain() throws IOException {
        Duration ended = patience.repeat(() -> patience.uncounted(() -> {
            now = now.plusHours(1);
            return failBefore(Duration.ofHours(3));
        }));

        assertThat(ended.toHours()).isEqualTo(3);
    }

    @Test
    void theFourthCopyThatFailsIsTheLast() {
        assertThatThrownBy(() -> patience.repeat(() -> patience.uncounted(() -> {
                    now = now.plusHours(1);
                    throw new IOException("No space left on device");
                })))
                .hasMessage("No space left on device");
        assertThat(now.toHours()).isEqualTo(4);
    }

    @Test
    void whatNeedsAnOperatorIsToldAtOnce() {
        assertThatThrownBy(() -> patience.repeat(() -> {
                    throw new LastingFailure("lost history");
                }))
                .hasMessage("lost history");
        assertThat(now).isZero();
    }

    @Test
    void anElectionAfterAnHourOfWorkCostsOnlyTime() throws IOException {
        Duration elected = Duration.ofHours(1).plusSeconds(59);

        assertThat(patience.acrossElections(() -> leaderlessFromAnHourTo(elected)))
                .isEqualTo(elected);
    }

    @Test
    void aLeaderIsAwaitedForAMinute() {
        assertThatThrownBy(() -> patience.acrossElections(() -> leaderlessFromAnHourTo(Duration.ofDays(1))))
                .isInstanceOf(LeaderFailure.class);
        assertThat(now).hasMinutes(61);
    }

    @Test
    void whatNoElectionMendsIsToldAtOnce() {
        assertThatThrownBy(() -> patience.acrossElections(() -> failBefore(Duration.ofSeconds(1))))
                .hasMessage("refused at PT0S");
    }

    private Duration leaderlessFromAnHourTo(Duration end) throws IOException {
        now = now.isZero() ? Duration.ofHours(1) : now;
        if (now.compareTo(end) < 0) {
            throw new LeaderFailure(0);
        }
        return now;
    }

    private Duration failBefore(Duration end) throws IOException {
        if (now.compareTo(end) < 0) {
            throw new IOException("refused at " + now);
        }
        return now;
    }
}
