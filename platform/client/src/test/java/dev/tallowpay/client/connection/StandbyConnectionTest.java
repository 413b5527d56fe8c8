package dev.tallowpay.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.StandbySetting;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("seeds")
class StandbyConnectionTest extends SimulatedDevice {
    StandbyConnectionTest(long seed) {
        super(seed);
    }

    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    @Test
    void aDeviceLeavesBeforeItsNextCallAndReturnsWithoutADial() {
        settle();
        silent.add(first);
        judge(first, true);
        assertThat(call().gateway() % 3).isNotEqualTo(first % 3);

        silent.clear();
        judge(first, false);
        assertThat(call().gateway()).isEqualTo(first);

        judge(first, true);
        assertThat(call().gateway()).isNotEqualTo(first);
        assertThat(lines).hasSize(2);
    }

    @Test
    void itDoesNotReturnOnAConnectionWhosePeerHasGone() {
        Line own = settle();
        own.forgotten = true;
        judge(first, true);
        judge(first, false);

        for (int i = 0; i < 20; i++) {
            assertThat(call()).isNotSameAs(own);
        }
        assertThat(own.closed).isTrue();
    }

    @Test
    void aCrashCostsNoDialAndTheRestartedGatewayGetsItsDeviceBack() {
        settle().close();
        judge(first, true);
        assertThat(call().gateway()).isNotEqualTo(first);
        assertThat(lines).hasSize(2);

        judge(first, false);
        for (int i = 0; i < 16; i++) {
            assertThat(call().dialedFor).as("no call waits for the return").isFalse();
        }
        assertThat(call().gateway()).isEqualTo(first);
        assertThat(open()).hasSize(2);
    }

    @Test
    void aCallThatASilentGatewayHoldsGoesOnAfterTwoSeconds() {
        Line own = settle();
        silent.add(first);
        call();
        assertThat(own.closed)
                .as("until the fleet says so, this may be a stall of all")
                .isFalse();

        judge(first, true);
        pass(1_000);
        assertThat(own.closed).isTrue();
    }

    @Test
    void aSilenceThatOnlyTheDeviceMeetsMovesItToItsStandbyWithoutADial() {
        settle();
        silent.add(first);
        call();
        pass(15_000);

        assertThat(home()).isNotEqualTo(first);
        assertThat(lines).hasSize(2);
    }

    @Test
    void justAfterALossOnlyALongSilenceIsWorthADial() {
        settle();
        lines.get(1).close();
        silent.add(first);
        call();
        pass(70_000);
        assertThat(lines).hasSize(2);

        pass(10_000);
        assertThat(home()).isNotEqualTo(first);
    }

    @Test
    void aLostStandbyCostsNoDialAndIsReplacedByTheNextMove() {
        settle();
        lines.get(1).close();
        for (int i = 0; i < 200; i++) {
            call();
        }
        assertThat(lines).hasSize(2);

        roams = true;
        while (home() == first) {
            call();
        }
        assertThat(lines).hasSize(3);
        assertThat(lines.get(0).watched).isEqualTo(names.applyAsInt(home()));
    }

    @Test
    void aRoamingDeviceKeepsTwoConnectionsForOneDialInFortyCalls() {
        settle();
        roams = true;
        for (int i = 0; i < 400; i++) {
            call();
            assertThat(open()).hasSize(2).anyMatch(line -> line.watched == names.applyAsInt(home()));
            pass(24_000);
        }

        assertThat(lines).hasSizeLessThanOrEqualTo(2 + 10);
        assertThat(questions).isBetween(30, 50);
    }

    @Test
    void itLooksAFewTimesForAnotherZone() {
        names = gateway -> StandbySetting.name(gateway, 1 + gateway / 2);
        settle();

        assertThat(open()).hasSize(2);
        assertThat(lines).hasSizeLessThanOrEqualTo(4);
        assertThat(lines.size() == 4 || lines.get(lines.size() - 1).gateway() / 2 != first / 2)
                .isTrue();
    }

    @Test
    void aPeerThatGivesNoNameGetsNoStandbyAndIsNone() {
        names = gateway -> 0;
        settle();
        assertThat(lines).hasSize(1);

        names = gateway -> gateway == first ? StandbySetting.name(gateway, 0) : 0;
        lines.get(0).close();
        settle();
        for (int i = 0; i < 100; i++) {
            call();
        }
        assertThat(lines).hasSizeLessThanOrEqualTo(5);
        assertThat(open()).hasSize(1);
    }

    @Test
    void aDeviceThatRestsKeepsNoSocketAndGetsBothBack() {
        Line own = settle();
        pass(120_000);
        own.close();
        assertThat(open()).isEmpty();

        settle();
        assertThat(open()).hasSize(2);
    }
}
