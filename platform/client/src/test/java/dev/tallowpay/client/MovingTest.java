package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.SAY_NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.http.HttpConnection;
import dev.tallowpay.client.http.HttpTransport;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MovingTest {
    @Test
    void aDrawDoesNotMoveTheClientToAFrozenHttp1Peer() throws Exception {
        try (var own = new ScriptedGateway();
                var frozen = new ScriptedGateway(SAY_NOTHING)) {
            var transport = new HttpTransport(List.of(own.url(), frozen.url()), null, new Random(1));
            freeze(frozen, transport);
            var home = new Home(2, firstThenSecond(), System.nanoTime());
            var device = new Connections<>(transport, home);

            transport.loop().execute(() -> device.start(0));

            assertThat(transport
                            .loop()
                            .schedule(home::gateway, 1, TimeUnit.SECONDS)
                            .get())
                    .isZero();
        }
    }

    /** It takes one connection at a time, so while it holds a request only its kernel accepts others. */
    private static void freeze(ScriptedGateway second, HttpTransport transport) throws Exception {
        var other = new Connections<>(transport, new Home(2, new Random(1), System.nanoTime()));
        transport.loop().execute(() -> {
            HttpConnection connection = other.to(1);
            var dialed = new CompletableFuture<Dial>();
            connection.whenDialed(dialed::complete);
            dialed.thenCompose(how -> connection.send("GET", "/v1/account", Map.of(), "", false));
        });
        while (second.requests.isEmpty()) {
            Thread.sleep(5);
        }
    }

    /** Starts at the first gateway, and at once draws the second. */
    private static Random firstThenSecond() {
        return new Random() {
            private int draws;

            @Override
            public int nextInt(int bound) {
                return draws++ % bound;
            }

            @Override
            public double nextDouble() {
                return 0;
            }
        };
    }
}
