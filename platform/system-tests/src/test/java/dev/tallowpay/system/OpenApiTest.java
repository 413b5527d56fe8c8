package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.ApiClient;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every operation and every kind of answer, from a real cluster, against the document that it serves. */
class OpenApiTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m";
    private static final String BASKET = "\"merchant\":\"m\",\"items\":[{\"sku\":\"a\",\"quantity\":2}]";
    private static final String CHECKOUT = "{" + BASKET + ",\"expected_total\":2598}";
    private static final String PAY = "POST /v1/checkouts";

    private record Caller(ApiClient api, Slot gateway, OpenApi document) {
        HttpResponse<String> expect(int status, String subject, String request, String key, String body)
                throws IOException {
            HttpResponse<String> response =
                    api.send(gateway, subject, request, body, "Idempotency-Key", key, "Deadline-Ms", "10000");
            assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
            document.check(body, response);
            return response;
        }

        /** A write, and its replay. */
        String twice(int status, String subject, String request, String key, String body) throws IOException {
            HttpResponse<String> first = expect(status, subject, request, key, body);
            HttpResponse<String> replay = expect(status, subject, request, key, " " + body);
            assertThat(first.headers().firstValue("Idempotent-Replayed")).isEmpty();
            assertThat(replay.headers().firstValue("Idempotent-Replayed")).contains("true");
            assertThat(replay.body()).isEqualTo(first.body());
            return first.body();
        }

        /** A ledger gives it only a second, whatever its deadline. */
        String readFeed() throws IOException {
            HttpResponse<String> page = Eventually.get("a page of the feed", () -> {
                try {
                    return Optional.of(api.send(
                                    gateway, "operator:o", "GET /v1/feed?wait_ms=5000", "", "Deadline-Ms", "10000"))
                            .filter(answer -> answer.statusCode() != 503 && answer.statusCode() != 504);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            assertThat(page.statusCode()).as(page.body()).isEqualTo(200);
            document.check("", page);
            return page.body();
        }

        String read(String subject, String path) throws IOException {
            return expect(200, subject, "GET " + path, "-", "").body();
        }
    }

    @Test
    void realAnswersAreAsDescribed(@TempDir Path dir) throws IOException {
        try (TestCluster running = TestCluster.up(dir, "tiny");
                ApiClient api = new ApiClient(running.control())) {
            Slot gateway = running.gateway(0);
            OpenApi document = new OpenApi(
                    api.send(gateway, SHOPPER, "GET /openapi.json", "").body());
            Caller caller = new Caller(api, gateway, document);

            shop(caller, running);
            sellWithStockAndHolds(caller);
            payAnOfferByCard(caller);
            List<String> before = everything(caller);
            beDeclined(caller);
            sendBadRequests(caller);
            assertThat(everything(caller)).isEqualTo(before);
            assertThat(caller.read(SHOPPER, "/v1/keys/bad")).contains("open");
            assertThat(document.pathsThatNeverSucceeded()).isEmpty();

            HttpResponse<String> late =
                    api.send(gateway, SHOPPER, PAY, CHECKOUT, "Idempotency-Key", "late", "Deadline-Ms", "0");
            assertThat(late.statusCode()).isEqualTo(504);
            document.check(CHECKOUT, late);
            running.control().kill(running.control().slots(Tier.LEDGER));
            caller.expect(503, SHOPPER, PAY, "nobody home", CHECKOUT);
        }
    }

    private static void shop(Caller caller, TestCluster running) throws IOException {
        caller.twice(200, MERCHANT, "PUT /v1/products/a", "price", "{\"price\":1299}");
        caller.expect(200, SHOPPER, "POST /v1/quotes", "-", "{" + BASKET + "}");
        caller.twice(200, SHOPPER, "POST /v1/cart/items", "add", "{\"merchant\":\"m\",\"sku\":\"a\",\"quantity\":1}");
        assertThat(caller.read(SHOPPER, "/v1/cart")).contains("\"quantity\":1");
        caller.expect(200, SHOPPER, "DELETE /v1/cart/items/m/a", "remove", "");
        String receipt = caller.twice(201, SHOPPER, PAY, "pay", CHECKOUT);
        Eventually.until("settlement", () -> running.balance(MERCHANT) == 2598);
        String order = "{\"order_id\":" + new ObjectMapper().readTree(receipt).required("order_id");
        caller.twice(201, MERCHANT, "POST /v1/refunds", "refund", order + ",\"amount\":98}");
        caller.twice(409, MERCHANT, "POST /v1/refunds", "too much", order + ",\"amount\":2501}");
        caller.twice(201, "operator:o", "POST /v1/top-ups", "top-up", "{\"shopper\":\"ann\",\"amount\":5}");
        Eventually.until("settlement", () -> running.balance(SHOPPER) == 100_000_000 - 2500 + 5);
        caller.twice(201, "operator:o", "POST /v1/revocations", "revoke", "{\"subject\":\"shopper:thief\"}");
        caller.expect(400, "operator:o", "POST /v1/revocations", "bad", "{\"subject\":\"thief\"}");
        caller.expect(403, MERCHANT, "POST /v1/revocations", "bad", "{\"subject\":\"shopper:ann\"}");
        assertThat(caller.read(SHOPPER, "/v1/merchants/m/products/a"))
                .isEqualTo("{\"merchant\":\"m\",\"sku\":\"a\",\"price\":1299,\"sold_out\":false}");
        caller.expect(404, SHOPPER, "GET /v1/merchants/m/products/none", "-", "");
        caller.twice(200, MERCHANT, "PUT /v1/products/dear", "dear", "{\"price\":1000000000}");
    }

    private static void sellWithStockAndHolds(Caller caller) throws IOException {
        String seller = "merchant:inn";
        String guest = "shopper:bo";
        String room = "/v1/products/room";
        String booking = "{\"merchant\":\"inn\",\"items\":[{\"sku\":\"room\",\"quantity\":1}],\"expected_total\":90,"
                + "\"reference\":\"<é> \\\"1\\\"\",\"clear_cart\":true}";
        caller.twice(200, seller, "PUT " + room, "put", "{\"price\":90,\"stock\":3,\"hold_s\":600}");
        caller.twice(200, seller, "PUT /v1/products/lamp", "lamp", "{\"price\":5}");
        caller.twice(200, seller, "POST /v1/products/lamp/price", "dearer", "{\"price\":6}");
        caller.twice(200, seller, "POST " + room + "/stock", "less", "{\"change\":-1}");
        caller.twice(409, seller, "POST " + room + "/stock", "too few", "{\"change\":-3}");
        caller.twice(200, guest, "PUT /v1/cart/items/inn/room", "line", "{\"quantity\":1}");
        String first = orderAt(caller.expect(201, guest, PAY, "first", booking).body());
        String second = orderAt(caller.twice(201, guest, PAY, "second", booking));
        assertThat(caller.twice(409, guest, PAY, "third", booking)).contains("out_of_stock");
        assertThat(caller.read(guest, "/v1/cart")).isEqualTo("{\"items\":[]}");
        assertThat(caller.read(seller, first)).contains("\"state\":\"held\"", "\"total\":90", "\"expires\"");
        assertThat(caller.read(seller, "/v1/account")).isEqualTo("{\"balance\":0,\"held\":180}");

        caller.expect(400, seller, "POST " + second + "/void", "void", "{\"amount\":1}");
        caller.twice(201, seller, "POST " + first + "/capture", "capture", "{\"amount\":80}");
        caller.twice(201, seller, "POST " + second + "/void", "void", "");
        caller.twice(409, seller, "POST " + first + "/void", "late", "");
        caller.twice(201, seller, "POST /v1/payouts", "out", "{\"operator\":\"o\",\"amount\":80,\"reference\":\"r\"}");
        caller.twice(402, seller, "POST /v1/payouts", "more", "{\"operator\":\"o\",\"amount\":1}");
        caller.expect(404, SHOPPER, "GET " + first, "-", "");
        assertThat(new ObjectMapper()
                        .readTree(caller.read(guest, first))
                        .required("reference")
                        .asText())
                .isEqualTo("<é> \"1\"");
        assertThat(caller.read(guest, "/v1/orders?order=newest&limit=1"))
                .contains("voided")
                .doesNotContain("paid");
        assertThat(caller.read(seller, "/v1/events?wait_ms=5000")).contains("capture", "void", "payout");
        assertThat(caller.read(seller, "/v1/events?after=5&wait_ms=200")).contains("\"events\":[]");
        assertThat(caller.read("operator:o", first)).isEqualTo(caller.read(seller, first));
        assertThat(caller.readFeed())
                .contains("\"sku\":\"room\"", "capture", "refund")
                .doesNotContain("payout");
        caller.expect(403, seller, "GET /v1/feed", "-", "");
        assertThat(caller.read(seller, room)).contains("\"stock\":1");
        assertThat(caller.read(MERCHANT, "/v1/products")).contains("\"stock\":null");
        caller.twice(200, seller, "DELETE " + room, "remove", "");
        caller.expect(404, seller, "GET " + room, "-", "");
    }

    private static void payAnOfferByCard(Caller caller) throws IOException {
        String buyer = "shopper:cy";
        String terms = "{\"shopper\":\"cy\",\"merchant\":\"inn\",\"items\":[{\"sku\":\"lamp\",\"quantity\":5}],"
                + "\"adjustments\":[{\"kind\":\"tax\",\"amount\":3}],\"fee\":4,\"funding\":\"card\"}";
        JsonNode offer = new ObjectMapper()
                .readTree(caller.expect(200, "operator:mall", "POST /v1/offers", "-", terms)
                        .body());
        String key = offer.required("id").asText();
        String body = "{\"offer\":" + offer.required("offer") + "}";
        caller.expect(403, SHOPPER, PAY, key, body);
        String order = orderAt(caller.twice(201, buyer, PAY, key, body));
        assertThat(caller.read(buyer, order)).contains("\"state\":\"unfunded\"", "\"total\":33");
        caller.expect(400, "operator:mall", "POST " + order + "/fund", "fund", "{\"amount\":1}");
        caller.twice(201, "operator:mall", "POST " + order + "/fund", "fund", "{\"reference\":\"r\"}");
        caller.twice(409, "operator:mall", "POST " + order + "/fund", "again", "");
        assertThat(caller.read("merchant:inn", "/v1/events")).contains("\"funding\"", "\"fee_change\":4");
    }

    private static String orderAt(String receipt) throws IOException {
        return "/v1/orders/"
                + new ObjectMapper().readTree(receipt).required("order_id").asText();
    }

    private static void beDeclined(Caller caller) throws IOException {
        caller.twice(409, SHOPPER, PAY, "differs", CHECKOUT.replace("2598", "1"));
        caller.twice(
                402, SHOPPER, PAY, "poor", CHECKOUT.replace("\"a\"", "\"dear\"").replace("2598", "2000000000"));
        caller.expect(200, SHOPPER, "POST /v1/keys/closed/close", "-", "");
        caller.expect(410, SHOPPER, PAY, "closed", CHECKOUT);
        assertThat(caller.read(SHOPPER, "/v1/keys/%22pay%22")).contains("\"applied\"");
        assertThat(caller.read(SHOPPER, "/v1/keys/closed")).contains("not_applied");
    }

    private static void sendBadRequests(Caller caller) throws IOException {
        caller.expect(400, SHOPPER, PAY, "bad", "{");
        caller.expect(400, SHOPPER, PAY, "bad", CHECKOUT.replace(":2}", ":-2}"));
        caller.expect(
                400, SHOPPER, PAY, "bad", CHECKOUT.replace("\"a\"", "\"dear\"").replace(":2}", ":10000}"));
        caller.expect(400, SHOPPER, PAY, "k".repeat(300), CHECKOUT);
        caller.expect(400, SHOPPER, "GET /v1/events?after=4", "-", "");
        caller.expect(403, SHOPPER, "POST /v1/top-ups", "bad", "{\"shopper\":\"ann\",\"amount\":5}");
        caller.expect(404, SHOPPER, PAY, "bad", CHECKOUT.replace("\"a\"", "\"none\""));
        caller.expect(404, MERCHANT, "POST /v1/refunds", "bad", "{\"order_id\":\"none\",\"amount\":1}");
        caller.expect(413, SHOPPER, PAY, "bad", CHECKOUT + " ".repeat(40_000));
        caller.expect(422, SHOPPER, PAY, "pay", CHECKOUT.replace(":2}", ":3}"));
    }

    private static List<String> everything(Caller caller) throws IOException {
        return List.of(
                caller.read(SHOPPER, "/v1/account"),
                caller.read(SHOPPER, "/v1/cart"),
                caller.read(SHOPPER, "/v1/orders"),
                timeless(caller.read(SHOPPER, "/v1/events")),
                caller.read(SHOPPER, "/v1/keys/pay"),
                caller.read(MERCHANT, "/v1/account"),
                caller.read(MERCHANT, "/v1/orders?limit=1"),
                timeless(caller.read(MERCHANT, "/v1/events?after=1")));
    }

    private static String timeless(String page) {
        return page.replaceFirst(",\"complete_through\":\"[^\"]+\"", "");
    }
}
