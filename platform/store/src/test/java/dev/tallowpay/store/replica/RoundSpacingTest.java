package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Beat;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundSpacingTest {
    private static final long MILLI = 1_000_000;

    private long clock;

    @Test
    void fortyShardsOnOneMachineTake75RoundsASecondEach() {
        RoundSpacing spacing = spacing(120, index -> "127.0.0." + (1 + index));

        assertThat(spacing.nanosAfter(1, 1)).isEqualTo(1_000 * MILLI / 75);
        assertThat(spacing.nanosAfter(1_000, 1)).isEqualTo(1_000 * MILLI / 75);
    }

    @Test
    void spreadOverMachinesTheyWaitOnlyForACrowd() {
        RoundSpacing spacing = spacing(120, index -> "192.0.2." + index % 40);

        assertThat(spacing.nanosAfter(1, 1)).isEqualTo(MILLI);
        assertThat(spacing.nanosAfter(1_000, 1)).isEqualTo(3 * MILLI);
    }

    @Test
    void aCrowdWaitsLongerWhereOneMachinePaysForAllSyncs() {
        assertThat(spacing(6, _ -> "127.0.0.1").nanosAfter(1_000, 1)).isEqualTo(8 * MILLI);
    }

    @Test
    void withCpuToSpareOnlyACrowdWaits() {
        RoundSpacing spacing = spacing(6, _ -> "127.0.0.1");

        assertThat(spacing.nanosAfter(2, 0)).isZero();
        assertThat(spacing.nanosAfter(1_000, 0)).isEqualTo(MILLI);
        assertThat(spacing.nanosAfter(1_000, 0.5)).isEqualTo(2 * MILLI);
    }

    @ParameterizedTest(name = "{0} a millisecond, of {1} callers: {2} ms")
    @CsvSource({"10, 1000, 1", "30, 1000, 4", "30, 30, 2", "30, 60, 3"})
    void aRoundWaitsWhileCallersKeepComingInNumbers(int perMilli, int callers, int millis) {
        RoundSpacing spacing = spacing(6, _ -> "127.0.0.1");

        assertThat(round(spacing, perMilli, callers)).isEqualTo(millis);
    }

    @Test
    void callersWhoAllWaitAreSeldomWaitedFor() {
        RoundSpacing spacing = spacing(6, _ -> "127.0.0.1");

        assertThat(IntStream.range(0, 100).map(_ -> round(spacing, 30, 30)).sum())
                .isBetween(100, 106);
        assertThat(IntStream.range(0, 40).map(_ -> round(spacing, 30, 1000)).toArray())
                .endsWith(4, 4, 4);
        assertThat(round(spacing, 30, 30)).isEqualTo(2);
    }

    /** Returns the milliseconds until it begins. */
    private int round(RoundSpacing spacing, int perMilli, int callers) {
        int millis = 0;
        int waiting = 0;
        do {
            for (int i = 0; i < perMilli && waiting < callers; i++, waiting++) {
                spacing.countRequest();
            }
            clock += MILLI;
            millis++;
        } while (spacing.nanosToWait(clock) > 0);
        spacing.beginRound(clock, 0);
        return millis;
    }

    @Test
    void onABeatACrowdHasOneRoundInEachAndALoneCallerIgnoresIt() {
        Beat beat = new Beat(Duration.ofMillis(10), Tier.STORE);
        RoundSpacing spacing = spacing(6, _ -> "127.0.0.1", beat);
        spacing.countRequest();
        spacing.beginRound(0, 1);
        spacing.countRequest();
        assertThat(spacing.nanosToWait(MILLI)).isZero();
        assertThat(spacing.maySpareAFollower(1, MILLI)).isFalse();

        IntStream.range(0, 50).forEach(_ -> spacing.countRequest());
        spacing.beginRound(13 * MILLI, 1);
        spacing.countRequest();

        long due = beat.nextAfter(13 * MILLI);
        assertThat(spacing.nanosToWait(14 * MILLI)).isEqualTo(due - 14 * MILLI);
        assertThat(spacing.nanosToWait(due)).isZero();
        assertThat(spacing.maySpareAFollower(1, due)).isTrue();
        assertThat(spacing.maySpareAFollower(52, due))
                .as("the last round is late")
                .isFalse();
    }

    private static RoundSpacing spacing(int replicas, IntFunction<String> address) {
        return spacing(replicas, address, Beat.none());
    }

    private static RoundSpacing spacing(int replicas, IntFunction<String> address, Beat beat) {
        List<Peer> peers = IntStream.range(0, replicas)
                .mapToObj(index -> new Peer(
                        Tier.STORE, index, new InetSocketAddress(InetAddress.ofLiteral(address.apply(index)), 1)))
                .toList();
        return new RoundSpacing(new Roster(peers), peers.getFirst(), beat, 0);
    }
}
