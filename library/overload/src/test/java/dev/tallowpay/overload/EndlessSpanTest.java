package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

class EndlessSpanTest {
    private static final Duration ENDLESS = ChronoUnit.FOREVER.getDuration();
    private static final Clock CLOCK = () -> 1_000;

    @Test
    void anEndlessDeadlineComesAfterEveryOther() {
        Deadline never = Deadline.after(ENDLESS, CLOCK);
        Deadline longAgo = Deadline.after(ENDLESS.negated(), CLOCK);

        assertThat(never.expiredAt(Duration.ofDays(10_000).toNanos())).isFalse();
        assertThat(longAgo.expiredAt(CLOCK.nanos())).isTrue();
        assertThat(never.earlierOf(longAgo)).isEqualTo(longAgo);
    }

    @Test
    void aLimitTakesAnEndlessTarget() {
        assertThat(new QueueDelayLimit(ENDLESS, CLOCK).stricter().current()).isPositive();
        assertThat(new InferredDelayLimit(ENDLESS, CLOCK).stricter().current()).isPositive();
    }
}
