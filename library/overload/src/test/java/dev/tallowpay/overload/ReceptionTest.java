package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReceptionTest {
    private static final long SECOND = 1_000_000_000;

    private record Retry(
            long intention, boolean keyed, int number, long patienceNanos, long arrivedAt, Deadline deadline)
            implements Arrival {
        @Override
        public @Nullable String ticket() {
            return null;
        }
    }

    @Test
    void roomThatWasPromisedOutlastsANewMapWithAsManyServers() {
        Clock clock = () -> 0;
        var reception =
                new Reception(clock, new RefusedKeys(64, clock), new TicketOffice(clock), new SurgeHold(clock), 2);
        assertThat(reception.promiseRoom(1)).isTrue();

        reception.resize(2);

        var retry = new Retry(-1, true, 2, 30 * SECOND, 0, new Deadline(2 * SECOND));
        assertThat(reception.recognise(retry, new TrafficClass(clock, 1, 2, RetryBudget.MAX_SHARE)))
                .isEqualTo(Visit.BOOKED);
    }
}
