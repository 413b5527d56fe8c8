package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SpreadingTest {
    private int cores = 8;
    private double machinePressure;
    private final Spreading spreading = new Spreading(IoThreads.DEFAULT, () -> cores, () -> machinePressure);

    private long periodsSpread(int periods, double load, boolean shed) {
        return IntStream.range(0, periods)
                .filter(_ -> spreading.wanted(load, shed))
                .count();
    }

    @Test
    void helpersAreUsedFromWhenTheLoopIsFullUntilOneCoreHasDoneForAWhile() {
        assertThat(periodsSpread(100, 0.7, false)).isZero();
        assertThat(periodsSpread(1, 0.95, false)).isOne();
        assertThat(periodsSpread(100, 2, false)).isEqualTo(100);
        assertThat(periodsSpread(100, 0.7, false)).isEqualTo(9);
    }

    @Test
    void onABusyMachineTheyAreUsedForAsLongAsRequestsAreRefusedUnread() {
        assertThat(periodsSpread(100, 0.65, true)).isEqualTo(99);
        assertThat(periodsSpread(100, 0.9, true)).isEqualTo(100);
    }

    @Test
    void onAFullMachineOnlyACrowdBringsThemIn() {
        machinePressure = 1;
        assertThat(periodsSpread(100, 0.95, false)).isZero();
        assertThat(periodsSpread(100, 0.95, true)).isEqualTo(99);
    }

    @Test
    void theyStayIfTheyFillTheMachineThemselves() {
        assertThat(periodsSpread(1, 0.95, false)).isOne();
        machinePressure = 1;
        assertThat(periodsSpread(100, 3, false)).isEqualTo(100);
    }

    @Test
    void butNotIfOneLoopWouldDoTheirWork() {
        assertThat(periodsSpread(1, 0.95, false)).isOne();
        machinePressure = 1;
        assertThat(periodsSpread(100, 1.3, false)).isEqualTo(9);
    }

    @Test
    void anIdleMomentOfAFullMachineDoesNotBringThemIn() {
        machinePressure = 1;
        periodsSpread(10, 0.95, false);
        machinePressure = 0;
        assertThat(periodsSpread(5, 0.95, false)).isZero();
        assertThat(periodsSpread(100, 1.3, false)).isGreaterThan(80);
    }

    @Test
    void notForOneBacklog() {
        assertThat(periodsSpread(1, 0.7, true) + periodsSpread(100, 0.7, false)).isZero();
    }

    @Test
    void notWhileTheProcessIsStarved() {
        assertThat(periodsSpread(100, 0.1, true)).isZero();

        periodsSpread(1, 1, true);
        assertThat(periodsSpread(100, 0.1, true)).isEqualTo(9);
    }

    /** Expected to fail: see journal/bugs/gateway-quota-keeps-helpers.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void underAQuotaOfOneCoreTheyAreStillUsedThoughNothingIsShed() {
        assertThat(periodsSpread(1_000, 1, false))
                .as("this known issue seems cured: expect 10 to 25")
                .isGreaterThan(25)
                .as("it has grown")
                .isLessThanOrEqualTo(910);
    }

    @Test
    void notWhileTheProcessIsConfinedToOneCore() {
        cores = 1;
        assertThat(periodsSpread(100, 1, true)).isZero();

        cores = 2;
        assertThat(periodsSpread(1, 1, true)).isOne();

        cores = 1;
        assertThat(periodsSpread(1, 1, true)).isZero();
    }
}
