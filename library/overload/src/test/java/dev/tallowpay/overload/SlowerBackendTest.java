package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.UnansweredException;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A guarded service in front of a backend that reports no queueing, and slows from 5 ms at the 20th second. */
class SlowerBackendTest {
    private final Timeline time = new Timeline();
    private final Door door = new Door(Position.EDGE, time);
    private final Route route = new Route("backend", time);
    private int offered;
    private int refused;
    private int goodLately;

    @ParameterizedTest
    @CsvSource({"50,0.4,1", "50,0.4,2", "50,0.4,3", "10,2,1", "500,0.1,1"})
    void oneWithRoomToSpareIsNotRefusedItsCalls(int perSecond, double seconds, long seed) {
        run(1000, perSecond, seconds, seed);

        assertThat(refused).isLessThanOrEqualTo(offered / 1000);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void oneThatIsThenSaturatedStillAnswersInTime(long seed) {
        run(10, 50, 0.4, seed);

        assertThat(goodLately / 10.0).as("a second, of a possible 25").isGreaterThan(20);
    }

    private void run(int workers, int perSecond, double slowSeconds, long seed) {
        var random = new SplittableRandom(seed);
        var backend = new Backend(
                time, workers, () -> (time.seconds() < 20 ? 0.005 : slowSeconds) * random.nextDouble(0.9, 1.1));
        time.arrivals(t -> perSecond, random, () -> call(backend));
        time.runUntil(60);
    }

    private void call(Backend backend) {
        offered++;
        double at = time.seconds();
        if (!(door.enter(Request.of(name -> null, time.nanos()), 0) instanceof Stay.Admitted stay)) {
            refused++;
            return;
        }
        try {
            Route.Trip trip = route.leave(stay.errand());
            time.after(Traffic.TIMEOUT_SECONDS, () -> {
                trip.failed();
                stay.abandoned();
            });
            backend.submit(queued -> {
                goodLately += time.seconds() > 50 && time.seconds() - at < Traffic.TIMEOUT_SECONDS ? 1 : 0;
                trip.replied(null, name -> null);
                stay.answered();
            });
        } catch (UnansweredException refusal) {
            refused++;
            stay.unanswered();
        }
    }
}
