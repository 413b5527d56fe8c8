package dev.tallowpay.gateway.api;

import static dev.tallowpay.gateway.kit.Call.CHECKOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BadRequestTest {
    private static final HeldEdge EDGE = new HeldEdge();

    @AutoClose
    private static final TestGateway GATEWAY = new TestGateway(EDGE);

    record Bad(Call call, int status, String code, String cause) {}

    static Stream<Bad> unknownParameters() {
        return Stream.of(Route.ALL)
                .map(route -> Call.of(route.method, route.template.replaceAll("[{}]", "") + "?owner=merchant:m1"))
                .map(call -> field(call.as("shopper:ann"), "takes"));
    }

    private static Call merchant(String method, String path, String body) {
        return Call.of(method, path).as("merchant:m").key("k").body(body);
    }

    static Stream<Bad> cases() throws IOException {
        Call good = Call.checkout("k");
        String expired = new TokenMint(Call.TOKEN_KEY).mint("shopper:ann", Instant.ofEpochSecond(1_000));
        String foreign = new TokenMint(new byte[32]).mint("shopper:ann", Instant.MAX);
        String item = "{\"sku\":\"a\",\"quantity\":2}";
        return Stream.of(
                new Bad(good.body(""), 400, "malformed_json", "empty"),
                new Bad(good.body("{\"merchant\":"), 400, "malformed_json", "column"),
                new Bad(good.body(CHECKOUT + "{}"), 400, "malformed_json", "after the end"),
                new Bad(good.body(CHECKOUT.getBytes(UTF_16)), 400, "malformed_json", "byte order mark of UTF-16"),
                new Bad(
                        good.body(CHECKOUT.replace("m1", "\u00c1\u00ad1").getBytes(ISO_8859_1)),
                        400,
                        "malformed_json",
                        "UTF-8"),
                new Bad(good.body(gzipped(CHECKOUT)), 415, "encoded_body", "gzipped"),
                new Bad(
                        good.body(gzipped(CHECKOUT)).set("content-encoding", "gzip"),
                        415,
                        "encoded_body",
                        "Content-Encoding"),
                new Bad(good.set("if-match", "\"v1\""), 412, "precondition_failed", "If-Match"),
                new Bad(good.set("if-none-match", "*"), 412, "precondition_failed", "If-None-Match"),
                new Bad(good.set("if-none-match", "\"v1\""), 412, "precondition_failed", "If-None-Match"),
                new Bad(
                        good.set("if-unmodified-since", "Sat, 01 Jan 2000 00:00:00 GMT"),
                        412,
                        "precondition_failed",
                        "If-Unmodified-Since"),
                new Bad(Call.of("GET", "/" + "p".repeat(9_000)), 414, "target_too_long", "8192"),
                field(Call.of("POST", "/v1/keys/k%20/close").as("shopper:ann"), "spaces around it"),
                field(good.body(CHECKOUT.replace("2598", "1,\"reference\":\"" + "é".repeat(65) + "\"")), "128 bytes"),
                field(good.body(CHECKOUT.replace("2598", "1,\"reference\":\"a\\nb\"")), "control characters"),
                field(good.body(CHECKOUT.replace("2598", "1,\"reference\":7")), "reference must be a string"),
                field(good.body(CHECKOUT.replace("2598", "1,\"clear_cart\":\"true\"")), "true or false"),
                field(merchant("PUT", "/v1/products/a", "{\"price\":1,\"stock\":-1}"), "stock must be from 0"),
                field(merchant("PUT", "/v1/products/a", "{\"price\":1,\"hold_s\":0}"), "hold_s must be from 1"),
                field(merchant("PUT", "/v1/products/a", "{\"stock\":1}"), "price is missing"),
                field(merchant("POST", "/v1/products/a/price", "{\"price\":0}"), "price must be"),
                field(merchant("POST", "/v1/products/a/price", "{\"price\":1,\"hold_s\":-1}"), "hold_s must be"),
                field(merchant("POST", "/v1/products/a/stock", "{\"change\":-1000000000001}"), "change must be"),
                field(merchant("POST", "/v1/orders/o/capture", "{}"), "amount is missing"),
                field(merchant("POST", "/v1/orders/o/void", "{\"amount\":1}"), "takes no amount"),
                field(merchant("DELETE", "/v1/products/a", "{\"stock\":1}"), "stock"),
                field(
                        Call.of("DELETE", "/v1/cart/items/m1/a")
                                .as("shopper:ann")
                                .key("k")
                                .body("{\"quantity\":1}"),
                        "quantity"),
                field(Call.of("POST", "/v1/keys/k/close").as("shopper:ann").body("{\"dry_run\":true}"), "dry_run"),
                field(merchant("POST", "/v1/payouts", "{\"operator\":\"operator:o\",\"amount\":1}"), "prefix"),
                field(Call.of("GET", "/v1/products?after=tea").as("merchant:m"), "cursor"),
                field(Call.of("GET", "/v1/products?after=ff").as("merchant:m"), "cursor"),
                field(Call.of("GET", "/v1/orders?order=desc").as("merchant:m"), "oldest or newest"),
                field(Call.of("GET", "/v1/events?wait_ms=30001").as("merchant:m"), "wait_ms must be"),
                field(good.body("[]"), "must be an object"),
                field(good.body("{}"), "merchant is missing"),
                field(good.body(CHECKOUT.replace(":2}", ":0}")), "quantity must be from 1"),
                field(good.body(CHECKOUT.replace(":2}", ":-1}")), "quantity must be from 1"),
                field(good.body(CHECKOUT.replace(":2}", ":1.0}")), "quantity must be a whole number"),
                field(good.body(CHECKOUT.replace(":2}", ":\"2\"}")), "quantity must be a whole number"),
                field(good.body(CHECKOUT.replace("2598", "9223372036854775807")), "expected_total must be from"),
                field(good.body(CHECKOUT.replace("2598", "18446744073709554214")), "expected_total is out of range"),
                field(good.body(CHECKOUT.replace("2598", "1,\"expected_total\":2")), "more than once"),
                field(good.body(CHECKOUT.replace("2598", "1,\"currency\":\"EUR\"")), "not currency"),
                field(good.body(CHECKOUT.replace("\"m1\"", "null")), "merchant must be a string"),
                field(good.body(CHECKOUT.replace("m1", "m\\u0000")), "control characters"),
                field(good.body(CHECKOUT.replace(item, "")), "number of items"),
                field(good.body(CHECKOUT.replace(item, (item + ",").repeat(100) + item)), "number of items"),
                field(
                        Call.of("DELETE", "/v1/cart/items/m1/%ff")
                                .as("shopper:ann")
                                .key("k"),
                        "UTF-8"),
                field(Call.of("POST", "/v1/keys/%0a/close").as("shopper:ann"), "printable"),
                field(Call.of("GET", "/v1/events?after=x").as("shopper:ann"), "cursor"),
                field(Call.of("GET", "/v1/orders?limit=4294967297").as("shopper:ann"), "limit must be"),
                field(Call.of("GET", "/v1/events?cursor=5").as("shopper:ann"), "takes only"),
                field(Call.of("GET", "/v1/events?limit").as("shopper:ann"), "has no value"),
                field(Call.of("GET", "/v1/events?after=&%61fter=1").as("shopper:ann"), "more than once"),
                field(Call.of("GET", "/v1/events?after=%ff").as("shopper:ann"), "percent-encoded"),
                field(
                        Call.of("POST", "/v1/top-ups")
                                .as("operator:o")
                                .key("k")
                                .body("{\"shopper\":\"\",\"amount\":5}"),
                        "shopper must be 1 to 128 bytes"),
                new Bad(good.without("idempotency-key"), 400, "missing_key", "Idempotency-Key"),
                header(good.key("k".repeat(256)), "1 to 255"),
                header(good.key("\"\""), "1 to 255"),
                header(good.key("\"a\"b\""), "quotes"),
                header(good.add("idempotency-key", "other"), "more than once"),
                header(good.set("deadline-ms", "-1"), "Deadline-Ms"),
                header(good.set("spent-seconds", "-1.000"), "Spent-Seconds"),
                header(good.set("x-request-id", "é"), "X-Request-Id"),
                new Bad(good.without("authorization"), 401, "missing_token", "Bearer"),
                new Bad(good.set("authorization", "Bearer x"), 401, "invalid_token", "JWT"),
                new Bad(good.set("authorization", "Bearer " + foreign), 401, "invalid_token", "this cluster's key"),
                new Bad(good.set("authorization", "Bearer " + expired), 401, "expired_token", "exp"),
                new Bad(good.as("merchant:ann"), 403, "forbidden", "merchant"),
                new Bad(Call.of("POST", "/v1/top-ups").as("shopper:ann").key("k"), 403, "forbidden", "shopper"),
                new Bad(Call.of("POST", "/v1/checkout"), 404, "no_such_path", "openapi"),
                new Bad(Call.of("PUT", "/v1/checkouts"), 405, "wrong_method", "POST"),
                new Bad(good.body(CHECKOUT + " ".repeat(40_000)), 413, "body_too_large", "32768"),
                new Bad(good.set("cookie", "c".repeat(9_000)), 431, "headers_too_large", "8192"));
    }

    private static byte[] gzipped(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toByteArray();
    }

    private static Bad field(Call call, String cause) {
        return new Bad(call, 400, "invalid_field", cause);
    }

    private static Bad header(Call call, String cause) {
        return new Bad(call, 400, "invalid_header", cause);
    }

    @ParameterizedTest
    @MethodSource({"cases", "unknownParameters"})
    void namesTheCauseAndGoesNoFurther(Bad bad) throws IOException {
        for (Protocol protocol : Protocol.values()) {
            try (Wire wire = protocol.over(GATEWAY.socket())) {
                Answer answer = wire.call(bad.call());

                assertThat(answer.status()).as("%s: %s", protocol, answer).isEqualTo(bad.status());
                assertThat(answer.code()).isEqualTo(bad.code());
                assertThat(answer.json().path("detail").asText()).contains(bad.cause());
                assertThat(answer.headers())
                        .containsEntry("content-type", "application/problem+json")
                        .containsKey("x-request-id");
                boolean read =
                        bad.call().method().equals("GET") || bad.call().target().matches("/v1/(quotes|offers).*");
                assertThat(answer.headers().get("outcome")).isEqualTo(read ? null : "refused");
                assertThat(EDGE.waiting()).isZero();
            }
        }
    }
}
