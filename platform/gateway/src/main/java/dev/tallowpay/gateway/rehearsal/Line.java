package dev.tallowpay.gateway.rehearsal;

import dev.tallowpay.gateway.auth.TokenMint;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** One made-up request. Header names are in lower case, which suits both protocols. */
record Line(String method, String path, Map<String, String> headers, String body) {
    private static final String BASKET = """
            "merchant":"m1","items":[{"sku":"tea","quantity":2},{"sku":"jam","quantity":1}]""";

    /** Mostly checkouts, from clients that mark their attempts and from those that do not. */
    static Line draw(TokenMint tokens, RandomGenerator random, int deadlineMillis) {
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        String token = tokens.mint(
                "shopper:" + random.nextInt(1_000_000), Instant.now().plusSeconds(3_600));
        Map<String, String> headers = new LinkedHashMap<>();
        headers.put("authorization", "Bearer " + token);
        headers.put("content-type", "application/json");
        headers.put("idempotency-key", key);
        if (random.nextInt(4) > 0) {
            String hex = HexFormat.of().toHexDigits(random.nextLong());
            headers.put("x-request-id", hex);
            headers.put("traceparent", "00-" + hex + hex + "-" + hex + "-01");
            headers.put("deadline-ms", Integer.toString(deadlineMillis));
            headers.put("patience-ms", "30000");
            headers.put("attempt", random.nextInt(8) == 0 ? "2" : "1");
        }
        return switch (random.nextInt(16)) {
            case 0, 1 -> new Line("POST", "/v1/quotes", headers, "{" + BASKET + "}");
            case 2 -> new Line("POST", "/v1/cart/items", headers, """
                    {"merchant":"m1","sku":"tea","quantity":1}""");
            case 3 -> new Line("GET", "/v1/account", headers, "");
            case 4 -> new Line("POST", "/v1/keys/" + key + "/close", headers, "");
            default -> new Line("POST", "/v1/checkouts", headers, "{" + BASKET + ",\"expected_total\":2598}");
        };
    }
}
