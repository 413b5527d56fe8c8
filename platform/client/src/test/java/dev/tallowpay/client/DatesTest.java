package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.answer;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DatesTest {
    private static final long DAY = 86_400_000;
    private static final String PROBLEM = "{\"status\":503,\"code\":\"stalled\",\"detail\":\"\"}";
    private static final String BOOKED =
            answer(503, PROBLEM, "Outcome: refused", "Retry-After-Ms: 20", "Retry-Ticket: t");

    private static String done(String header) {
        return answer(200, "{\"sku\":\"a\",\"price\":1}", "Outcome: applied", header);
    }

    /** It begins at the first gateway. */
    private static TallowpayClient client(URI... gateways) {
        Random first = new Random(1) {
            @Override
            public int nextInt(int bound) {
                return 0;
            }
        };
        return new TallowpayClient(new Gateways(ClientSettings.of(List.of(gateways), () -> "token"), first));
    }

    private static long began(ScriptedGateway gateway, int request) {
        return Long.parseLong(gateway.requests.get(request).headers().get("Began-Ms"));
    }

    @Test
    void everyAttemptSaysWhenItsCallBeganWhateverTheKeysAge() throws Exception {
        try (var gateway = new ScriptedGateway(BOOKED, done("Now-Ms: soon"), done("Vary: *"))) {
            var client = client(gateway.url());
            long before = System.currentTimeMillis();
            var write = client.setPrice("a", 1).withKey("00000000-0001-7000-8000-000000000000");

            assertThat(write.send().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(client.product("a").send().outcome()).isEqualTo(Outcome.APPLIED);

            assertThat(began(gateway, 0)).isGreaterThanOrEqualTo(before - 1).isEqualTo(began(gateway, 1));
            assertThat(began(gateway, 2)).isBetween(before + 19, System.currentTimeMillis());
        }
    }

    @Test
    void aNewKeyBearsItsTime() {
        long before = System.currentTimeMillis();
        UUID key = UUID.fromString(
                client(URI.create("http://127.0.0.1:1")).setPrice("a", 1).key());

        assertThat(key.version()).isEqualTo(7);
        assertThat(key.getMostSignificantBits() >>> 16).isBetween(before, System.currentTimeMillis());
    }

    @Test
    void aGatewaysClockDatesTheCallsToItAndNoOthers() throws Exception {
        long now = System.currentTimeMillis();
        try (var other = new ScriptedGateway(done("Vary: *"))) {
            TallowpayClient client;
            try (var ahead = new ScriptedGateway(done("Now-Ms: " + (now + 2 * DAY)), done("Vary: *"))) {
                client = client(ahead.url(), other.url());
                client.product("a").send().orElseThrow();
                client.product("a").send().orElseThrow();

                assertThat(began(ahead, 1)).isBetween(now + DAY, now + 3 * DAY);
            }
            client.product("a").send().orElseThrow();

            assertThat(began(other, 0)).isBetween(now, System.currentTimeMillis());
        }
    }
}
