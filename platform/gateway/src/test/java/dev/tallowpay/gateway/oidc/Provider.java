package dev.tallowpay.gateway.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.gateway.auth.Issuer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A provider on loopback, which publishes what a test tells it to. */
final class Provider implements AutoCloseable {
    final String issuer;
    final AtomicInteger fetches = new AtomicInteger();
    volatile int status = 200;
    volatile String body = "";
    volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);
    private final HttpServer server;

    Provider(String issuer, JWK... keys) {
        this.issuer = issuer;
        publish(keys);
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", exchange -> {
            try (exchange) {
                fetches.incrementAndGet();
                // Read first, so that a fetch which has passed the gate shows nothing that was published later.
                byte[] published = body.getBytes(UTF_8);
                gate.join();
                exchange.getResponseHeaders().add("Location", "/moved");
                exchange.sendResponseHeaders(exchange.getRequestURI().getPath().equals("/moved") ? 200 : status, 0);
                exchange.getResponseBody().write(published);
            }
        });
        server.start();
    }

    void publish(JWK... keys) {
        body = new JWKSet(List.of(keys)).toString();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/keys");
    }

    Issuer as(Issuer.Role role) {
        return new Issuer(issuer, url(), role.label() + "s", role, issuer);
    }

    /** A shopper's, for an hour. */
    Map<String, Object> claims(String sub) {
        return new HashMap<>(Map.of(
                "iss",
                issuer,
                "aud",
                "shoppers",
                "sub",
                sub,
                "exp",
                Instant.now().getEpochSecond() + 3_600));
    }

    String token(JWK key, String sub) throws JOSEException {
        return sign(key, header(key), new Payload(claims(sub)));
    }

    static JWSHeader.Builder header(JWK key) {
        return new JWSHeader.Builder(key instanceof RSAKey ? JWSAlgorithm.RS256 : JWSAlgorithm.ES256)
                .keyID(key.getKeyID());
    }

    static String sign(JWK key, JWSHeader.Builder header, Payload claims) throws JOSEException {
        JWSObject token = new JWSObject(header.build(), claims);
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(key));
        return token.serialize();
    }

    @Override
    public void close() {
        gate.complete(null);
        server.stop(0);
    }
}
