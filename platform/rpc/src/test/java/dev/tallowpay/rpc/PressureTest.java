package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PressureTest {
    private static final long STEP_NANOS = 100_000_000;

    private CpuTimes times = new CpuTimes(0, 0, 0);
    private boolean outOfDescriptors;
    private final Pressure pressure = new Pressure(_ -> read(), 0);

    @Test
    void thereIsNoneWhileTheLoopAndTheMachineHaveCpuToSpare() {
        assertThat(after(20, 0.5, 0.4)).isZero();
    }

    @Test
    void eitherABusyLoopOrABusyMachineRaisesItAndItFallsAgain() {
        assertThat(after(10, 1, 0.1)).isGreaterThan(0.9);
        assertThat(after(30, 0.1, 0.1)).isLessThan(0.05);
        assertThat(after(10, 0.1, 1)).isGreaterThan(0.9);
    }

    @Test
    void aBusyLoopAloneIsNoPressureOfTheMachine() {
        after(10, 1, 0.1);
        assertThat(pressure.ofMachine()).isZero();
        after(10, 1, 1);
        assertThat(pressure.ofMachine()).isGreaterThan(0.9);
    }

    @Test
    void onlyTheCpusThatTheNodeMayUseCount() {
        BitSet allowed = CpuTimes.allowedCpus(List.of("Cpus_allowed:\tb", "Cpus_allowed_list:\t0-1,3"));
        List<String> stat = List.of(
                "cpu  9 9 9 9000 9 9 9",
                "cpu0 1 1 1 100 0 1 1",
                "cpu1 1 1 1 150 50 1 1",
                "cpu2 1 1 1 8000 0 1 1",
                "cpu3 1 1 1 0 0 1 1",
                "intr 1 2");

        assertThat(CpuTimes.idleNanos(stat, allowed)).isEqualTo(1_000_000_000);
    }

    @Test
    void itStaysAsItIsWhileNoFileCanBeOpened() {
        double before = after(10, 1, 0.1);
        outOfDescriptors = true;
        assertThat(after(10, 0.1, 0.1)).isEqualTo(before);
        assertThat(pressure.due(times.atNanos())).isFalse();

        outOfDescriptors = false;
        assertThat(after(30, 0.1, 0.1)).isLessThan(0.05);
    }

    private CpuTimes read() throws IOException {
        if (outOfDescriptors) {
            throw new IOException("Too many open files");
        }
        return times;
    }

    private double after(int steps, double loopBusy, double machineBusy) {
        for (int i = 0; i < steps; i++) {
            times = new CpuTimes(
                    times.atNanos() + STEP_NANOS,
                    times.wantedNanos() + (long) (loopBusy * STEP_NANOS),
                    times.idleNanos() + (long) ((1 - machineBusy) * STEP_NANOS));
            pressure.sample(times.atNanos());
        }
        return pressure.level();
    }
}
