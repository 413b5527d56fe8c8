package dev.tallowpay.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimersTest {
    private long now = -5_000_000_000L;
    private final Timers timers = new Timers(now);

    @Test
    void eachTimerFiresOnceAtTheFirstAdvancePastItsTime() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> lateness = new ArrayList<>();
        for (int i = 0; i < 10_000; i++) {
            long dueAt = now + random.nextLong(20_000_000_000L);
            timers.set(Timers.of(() -> lateness.add(now - dueAt)), dueAt);
        }
        for (long end = now + 21_000_000_000L; now < end; timers.advance(now)) {
            now += random.nextLong(3_000_000);
        }
        assertThat(lateness).hasSize(10_000).allMatch(late -> late >= 0 && late < 3_000_000);
    }

    @Test
    void aTimerCanCancelAnotherThatIsDueWithIt() {
        List<String> fired = new ArrayList<>();
        Timers.Timer second = Timers.of(() -> fired.add("second"));
        timers.set(Timers.of(second::cancel), now);
        timers.set(second, now);
        timers.set(Timers.of(() -> fired.add("third")), now);
        timers.advance(now + 10_000_000);
        assertThat(fired).containsExactly("third");
    }
}
