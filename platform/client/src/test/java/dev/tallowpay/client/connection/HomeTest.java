package dev.tallowpay.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class HomeTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;
    private static final int READ = 0;

    private final Random random = new Random(1);
    private final Home home = new Home(4, random, 0);
    private final int first = home.gateway();

    @Test
    void inAStallOfAllOneCallASecondGoesElsewhereAndTheClientStays() {
        int elsewhere = 0;
        for (long now = 0; now < 60 * SECOND; now += MILLISECOND) {
            elsewhere += failedCall(now) == first ? 0 : 1;
        }

        assertThat(elsewhere).isEqualTo(60);
        assertThat(home.gateway()).isEqualTo(first);
    }

    @Test
    void aHomeThatRestsBetweenItsCallsChoosesAsOneThatDoesNot() {
        var events = new Random(2);
        var twinsRandom = new Random(1);
        IntSupplier anyGateway = () -> twinsRandom.nextInt(4);
        Home twin = new Home(4, twinsRandom, anyGateway, 0);
        long stranger = new Home(4, events, 0).rest(0);
        int rests = 0;
        // Calls are so far apart that the count of them ends each stay, and not its time, which rest rounds.
        for (long now = 200 * SECOND; now < 100_000 * SECOND; now += 10 * SECOND) {
            int at = home.start(READ, now).gateway();
            assertThat(twin.start(READ, now).gateway()).isEqualTo(at);
            assertThat(twin.draw(now)).isEqualTo(home.draw(now));
            boolean served = events.nextBoolean();
            for (Home each : List.of(home, twin)) {
                if (served) {
                    each.served(at, now);
                } else {
                    each.failed(at, READ, "stalled");
                }
            }
            long rest = twin.rest(now);
            if (rest != Connections.RESTLESS) {
                twin.wake(stranger);
                twin.wake(rest);
                rests++;
            }
        }

        assertThat(rests).isBetween(5_000, 9_900);
    }

    @Test
    void itStaysIfItsOwnGatewayServesSoonAfterAnother() {
        failedCall(0);
        failedCall(0);
        home.served(home.start(READ, 0).gateway(), SECOND);

        assertThat(failedCall(SECOND + 900 * MILLISECOND)).isEqualTo(first);
        home.served(first, SECOND + 950 * MILLISECOND);
        assertThat(home.start(READ, 5 * SECOND).gateway()).isEqualTo(first);
    }

    @Test
    void aScoutThatIsServedAfterItsOwnGatewayHasRecoveredMovesNothing() {
        failedCall(0);
        failedCall(0);
        int scouted = home.start(READ, 0).gateway();
        home.served(first, SECOND);
        home.served(scouted, 2 * SECOND);

        assertThat(home.start(READ, 5 * SECOND).gateway()).isEqualTo(first).isNotEqualTo(scouted);
    }

    @Test
    void afterAFailedScoutTheNextCallBeginsAtHome() {
        failedCall(0);
        failedCall(0);

        assertThat(failedCall(0)).isNotEqualTo(first);
        assertThat(failedCall(5 * SECOND)).isEqualTo(first);
    }

    @Test
    void failuresBetweenServedCallsSendNoScout() {
        for (long now = 0; now < 10 * SECOND; now += SECOND) {
            assertThat(failedCall(now)).isEqualTo(first);
            home.served(first, now);
        }
    }

    private int failedCall(long now) {
        int gateway = home.start(READ, now).gateway();
        home.failed(gateway, READ, "stalled");
        return gateway;
    }
}
