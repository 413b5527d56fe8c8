package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers who come from 10 s on cannot be authenticated for a while. */
class DeferralTest {
    private final Server server = new Server();

    @ParameterizedTest
    @ValueSource(ints = {120, 2000})
    void theyAreServedWhenTheyReturn(int perSecond) {
        server.traffic(perSecond / 2, 0, 40_000, caller -> {});
        server.traffic(perSecond / 2, 0, 10_000, caller -> {});
        List<Caller> deferred =
                server.traffic(perSecond / 2, 10_000, 14_000, caller -> caller.knownFromMillis = 14_000);
        server.traffic(perSecond / 2, 14_000, 40_000, caller -> {});
        server.runUntil(40_000);

        assertThat(server.served(15_000, 25_000)).isLessThanOrEqualTo(12 * perSecond);
        assertThat(deferred).allMatch(caller -> caller.served() && caller.attempts == 2);
    }

    /** They have accounts too, and so can use their tickets. */
    @Test
    void strangersWhoAreDeferredCostNobodyASlot() {
        List<Caller> honest = server.traffic(2000, 0, 45_000, caller -> {});
        for (int second = 1; second < 40; second++) {
            int end = 1000 * second + 1000;
            server.traffic(1000, end - 1000, end, stranger -> {
                stranger.knownFromMillis = end;
                stranger.returnsMillis = -1;
            });
        }
        server.stall(10_000, 13_000);
        server.runUntil(45_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(honest).allMatch(Caller::served);
    }

    @Test
    void theirAbsenceIsASilence() {
        server.traffic(2000, 0, 10_000, caller -> caller.marked = false);
        server.traffic(2000, 10_000, 18_000, caller -> {
            caller.marked = false;
            caller.knownFromMillis = 14_000;
        });
        server.runUntil(18_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
    }
}
