package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueDelayLimitTest extends LimitBehaviour {
    @Override
    double leastPart() {
        return 0.8;
    }

    @Override
    double greatestPart() {
        return 1.2;
    }

    @Override
    ConcurrencyLimit limit(Duration target, Clock clock) {
        return new QueueDelayLimit(target, clock);
    }

    @Test
    void shedsTheClassWithTheLowerTargetFirstButNeverStarvesIt() {
        Backend backend = rig.backend(4000, 0.005);
        Traffic checkouts = rig.send(backend, t -> 3000);
        Traffic reads = rig.send(rig.gates(Duration.ofMillis(20)), backend, t -> 9000, Claim.ANONYMOUS);
        rig.time.runUntil(63);
        assertThat(checkouts.goodShare(5, 60)).isGreaterThan(0.99);
        assertThat(reads.goodPerSecond(5, 60)).isGreaterThan(500);
    }

    @Test
    void whatAHeavyUserHoldsTakesNoRoomFromLightOnes() {
        Gate gate = rig.gates(Rig.TARGET).get(0);
        var hog = new Claim(0x7a11_0000_0000_0001L, 0, 1);
        while (gate.enter(hog, false) instanceof Gate.Permit) {
            assertThat(gate.inFlight()).isLessThan((int) gate.limit());
        }
        int held = gate.inFlight();
        while (gate.turnAway() == null) {
            assertThat(gate.enter(Claim.ANONYMOUS, false)).isInstanceOf(Gate.Permit.class);
        }
        assertThat(gate.inFlight() - held).isGreaterThan((int) (0.9 * gate.limit()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyADependencyThatWasGoneIsHeldToATenthOfASecondForAWhile(boolean gone) {
        Gate gate = rig.gates(Rig.TARGET).get(0);
        rig.send(List.of(gate), rig.backend(8000, 0.005), t -> t < 5 || t > 6 ? 4000 : 1, Claim.ANONYMOUS);
        for (int probe = 0; probe < 100; probe++) {
            rig.time.runUntil(5.01 + probe / 200.0);
            if (gate.enter(Claim.ANONYMOUS, false) instanceof Gate.Permit permit) {
                Runnable end = gone ? permit::foundNobody : permit::failed;
                end.run();
            }
        }
        assertThat(gate.stalled()).isTrue();

        rig.time.runUntil(8);
        assertThat(gate.limit()).isBetween(gone ? 360.0 : 1024.0, gone ? 440.0 : 1100.0);
        rig.time.runUntil(10);
        assertThat(gate.limit()).isGreaterThanOrEqualTo(1024);
    }

    @Test
    void nobodyIsMistakenForTheHog() {
        var share = new FairShare(limit(Rig.TARGET, rig.time));
        share.add(new Claim(0, 0x7a11_0000_0000_0001L, 600), true, 1);

        assertThat(rig.random.longs(10_000)).noneMatch(tenant -> share.isHeavy(new Claim(0, tenant, 1), 1024));
    }

    @Test
    void aHotTenantTakesOnlyWhatTheOthersLeave() {
        Backend backend = rig.backend(4000, 0.005);
        List<Gate> gates = rig.gates(Rig.TARGET);
        Traffic hot = rig.send(gates, backend, t -> 12_000, new Claim(0, 0x7a11_0000_0000_0001L, 1));
        var rest = new Traffic(
                rig.time,
                gates,
                backend,
                t -> 2000,
                () -> new Claim(rig.random.nextLong(), rig.random.nextLong(), 1),
                2);
        rig.time.runUntil(33);
        assertThat(rest.goodShare(5, 30)).isGreaterThan(0.98);
        assertThat(hot.goodPerSecond(5, 30)).isGreaterThan(1800);
    }
}
