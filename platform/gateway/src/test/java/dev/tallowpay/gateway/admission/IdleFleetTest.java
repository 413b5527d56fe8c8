package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.rpc.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleFleetTest {
    private static final int GATEWAYS = 16;

    /** Each gateway has six neighbours. */
    private static final int MESSAGES_PER_TICK = 6 * GATEWAYS;

    private final SplittableRandom random = new SplittableRandom(7);
    private final EdgeBench bench = new EdgeBench(GATEWAYS);
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void aFleetWhoseTrafficHasEndedSendsInTwoTicksOfFifty() {
        load(0, 10, 1_000);

        assertThat(messagesBetween(151, 161)).isBetween(2L * MESSAGES_PER_TICK, 4L * MESSAGES_PER_TICK);
    }

    @Test
    void trafficAtOneGatewayWakesThemAll() {
        for (long at = 21 * SECOND; at < 24 * SECOND; at += SECOND / 20) {
            bench.at(at, () -> checkOut(0));
        }

        assertThat(messagesBetween(22, 23)).isEqualTo(10 * MESSAGES_PER_TICK);
    }

    @Test
    void soDoesAGatewayThatStarts() {
        bench.runUntil(21 * SECOND);
        bench.restart(3);

        assertThat(messagesBetween(22, 23)).isEqualTo(10 * MESSAGES_PER_TICK);
    }

    @Test
    void itsQuietIsNotTakenForASilenceWhenLoadComesAndGrows() {
        load(22, 30, 1_000);
        load(30, 32, 4_000);
        bench.runUntil(32 * SECOND);

        assertThat(replies).hasSize(16_000).hasOnlyElementsOfType(Reply.Answer.class);
    }

    @Test
    void aGatewayThatFrozeWhileIdleIsMissedOnceLoadComes() {
        bench.runUntil(21 * SECOND);
        bench.pause(GATEWAYS - 1);
        load(22, 30, 1_000);
        load(30, 31, 500);
        load(31, 32, 1_500);
        bench.runUntil(32 * SECOND);

        assertThat(Arrays.stream(bench.forwarded, 310, 320).sum()).isBetween(900, 1_200);
    }

    @Test
    void whileAllAreIdleTheySkipMostTicksAndSoSaveSeldom() {
        bench.runUntil(30 * SECOND);
        long before = bench.saves;
        bench.runUntil(130 * SECOND);

        assertThat((bench.saves - before) / GATEWAYS)
                .as("one in ten ticks, of 1,000")
                .isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 203, 224, 249})
    void aGatewayThatFreezesWhileAllStayIdleIsUnfitAfterThreeReportsTime(int tenths) {
        List<Health> all = bench.judgeGateways();
        bench.runUntil(tenths * SECOND / 10);
        bench.pause(GATEWAYS - 1);

        bench.runUntil(29 * SECOND);
        assertThat(all.getFirst().view().unfit()).isEmpty();
        bench.runUntil(35 * SECOND + SECOND / 2);
        assertThat(all.subList(0, GATEWAYS - 1))
                .allMatch(health -> health.view().unfit().equals(Set.of(GATEWAYS - 1)));
    }

    @Test
    void anIdleGatewayThatIsDrainedSaysSoAtItsNextTickAndIsFitAgainAfterwards() {
        Health health = bench.judgeGateways().getFirst();
        bench.runUntil(22 * SECOND);
        health.drained(true);
        bench.runUntil(22 * SECOND + SECOND / 5);
        assertThat(health.view().fit()).isFalse();

        health.drained(false);
        bench.runUntil(24 * SECOND + SECOND / 2);
        assertThat(health.view().fit()).isTrue();
    }

    private void load(int fromSecond, int toSecond, int perSecond) {
        for (long at = fromSecond * SECOND; at < toSecond * SECOND; at += SECOND / perSecond) {
            bench.at(at, () -> checkOut(random.nextInt(GATEWAYS - 1)));
        }
    }

    private void checkOut(int gateway) {
        bench.checkOut(gateway, random.nextLong(), 0, 0, null, verdict -> replies.add(verdict.reply()));
    }

    private long messagesBetween(int fromSecond, int toSecond) {
        bench.runUntil(fromSecond * SECOND);
        long before = bench.messages;
        bench.runUntil(toSecond * SECOND);
        return bench.messages - before;
    }
}
