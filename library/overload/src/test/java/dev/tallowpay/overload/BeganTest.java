package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BeganTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(strings = {"01a2f3c4-d5e6-7000-8000-00000000beef", "01A2F3C4-D5E6-7000-8000-00000000BEEF"})
    void aUuidOfVersion7HoldsItsDate(String key) {
        assertThat(Began.inKey(key)).isEqualTo(0x01a2f3c4d5e6L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"01a2f3c4-d5e6-4000-8000-00000000beef", "order-20270110701-0000-0000-00000000", "7"})
    void noOtherKeyDoes(String key) {
        assertThat(Began.inKey(key)).isEqualTo(Began.UNSTATED);
    }

    @Test
    void theMostDistantDatesDoNotOverflow() {
        assertThat(Began.ageNanos(Long.MAX_VALUE, MILLI)).isNegative().isNotEqualTo(Arrival.UNDATED);
        assertThat(Began.ageNanos(0, MILLI)).isPositive();
    }
}
