package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways behind a balancer, which sends each request to one that listens. */
class HandoverTest {
    private static final int PER_SECOND = 500;
    private static final int MARKED = 1;
    private static final int UNMARKED = 0;
    private static final long PATIENCE = 30 * SECOND;

    private final SplittableRandom random = new SplittableRandom(1);
    private final EdgeBench bench = new EdgeBench(2);
    private int stopped = -1;
    private int markedRefusals;

    /** Nothing is sent for 0.3 s from then. */
    private long hiccupFrom = -SECOND;

    @Test
    void restartsInTurnRefuseNoFirstAttempt() {
        send(MARKED, 0, 60);
        for (int turn = 0; turn < 4; turn++) {
            restart(turn % 2, 10 + 12 * turn, 17 + 12 * turn);
        }
        bench.runUntil(60 * SECOND);

        assertThat(markedRefusals).isZero();
    }

    /** The balancer moves half of the traffic at 10 s, and back at 20 s. */
    @ParameterizedTest
    @ValueSource(ints = {14_500, 16_000, 19_000, 19_900, 20_100})
    void norDoesOneUnderTheCeilingThatAHiccupHasLeft(int hiccupMillis) {
        hiccupFrom = hiccupMillis * SECOND / 1000;
        send(MARKED, 0, 35);
        bench.at(10 * SECOND, () -> {
            stopped = 0;
            bench.stop(0);
        });
        bench.at(14 * SECOND, () -> bench.start(0));
        bench.at(20 * SECOND, () -> stopped = -1);
        bench.runUntil(35 * SECOND);

        assertThat(markedRefusals).isZero();
    }

    /** Expected to fail: see journal/bugs/clients-nginx-rolling-restart-loses.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aStopStillRefusesThoseWhoWaitForTheCeiling() {
        hiccupFrom = 9 * SECOND;
        send(MARKED, 0, 15);
        restart(0, 10, 17);
        bench.runUntil(15 * SECOND);

        assertThat(markedRefusals)
                .as("this known issue seems cured")
                .isPositive()
                .as("it has grown")
                .isLessThan(20);
    }

    @Test
    void unmarkedRequestsThatComeOnTopAfterARestartAreHeldAndMarkedOnesPass() {
        send(MARKED, 0, 20);
        restart(0, 10, 17);
        send(UNMARKED, 17, 20);
        bench.runUntil(20 * SECOND);

        assertThat(markedRefusals).isZero();
        assertThat(forwarded(17, 20)).isLessThan((int) (3 * 1.2 * PER_SECOND));
    }

    @Test
    void soAreTheRetriesOfCallersWhoKnowOnlyTheGatewayThatStopped() {
        send(MARKED, 0, 20);
        send(UNMARKED, 0, 10);
        restart(0, 10, 17);
        send(UNMARKED, 17, 20);
        send(UNMARKED, 17, 20);
        bench.runUntil(20 * SECOND);

        assertThat(markedRefusals).isZero();
        assertThat(forwarded(17, 20)).isLessThan((int) (3 * 1.2 * 2 * PER_SECOND));
    }

    @Test
    void lateCopiesAfterACutAreStillHeldWhenARestartFollows() {
        send(MARKED, 0, 10);
        send(MARKED, 14, 20);
        restart(0, 15, 17);
        send(MARKED, 15, 17);
        bench.runUntil(20 * SECOND);

        assertThat(forwarded(15, 17)).isLessThan((int) (2 * 1.2 * PER_SECOND));
    }

    /** Nobody served meanwhile, so a balancer may have kept requests waiting. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1000})
    void lateCopiesAreHeldAfterAllGatewaysWereAway(int secondOneLaterMillis) {
        send(MARKED, 0, 10);
        bench.at(10 * SECOND, () -> List.of(0, 1).forEach(bench::stop));
        bench.at(14 * SECOND - SECOND / 2, () -> bench.start(0));
        bench.at(14 * SECOND, () -> stopped = 1);
        long secondOneBack = 14 * SECOND + secondOneLaterMillis * SECOND / 1000 + 1;
        bench.at(secondOneBack - SECOND / 2, () -> bench.start(1));
        bench.at(secondOneBack, () -> stopped = -1);
        send(MARKED, 14, 20);
        send(MARKED, 15, 17);
        bench.runUntil(20 * SECOND);

        assertThat(forwarded(15, 17)).isLessThan((int) (2 * 1.2 * PER_SECOND));
    }

    /** They call in a closed loop, so no first attempt comes until they are through. */
    @Test
    void theFewCallsThatAStopCutsOffAreTakenAtOnceByAnotherGateway() {
        send(MARKED, 0, 10);
        restart(0, 10, 17);
        bench.runUntil(10 * SECOND + SECOND / 50);
        List<Reply> replies = new ArrayList<>();
        for (int call = 0; call < 16; call++) {
            boolean asks = call % 2 == 0;
            if (!asks || bench.promiseRoom(1, 77)) {
                bench.checkOut(1, 77, random.nextLong(), 2, PATIENCE, null, verdict -> replies.add(verdict.reply()));
            }
        }
        bench.runUntil(11 * SECOND);

        assertThat(replies).hasSize(16).hasOnlyElementsOfType(Reply.Answer.class);
    }

    @Test
    void aCrowdThatAsksForRoomAfterAStopGetsLittleMore() {
        send(MARKED, 0, 10);
        restart(0, 10, 17);
        bench.runUntil(10 * SECOND + SECOND / 50);

        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> bench.promiseRoom(1, random.nextLong()))
                        .count())
                .isLessThan(30);
    }

    private int forwarded(int fromS, int toS) {
        return IntStream.range(10 * fromS, 10 * toS)
                .map(tenth -> bench.forwarded[tenth])
                .sum();
    }

    private void restart(int gateway, int fromS, int toS) {
        bench.at(fromS * SECOND, () -> {
            stopped = gateway;
            bench.stop(gateway);
        });
        bench.at(toS * SECOND - SECOND / 2, () -> bench.start(gateway));
        bench.at(toS * SECOND, () -> stopped = -1);
    }

    private void send(int number, int fromS, int toS) {
        for (long at = fromS * SECOND;
                at < toS * SECOND;
                at += (long) (random.nextExponential() * SECOND / PER_SECOND)) {
            if (at >= hiccupFrom && at < hiccupFrom + 3 * SECOND / 10) {
                continue;
            }
            bench.at(
                    at,
                    () -> bench.checkOut(
                            stopped < 0 ? random.nextInt(2) : 1 - stopped,
                            random.nextLong(),
                            number,
                            number == MARKED ? PATIENCE : 0,
                            null,
                            verdict -> markedRefusals +=
                                    number == MARKED && verdict.reply() instanceof Reply.Refused ? 1 : 0));
        }
    }
}
