package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private long cpu;
    private int bytesPerRead = 16_000;
    private final Saturation saturation = new Saturation(HttpLimits.DEFAULT.lateBytes(), () -> cpu, 0);

    @Test
    void afterAPauseTheBacklogIsReadBrieflyAndTheRestIsShed() {
        read(1_000, 2, 0.5);
        now += 1_000 * MILLI;
        assertThat(read(30, 1_000, 1)).isZero();
        assertThat(read(20, 1_000, 1)).isGreaterThan(15);
        assertThat(read(1_000, 30, 0.5)).isZero();
    }

    @Test
    void eachPauseGetsItsOwnTimeToCatchUp() {
        for (int pause = 0; pause < 5; pause++) {
            now += 1_000 * MILLI;
            assertThat(read(30, 1_000, 1)).isZero();
        }
    }

    @Test
    void aBusyLoopThatKeepsLaggingShedsWhatIsLateUntilThatIsRare() {
        assertThat(read(400, 60, 1)).isZero();
        read(200, 60, 1);
        assertThat(read(100, 30, 1)).isEqualTo(100);
        assertThat(read(1_000, 10, 1)).isZero();
        assertThat(read(1_000, 30, 1)).isZero();
    }

    @Test
    void aLoopThatLagsOnACrowdedMachineShedsNothing() {
        assertThat(read(5_000, 100, 0.3)).isZero();
    }

    @Test
    void aSlowGatewayStillReadsASmallBacklog() {
        bytesPerRead = 500;
        assertThat(read(200, 1_000, 1)).isZero();
    }

    /** One read each millisecond. Returns how many were shed. */
    private int read(int millis, int lagMillis, double cpuShare) {
        int shed = 0;
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            cpu += (long) (cpuShare * MILLI);
            shed += saturation.sheds(bytesPerRead, lagMillis * MILLI, now) ? 1 : 0;
        }
        return shed;
    }
}
