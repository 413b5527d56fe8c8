package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import ends at 10 s. Another class then begins, and 40 s later has half of its requests for one second. */
class EndedImportTest {
    private final Server server = new Server();

    @BeforeEach
    void importPrices() {
        server.traffic(9000, 0, 10_000, caller -> {
            caller.kind = 1;
            caller.marked = false;
        });
    }

    @Test
    void aDipLongAfterwardsStartsNoCeiling() {
        assertThat(dipStartsCeiling(10_000)).isFalse();
    }

    @Test
    void aCutOfMostOfTheOtherCallersStillDoes() {
        server.traffic(2000, 10_000, 30_000, caller -> {});
        server.traffic(500, 30_000, 34_000, caller -> {});
        server.traffic(3500, 34_000, 37_000, caller -> {});
        server.runUntil(37_000);

        assertThat(server.served(34_000, 37_000)).isBetween(6000, 7200);
    }

    @Test
    void aRestAfterTheImportSparesThat() {
        for (int millis = 10_050; millis < 18_000; millis += 250) {
            server.at(millis, () -> server.controller.linkAlive(server.nanos()));
        }

        assertThat(dipStartsCeiling(18_000)).isFalse();
    }

    private boolean dipStartsCeiling(int from) {
        server.traffic(400, from, from + 39_000, caller -> {});
        server.traffic(200, from + 39_000, from + 40_000, caller -> {});
        server.runUntil(from + 40_000);
        return server.controller.status(0).ceiling();
    }
}
