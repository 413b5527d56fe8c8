package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 2,000 first attempts a second earn room for 340 returns. */
class RetryPermitsTest {
    private static final int SECONDS = 20;
    private static final long ONE_ADDRESS = 77;

    private final Timeline time = new Timeline();
    private final SplittableRandom random = new SplittableRandom(1);
    private final RetryPermits permits = new RetryPermits(time, 1);
    private int toDevices;
    private int toOneAddress;

    @ParameterizedTest
    @CsvSource({"100,20000,95", "1000,20000,280", "1000,0.001,320"})
    void anAddressThatKeepsAskingLeavesDevicesTheirRoom(int devicesPerS, double oneAddressPerS, int leastPerS) {
        ask(devicesPerS, oneAddressPerS);

        assertThat(toDevices).isGreaterThan(leastPerS * SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"0.001", "100"})
    void callersBehindOneAddressGetAllTheRest(double devicesPerS) {
        ask(devicesPerS, 1000);

        assertThat(toDevices + toOneAddress).isGreaterThan(320 * SECONDS);
    }

    private void ask(double devicesPerS, double oneAddressPerS) {
        time.arrivals(t -> 2000, random, () -> permits.firstAttempt(1));
        time.arrivals(t -> devicesPerS, random, () -> toDevices += permits.promise(random.nextLong()) ? 1 : 0);
        time.arrivals(t -> oneAddressPerS, random, () -> toOneAddress += permits.promise(ONE_ADDRESS) ? 1 : 0);
        time.runUntil(SECONDS);

        assertThat(toDevices + toOneAddress).isLessThan(350 * SECONDS);
    }
}
