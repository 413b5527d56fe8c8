package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Decision;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldSpellingsTest {
    private static final String BOB = "shopper:bob";

    /** What 0.4.0 stores for this command cannot be told from a key of format 1, so no replica may tell it. */
    @Test
    void aReplayedCommandOfRelease040MeansWhatItDidThere(@TempDir Path folder) throws IOException {
        try (Replica rebuilt = new Replica(folder, 0, 1)) {
            rebuilt.state().beganInFormat1();
            rebuilt.beginTerm();
            while (OldSpellings.possibleIn(rebuilt.state().status())) {
                rebuilt.state().maintain();
            }

            rebuilt.decide(closeKey(BOB, "order-1 "));

            assertThat(rebuilt.decide(lookUpKey(BOB, "order-1")).getState()).isEqualTo(Decision.State.CLOSED);
            rebuilt.reopen();
            assertThat(rebuilt.decide(lookUpKey(BOB, "order-1")).getState()).isEqualTo(Decision.State.CLOSED);
        }
    }
}
