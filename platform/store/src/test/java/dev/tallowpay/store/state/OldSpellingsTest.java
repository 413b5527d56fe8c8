package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
            replayAQuotedCloseOfRelease040(rebuilt);

            assertThat(stateOfTheBareKey(rebuilt)).isEqualTo(Decision.State.CLOSED);
            rebuilt.reopen();
            assertThat(stateOfTheBareKey(rebuilt)).isEqualTo(Decision.State.CLOSED);
        }
    }

    /** A known issue, and the price of the test above: see journal/bugs/store-quoted-key-answers-for-bare-key.md. */
    @Test
    void expectedToFailAKeyThatWasClosedInQuotesLeavesTheBareKeyOpen(@TempDir Path folder) throws IOException {
        try (Replica rebuilt = new Replica(folder, 0, 1)) {
            replayAQuotedCloseOfRelease040(rebuilt);
            Decision.State bare = stateOfTheBareKey(rebuilt);

            assertThatThrownBy(() -> assertThat(bare).isEqualTo(Decision.State.OPEN))
                    .isInstanceOf(AssertionError.class);
        }
    }

    private static void replayAQuotedCloseOfRelease040(Replica rebuilt) {
        rebuilt.state().beganInFormat1();
        rebuilt.beginTerm();
        while (OldSpellings.possibleIn(rebuilt.state().status())) {
            rebuilt.state().maintain();
        }
        rebuilt.decide(closeKey(BOB, "order-1 "));
    }

    private static Decision.State stateOfTheBareKey(Replica replica) {
        return replica.decide(lookUpKey(BOB, "order-1")).getState();
    }
}
