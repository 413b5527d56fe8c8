package dev.tallowpay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.rehearsal.Rehearsal;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
    /** A request that the API came to reject would leave the paths behind it cold, and nothing else would show that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRequestReachesTheEdgeAndBothAnswersAndRefusalsAreRehearsed(boolean tls) throws Exception {
        Rehearsal.Tally tally = Rehearsal.run(5_000, Duration.ofMinutes(1), tls ? new Tls().server() : null);

        assertThat(tally.sent()).isBetween(5_000, 6_000);
        assertThat(tally.answered()).isPositive();
        assertThat(tally.unanswered()).isPositive();
        assertThat(tally.answered() + tally.unanswered()).isEqualTo(tally.sent());
    }

    @Test
    void aRehearsalThatRunsOutOfTimeEndsAfterOnePass() {
        assertThat(Rehearsal.run(Integer.MAX_VALUE, Duration.ZERO, null).sent()).isBetween(1, 1_000);
    }
}
