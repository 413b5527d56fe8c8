package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Hmac;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Terms;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What a gateway signs, and what it lets through to tiers at which every basket costs 1,000 and no key is settled. */
class OffersTest {
    private static final String ITEMS = "\"merchant\":\"m1\",\"items\":[{\"sku\":\"a\",\"quantity\":2}]";
    private static final String TERMS = ",\"adjustments\":[{\"kind\":\"tax\",\"amount\":80},"
            + "{\"kind\":\"shipping\",\"amount\":500},{\"kind\":\"discount\",\"amount\":100}],\"fee\":148";

    private final List<Attempt> sentOn = new CopyOnWriteArrayList<>();
    private final TestGateway gateway = new TestGateway((attempt, done) -> {
        sentOn.add(attempt);
        done.accept(verdictOn(attempt.request()));
    });
    private final Wire wire;

    OffersTest() throws IOException {
        wire = Protocol.values()[0].over(gateway.socket());
    }

    @AfterEach
    void close() throws IOException {
        wire.close();
        gateway.close();
    }

    private static Verdict verdictOn(Request request) {
        Response.Builder response = Response.newBuilder();
        return switch (request.getOperationCase()) {
            case QUOTE ->
                TestGateway.answer(response.setQuote(Quote.newBuilder().setTotal(1_000)));
            case BARRED_CHECKOUT ->
                TestGateway.answer(response.setRejection(Rejection.newBuilder()
                        .setReason(request.getBarredCheckout().getReason())));
            default -> TestGateway.receipt("order", 1);
        };
    }

    @Test
    void theCheckoutHasExactlyTheOffersTerms() throws IOException {
        long before = System.currentTimeMillis();
        JsonNode offer = offer(TERMS + ",\"funding\":\"card\",\"expires_in_s\":60");

        assertThat(wire.call(pay(offer)).status()).isEqualTo(201);

        var checkout = sentOn.getLast().request().getOfferedCheckout();
        Terms terms = checkout.getTerms();
        assertThat(List.of(offer.get("total").asLong(), checkout.getExpectedTotal(), terms.getTotal()))
                .containsOnly(1_480L);
        assertThat(checkout.getBasket()).isEqualTo(sentOn.getFirst().request().getQuote());
        assertThat(terms.getAdjustmentsList())
                .map(Adjustment::getKind)
                .containsExactly(Adjustment.Kind.TAX, Adjustment.Kind.SHIPPING, Adjustment.Kind.DISCOUNT);
        assertThat(List.of(terms.getOperator(), terms.getFee(), terms.getCard()))
                .containsExactly("shop", 148L, true);
        assertThat(terms.getExpiresMs() - 60_000).isBetween(before, System.currentTimeMillis());
        assertThat(Instant.parse(offer.get("expires").asText())).isEqualTo(Instant.ofEpochMilli(terms.getExpiresMs()));
    }

    @Test
    void admissionSeesTheShopperAndNoDate() throws IOException {
        wire.call(pay(offer("")));

        assertThat(sentOn.getFirst().head().caller())
                .isEqualTo(sentOn.getLast().head().caller());
        assertThat(sentOn.getLast().head().ageNanos()).isEqualTo(Arrival.UNDATED);
    }

    @Test
    void anotherKeyOrShopperGoesNoFurther() throws IOException {
        JsonNode offer = offer(TERMS);

        assertRefused(pay(offer).key("another"), 400, offer.get("id").asText());
        assertRefused(pay(offer).key(offer(TERMS).get("id").asText()), 400, "offer's id");
        assertRefused(pay(offer).as("shopper:bob"), 403, "another shopper's");
        assertThat(sentOn).allMatch(attempt -> attempt.request().hasQuote());
    }

    @Test
    void noChangeOfOneCharacterPaysOrPassesForTheSameRequest() throws IOException {
        JsonNode offer = offer(TERMS);
        String text = offer.get("offer").asText();
        wire.call(pay(offer));
        var fingerprint = sentOn.getLast().request().getFingerprint();
        sentOn.clear();

        for (int at = 0; at < text.length(); at++) {
            for (char other : new char[] {(char) (text.charAt(at) + 1), 'A', '.', '=', 'é'}) {
                String altered = text.substring(0, at) + other + text.substring(at + 1);
                if (!altered.equals(text)) {
                    assertRefused(pay(offer).body("{\"offer\":\"" + altered + "\"}"), 403, "altered");
                }
            }
            if (at > 0) {
                assertRefused(pay(offer).body("{\"offer\":\"" + text.substring(0, at) + "\"}"), 403, "altered");
            }
        }

        assertThat(sentOn)
                .isNotEmpty()
                .map(Attempt::request)
                .allMatch(sent ->
                        sent.hasBarredCheckout() && !sent.getFingerprint().equals(fingerprint));
    }

    @Test
    void tokensAndOffersNeverPassForEachOther() throws IOException {
        JsonNode offer = offer("");
        String text = offer.get("offer").asText();
        String content = text.substring(0, text.indexOf('.'));
        String asTokensAreSigned = content + "."
                + Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(Hmac.sha256(Call.TOKEN_KEY).doFinal(content.getBytes(US_ASCII)));
        String token =
                new TokenMint(Call.TOKEN_KEY).mint("shopper:ann", Instant.now().plusSeconds(60));

        assertRefused(pay(offer).body("{\"offer\":\"" + token + "\"}"), 403, "altered");
        assertRefused(pay(offer).body("{\"offer\":\"" + asTokensAreSigned + "\"}"), 403, "altered");
        assertRefused(pay(offer).set("authorization", "Bearer " + text), 401, "JWT");
    }

