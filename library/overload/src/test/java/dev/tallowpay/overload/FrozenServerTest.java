package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.UnansweredException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edge calls its servers in turn, and one of them is frozen for good. The others have room for everything. */
class FrozenServerTest {
    private static final double FREEZES_AT = 8;

    private final Timeline time = new Timeline();
    private final Door door = new Door(Position.EDGE, time);
    private final Route route = new Route("servers", time);
    private final Map<String, String> fields = new TreeMap<>();
    private final Map<String, Integer> refusals = new TreeMap<>();
    private double answerSeconds = 0.002;
    private int turn;

    @ParameterizedTest
    @CsvSource({"3,400,2", "3,400,10", "3,400,30", "2,400,10", "3,4000,10", "20,4000,10"})
    void callsThatHangTakeNoRoomFromTheOtherServers(int servers, int perSecond, int deadlineSeconds) {
        time.arrivals(t -> perSecond, new SplittableRandom(1), () -> call(servers, deadlineSeconds));
        time.runUntil(50);

        assertThat(refusals).isEmpty();
    }

    @Test
    void theyTakeNoneFromAHeavyCallerEither() {
        fields.put(Fields.AUTHORIZATION, "Bearer only-caller");
        callsThatHangTakeNoRoomFromTheOtherServers(3, 400, 10);
    }

    /** Expected to fail: see journal/bugs/clients-grpc-one-frozen-server-stops-all.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @ParameterizedTest
    @CsvSource({"20,29", "10,45"})
    void theyStillFillALimitThatAQueueHasCut(int queueFrom, int laterSecond) {
        time.arrivals(t -> 400, new SplittableRandom(1), () -> call(3, 10));
        for (int step = 0; step < 100; step++) {
            time.runUntil(queueFrom + 0.04 * step);
            answerSeconds = 0.003 * (step + 1);
        }
        time.runUntil(queueFrom + 4);
        answerSeconds = 0.002;
        time.runUntil(laterSecond);
        refusals.clear();
        time.runUntil(laterSecond + 1);

        assertThat(refusals.values().stream().mapToInt(Integer::intValue).sum())
                .as("this known issue seems cured: expect 0")
                .isGreaterThan(300);
    }

    private void call(int servers, int deadlineSeconds) {
        fields.put(Fields.DEADLINE_MS, deadlineSeconds + "000");
        Stay stay = door.enter(Request.of(fields::get, time.nanos()), 0);
        if (stay instanceof Stay.Admitted admitted) {
            handle(admitted, turn++ % servers == 0 && time.seconds() >= FREEZES_AT);
        } else {
            refused("door", ((Stay.Refused) stay).trouble().name());
        }
    }

    private void handle(Stay.Admitted stay, boolean hangs) {
        try {
            Route.Trip trip = route.leave(stay.errand());
            if (hangs) {
                time.after(stay.errand().timeLeft().orElseThrow().toNanos() / 1e9, () -> {
                    trip.failed();
                    stay.unanswered();
                });
            } else {
                time.after(answerSeconds, () -> {
                    trip.replied(null, Map.of(Fields.QUEUED_US, "0")::get);
                    stay.answered();
                });
            }
        } catch (UnansweredException refusal) {
            refused("route", refusal.trouble().name());
            stay.unanswered();
        }
    }

    private void refused(String by, String why) {
        refusals.merge("second " + (int) time.seconds() + ", " + by + ", " + why, 1, Integer::sum);
    }
}
