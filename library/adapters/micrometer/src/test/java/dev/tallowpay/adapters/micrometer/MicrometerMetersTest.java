package dev.tallowpay.adapters.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.UnansweredException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MicrometerMetersTest {
    private final MeterRegistry registry = new SimpleMeterRegistry();

    @Test
    void aDoorCountsItsDecisionsAndShowsItsLimit() {
        var door = new Door(Position.INNER, () -> 0, new MicrometerMeters(registry), "stock");
        door.enter(Request.of(Map.<String, String>of()::get, 0), 0);
        door.enter(Request.of(Map.of(Fields.DEADLINE_MS, "0")::get, 0), 0);
        System.gc(); // Micrometer holds most gauges weakly.

        assertThat(calls("server", "admitted")).isEqualTo(1);
        assertThat(calls("server", "expired")).isEqualTo(1);
        assertThat(calls("server", "overloaded")).isZero();
        assertThat(registry.get("tallowpay.guard.server.in.flight").gauge().value())
                .isEqualTo(1);
        assertThat(registry.get("tallowpay.guard.server.limit").gauge().value()).isPositive();
    }

    @Test
    void aRouteCountsItsCalls() throws UnansweredException {
        new Route("stock", () -> 0, new MicrometerMeters(registry)).leave(null).failed();

        assertThat(calls("client", "admitted")).isEqualTo(1);
    }

    @Test
    void theGaugesFollowARouteThatIsBuiltAgain() throws UnansweredException {
        registry.config().commonTags("application", "shop");
        new Route("stock", () -> 0, new MicrometerMeters(registry)).leave(null);
        var again = new Route("stock", () -> 0, new MicrometerMeters(registry));
        again.leave(null);
        again.leave(null);

        assertThat(registry.get("tallowpay.guard.client.in.flight").gauge().value())
                .isEqualTo(2);
        assertThat(calls("client", "admitted")).isEqualTo(3);
    }

    private double calls(String side, String decision) {
        return registry.get("tallowpay.guard." + side + ".calls")
                .tags("name", "stock", "decision", decision)
                .counter()
                .count();
    }
}
