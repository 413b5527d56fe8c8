package dev.tallowpay.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();

    private long now;
    private long bytesPerSecond = 4 * Pace.SPELL_BYTES;
    private final Pace pace = new Pace(() -> bytesPerSecond, () -> now, nanos -> now += nanos);

    @Test
    void theWorkItselfCountsTowardsTheTimeThatItMayTake() {
        for (int step = 0; step < 64; step++) {
            now += SECOND / 1_000;
            pace.made(Pace.SPELL_BYTES / 16);
        }
        assertThat(now).isEqualTo(SECOND);

        bytesPerSecond *= 2;
        pace.made(8 * Pace.SPELL_BYTES);
        assertThat(now).isEqualTo(2 * SECOND);
    }

    @Test
    void workThatWasHeldUpDoesNotCatchUp() {
        now += 10 * SECOND;
        for (int spell = 0; spell < 5; spell++) {
            pace.made(Pace.SPELL_BYTES);
        }
        assertThat(now).isEqualTo(11 * SECOND);
    }
}
