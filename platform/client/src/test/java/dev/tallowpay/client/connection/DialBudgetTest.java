package dev.tallowpay.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The dials of a fleet of simulated devices, each of which makes one call in a round. */
class DialBudgetTest {
    private static final int DEVICES = 3_000;

    /** A handshake has the packets of six calls, so this adds under a fifth. */
    private static final int MOST_IN_A_ROUND = DEVICES / 33;

    private final List<SimulatedDevice> fleet =
            LongStream.range(0, DEVICES).mapToObj(SimulatedDevice::new).toList();

    @Test
    void aZonesCrashCostsNoDialAndItsReturnIsSpread() {
        fleet.forEach(SimulatedDevice::settle);
        for (SimulatedDevice device : fleet) {
            device.open().filter(line -> line.gateway() % 3 == 0).toList().forEach(SimulatedDevice.Line::close);
            List.of(0, 3).forEach(gateway -> device.judge(gateway, true));
        }
        assertThat(dialsOfRound()).isZero();

        fleet.forEach(device -> List.of(0, 3).forEach(gateway -> device.judge(gateway, false)));
        for (int round = 0; round < 16; round++) {
            assertThat(dialsOfRound()).isLessThan(MOST_IN_A_ROUND);
        }
        assertThat(fleet).allMatch(device -> device.home() == device.first);
    }

    @Test
    void devicesWhoseDialsWereSlowDoNotAllAddAStandby() {
        for (SimulatedDevice device : fleet) {
            device.dialMillis = 1_200;
            device.settle();
        }
        assertThat(dials()).isLessThan(DEVICES + DEVICES / 10);

        fleet.forEach(device -> device.dialMillis = 1);
        for (int round = 0; round < 20; round++) {
            assertThat(dialsOfRound()).isLessThan(DEVICES / 10);
        }
        assertThat(fleet).allMatch(device -> device.open().count() == 2);
    }

    private int dialsOfRound() {
        int before = dials();
        fleet.forEach(SimulatedDevice::settle);
        return dials() - before;
    }

    private int dials() {
        return fleet.stream().mapToInt(device -> device.lines.size()).sum();
    }
}