    @Test
    void beforeFormatSevenNothingOfAnOfferReachesAnotherNode() throws IOException {
        JsonNode offer = offer(TERMS);
        sentOn.clear();
        gateway.features().useFormat(6);
        gateway.features().requireOffers(true);

        Answer made = wire.call(ask(TERMS));
        assertThat(made.status()).isEqualTo(503);
        assertThat(made.headers()).containsKey("retry-after");
        assertRefused(pay(offer), 503, "format 7");
        assertRefused(Call.of("POST", "/v1/orders/o/fund").as("operator:shop").key("k"), 503, "format 7");
        assertRefused(Call.checkout("plain"), 403, "only checkouts with an offer");
        assertThat(sentOn).isEmpty();
    }

    @Test
    void aCheckoutThatLacksARequiredOfferCanOnlyReplay() throws IOException {
        wire.call(Call.checkout("plain"));
        gateway.features().requireOffers(true);

        assertRefused(Call.checkout("plain"), 403, "only checkouts with an offer");

        assertThat(sentOn.getLast().request().hasBarredCheckout()).isTrue();
        assertThat(sentOn.getLast().request().getFingerprint())
                .isEqualTo(sentOn.getFirst().request().getFingerprint());
        assertThat(wire.call(pay(offer(""))).status()).isEqualTo(201);
    }

    static Stream<Arguments> badOffers() {
        String tax = "{\"kind\":\"tax\",\"amount\":1}";
        return Stream.of(
                Arguments.of(adjusted("vat", "1"), "tax, shipping or discount"),
                Arguments.of(adjusted("tax", "0"), "amount must be from 1"),
                Arguments.of(adjusted("discount", "-1"), "amount must be from 1"),
                Arguments.of(adjusted("tax", "1.5"), "whole number"),
                Arguments.of(adjusted("tax", Long.toString(Long.MAX_VALUE - 1)), "amount"),
                Arguments.of(adjusted("discount", "1000"), "a total of 0"),
                Arguments.of(adjusted("shipping", "1000000000000"), "at most"),
                Arguments.of(",\"adjustments\":[{\"kind\":\"tax\"}]", "amount is missing"),
                Arguments.of(",\"adjustments\":[" + String.join(",", Collections.nCopies(17, tax)) + "]", "0 to 16"),
                Arguments.of(",\"fee\":-1", "fee must be from 0"),
                Arguments.of(",\"fee\":1001", "which is 1000"),
                Arguments.of(",\"funding\":\"cash\"", "balance or card"),
                Arguments.of(",\"expires_in_s\":0", "expires_in_s"),
                Arguments.of(",\"expires_in_s\":2592001", "expires_in_s"),
                Arguments.of(",\"total\":1", "takes only"));
    }

    @ParameterizedTest
    @MethodSource("badOffers")
    void aBadOfferIsNotSigned(String members, String cause) throws IOException {
        Answer answer = wire.call(ask(members));

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.json().path("detail").asText()).contains(cause);
    }

    @Test
    void onlyAnOperatorMakesOffersAndNoCheckoutAddsToOne() throws IOException {
        JsonNode offer = offer("");
        String start = "{\"offer\":" + offer.get("offer");

        assertThat(wire.call(ask("").as("shopper:ann")).status()).isEqualTo(403);
        assertThat(wire.call(ask("").as("merchant:m1")).status()).isEqualTo(403);
        assertRefused(pay(offer).body(start + "," + ITEMS + "}"), 400, "merchant cannot be given with offer");
        assertRefused(pay(offer).body(start + ",\"expected_total\":1}"), 400, "expected_total cannot be given");
        assertRefused(pay(offer).body(start + ",\"fee\":0}"), 400, "takes only");
        assertRefused(pay(offer).body("{\"offer\":\"\"}"), 400, "offer is empty");
    }

    private static String adjusted(String kind, String amount) {
        return ",\"adjustments\":[{\"kind\":\"" + kind + "\",\"amount\":" + amount + "}]";
    }

    private static Call ask(String members) {
        return Call.of("POST", "/v1/offers").as("operator:shop").body("{\"shopper\":\"ann\"," + ITEMS + members + "}");
    }

    private JsonNode offer(String members) throws IOException {
        Answer answer = wire.call(ask(members));
        assertThat(answer.status()).as(answer.body()).isEqualTo(200);
        return answer.json();
    }

    private static Call pay(JsonNode offer) {
        return Call.checkout(offer.get("id").asText()).body("{\"offer\":" + offer.get("offer") + "}");
    }

    private void assertRefused(Call call, int status, String cause) throws IOException {
        Answer answer = wire.call(call);
        assertThat(answer.status()).as(answer.body()).isEqualTo(status);
        assertThat(answer.json().path("detail").asText()).contains(cause);
        assertThat(answer.headers()).containsEntry("outcome", "refused");
    }
}
