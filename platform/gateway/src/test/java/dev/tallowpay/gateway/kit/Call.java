package dev.tallowpay.gateway.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.gateway.auth.TokenMint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A request as a test wants it on the wire, however wrong. */
public record Call(String method, String target, List<Map.Entry<String, String>> headers, byte[] body) {
    public static final byte[] TOKEN_KEY = "a token key of thirty-two bytes!".getBytes(UTF_8);

    public static final String CHECKOUT =
            "{\"merchant\":\"m1\",\"items\":[{\"sku\":\"a\",\"quantity\":2}],\"expected_total\":2598}";

    public static Call of(String method, String target) {
        return new Call(method, target, List.of(), new byte[0]);
    }

    public static Call checkout(String key) {
        return of("POST", "/v1/checkouts").as("shopper:ann").key(key).body(CHECKOUT);
    }

    public Call as(String subject) {
        return set(
                "authorization",
                "Bearer " + new TokenMint(TOKEN_KEY).mint(subject, Instant.now().plusSeconds(3600)));
    }

    public Call key(String key) {
        return set("idempotency-key", key);
    }

    public Call set(String name, String value) {
        return without(name).add(name, value);
    }

    public Call add(String name, String value) {
        List<Map.Entry<String, String>> more = new ArrayList<>(headers);
        more.add(Map.entry(name, value));
        return new Call(method, target, more, body);
    }

    public Call without(String name) {
        return new Call(
                method,
                target,
                headers.stream().filter(header -> !header.getKey().equals(name)).toList(),
                body);
    }

    public Call body(String text) {
        return body(text.getBytes(UTF_8));
    }

    public Call body(byte[] bytes) {
        return new Call(method, target, headers, bytes);
    }

    @Override
    public String toString() {
        return method + " " + target;
    }
}
