package dev.tallowpay.gateway.kit;

import dev.tallowpay.gateway.auth.TokenMint;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** A request that has reached the edge with a token which is about to expire. */
public record Expiring(Call call, Wire wire, HeldEdge.Held held, Instant expiry) implements AutoCloseable {
    public interface Tokens {
        String until(Instant expiry) throws Exception;
    }

    public static Expiring send(TestGateway gateway, HeldEdge edge, Call call) throws Exception {
        return send(gateway, edge, call, expiry -> new TokenMint(Call.TOKEN_KEY).mint("shopper:ann", expiry));
    }

    /** On a slow machine a token may expire on the way, so it is tried again with a longer life. */
    public static Expiring send(TestGateway gateway, HeldEdge edge, Call call, Tokens tokens) throws Exception {
        for (int seconds = 1; seconds < 60; seconds *= 2) {
            Instant expiry = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(seconds);
            Call signed = call.set("authorization", "Bearer " + tokens.until(expiry));
            Wire wire = Protocol.HTTP_1.over(gateway.socket());
            wire.send(signed);
            while (edge.waiting() == 0 && wire.in.available() == 0) {
                Thread.sleep(1);
            }
            if (edge.waiting() > 0) {
                return new Expiring(signed, wire, edge.next(), expiry);
            }
            wire.close();
        }
        throw new AssertionError("the gateway took no token");
    }

    public void awaitExpiry() throws InterruptedException {
        while (!Instant.now().isAfter(expiry)) {
            Thread.sleep(10);
        }
    }

    @Override
    public void close() throws IOException {
        wire.close();
    }
}
