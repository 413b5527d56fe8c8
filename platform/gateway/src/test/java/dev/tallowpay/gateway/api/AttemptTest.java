package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.Arrival;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.v4.Decline;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From a request to the attempt that the edge sees, and from its verdict to the answer. */
class AttemptTest {
    private final HeldEdge edge = new HeldEdge();

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge);

    private Attempt attemptOf(Call call) throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(call);
            return edge.next().attempt();
        }
    }

    private Request requestOf(Call call) throws Exception {
        return attemptOf(call).request();
    }

    private Answer answerTo(Call call, Verdict verdict) throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(call);
            edge.next().answer(gateway, verdict);
            return wire.read();
        }
    }

    @ParameterizedTest
    @CsvSource({"shopper:ann", "merchant:m1", "operator:o"})
    void anyShopperWhoCanHoldATokenCanBeToppedUp(String id) throws Exception {
        Call topUp = Call.of("POST", "/v1/top-ups")
                .as("operator:o")
                .key("k")
                .body("{\"shopper\":\"" + id + "\",\"amount\":5}");

        assertThat(requestOf(Call.checkout("k").as("shopper:" + id)).getCaller())
                .isEqualTo("shopper:" + id);
        assertThat(requestOf(topUp).getTopUp().getShopper()).isEqualTo(id);
    }

    @Test
    void carriesTheHeaders() throws Exception {
        Attempt attempt = attemptOf(Call.checkout("k")
                .set("traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01")
                .set("x-request-id", "r1")
                .set("attempt", "2")
                .set("patience-ms", "9000")
                .set("retry-ticket", "t"));

        assertThat(attempt.head().flow()).isEqualTo(Flow.PAYMENT);
        assertThat(attempt.trace()).isEqualTo(new Trace(0x0af7651916cd43ddL, 0x8448eb211c80319cL, 0xb7ad6b7169203331L));
        assertThat(attempt.request().getRequestId()).isEqualTo("r1");
        assertThat(attempt.head().number()).isEqualTo(2);
        assertThat(attempt.head().patienceNanos()).isEqualTo(9_000_000_000L);
        assertThat(attempt.head().ticket()).isEqualTo("t");
        assertThat(attempt.head().deadline().remainingNanos(attempt.head().arrivedAt()))
                .isEqualTo(2_000_000_000L);
    }

    @Test
    void readsTheDateFromItsHeaderOrElseFromTheKey() throws Exception {
        long hourAgo = System.currentTimeMillis() - 3_600_000;
        String key = new UUID(hourAgo << 16 | 0x7abc, Long.MIN_VALUE).toString();
        Call stated = Call.checkout(key).set("began-ms", Long.toString(hourAgo + 7_200_000));

        assertThat(attemptOf(Call.checkout(key)).head().ageNanos() / 1e9).isBetween(3_500.0, 3_700.0);
        assertThat(attemptOf(stated).head().ageNanos() / 1e9).isBetween(-3_700.0, -3_500.0);
        assertThat(attemptOf(Call.checkout(UUID.randomUUID().toString())).head().ageNanos())
                .isEqualTo(Arrival.UNDATED);
    }

    @Test
    void tellsItsClockToACallerWhoseDateIsOff() throws Exception {
        var refused = new Verdict(new Reply.Refused(Cause.OVERLOADED), 1, null);
        long before = System.currentTimeMillis();

        assertThat(answerTo(Call.checkout("k").set("began-ms", "5"), refused)
                        .headers()
                        .get("now-ms"))
                .asLong()
                .isBetween(before, System.currentTimeMillis());
        assertThat(answerTo(Call.checkout("k"), refused).headers()).doesNotContainKey("now-ms");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "1799545000.123", "now"})
    void refusesAMalformedDate(String date) throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(Call.checkout("k").set("began-ms", date));
            Answer answer = wire.read();

            assertThat(answer.status()).isEqualTo(400);
            assertThat(answer.body()).contains("Began-Ms must be a whole number");
        }
    }

    @Test
    void takesOffTheTimeThatAProxyHasSpent() throws Exception {
        Attempt attempt = attemptOf(Call.checkout("k")
                .set("deadline-ms", "21000")
                .set("patience-ms", "30000")
                .set("spent-seconds", "8.250"));

        assertThat(attempt.head().deadline().remainingNanos(attempt.head().arrivedAt()))
                .isEqualTo(12_750_000_000L);
        assertThat(attempt.head().patienceNanos()).isEqualTo(21_750_000_000L);
    }

    @ParameterizedTest
    @CsvSource({"4.000, 2000", "6.500, 1500"})
    void whatALongPollSpentWaitingIsNotTakenOffItsDefaultDeadline(String spent, long millis) throws Exception {
        Attempt attempt = attemptOf(
                Call.of("GET", "/v1/events?wait_ms=6000").as("merchant:m").set("spent-seconds", spent));

        assertThat(attempt.head().deadline().remainingNanos(attempt.head().arrivedAt()))
                .isEqualTo(millis * 1_000_000);
    }

    @Test
    void addsWhatAProxyMayYetSpend() throws Exception {
        Attempt attempt = attemptOf(Call.checkout("k").set("spent-seconds", "0.501+0.550"));

        assertThat(attempt.head().deadline().remainingNanos(attempt.head().arrivedAt()))
                .isEqualTo(949_000_000L);
    }

    @Test
    void addsWhatEachProxyHasSpent() throws Exception {
        Attempt attempt = attemptOf(Call.checkout("k").set("spent-seconds", "0.200+0.100+0.501+0.550"));

        assertThat(attempt.head().deadline().remainingNanos(attempt.head().arrivedAt()))
                .isEqualTo(649_000_000L);
    }

    @Test
    void cutsTheBudgetAndReplacesAMalformedTrace() throws Exception {
        Attempt attempt = attemptOf(
                Call.checkout("k").set("deadline-ms", "9".repeat(30)).set("traceparent", "00-" + "0".repeat(52)));

        assertThat(Duration.ofNanos(
                        attempt.head().deadline().remainingNanos(attempt.head().arrivedAt())))
                .hasSeconds(30);
        assertThat(attempt.trace()).isNotEqualTo(Trace.NONE);
    }

    @Test
    void twoTracesAreReplacedLikeAMalformedOne() throws Exception {
        String trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
        Call once = Call.checkout("k").add("traceparent", trace);

        assertThat(attemptOf(once.add("traceparent", trace)).trace())
                .isNotIn(Trace.NONE, attemptOf(once).trace());
    }

    @Test
    void theSpellingOfARequestDoesNotMakeItAnother() throws Exception {
        Call plain = Call.checkout("a\"b");
        Call respelled = plain.key("\"a\\\"b\"").body("""
                { "expected_total": 2598, "items": [ {"quantity": 2, "sku": "\\u0061"} ],
                  "merchant": "m1" }
                """);

        assertThat(requestOf(respelled).getKey()).isEqualTo("a\"b");
        assertThat(requestOf(respelled).getFingerprint())
                .isEqualTo(requestOf(plain).getFingerprint())
                .isNotEqualTo(requestOf(plain.body(Call.CHECKOUT.replace(":2}", ":3}")))
                        .getFingerprint());
        assertThat(attemptOf(respelled).head().intention())
                .isEqualTo(attemptOf(plain).head().intention())
                .isNotEqualTo(attemptOf(plain.as("shopper:bob")).head().intention())
                .isNotEqualTo(attemptOf(plain.key("other")).head().intention());
    }

    @Test
    void aByteOrderMarkIsPassedOver() throws Exception {
        Call plain = Call.checkout("k");

        assertThat(requestOf(plain.body("\uFEFF" + Call.CHECKOUT)).getFingerprint())
                .isEqualTo(requestOf(plain).getFingerprint());
    }

    @ParameterizedTest
    @CsvSource({"KEY_STATE_OPEN, 'k'", "KEY_STATE_APPLIED, ' k '"})
    void aKeyKeepsItsPaddingOnlyIfItWasSettledSo(KeyState stored, String key) throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(Call.checkout(" k "));
            HeldEdge.Held lookUp = edge.next();
            lookUp.answer(gateway, TestGateway.answer(Response.newBuilder().setKeyState(stored)));

            assertThat(lookUp.attempt().request().getKey()).isEqualTo(" k ");
            assertThat(edge.next().attempt().request().getKey()).isEqualTo(key);
        }
    }

    @ParameterizedTest
    @CsvSource({"KEY_STATE_OPEN, ' k '", "KEY_STATE_NOT_APPLIED, ' k '", "KEY_STATE_APPLIED, 'k'"})
    void aPaddedKeyThatWasNotAppliedGivesWayOnlyToAPaymentWithoutThePadding(KeyState bare, String key)
            throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(Call.checkout(" k "));
            edge.next()
                    .answer(
                            gateway,
                            TestGateway.answer(Response.newBuilder().setKeyState(KeyState.KEY_STATE_NOT_APPLIED)));
            HeldEdge.Held second = edge.next();
            assertThat(second.attempt().request().getKey()).isEqualTo("k");
            second.answer(gateway, TestGateway.answer(Response.newBuilder().setKeyState(bare)));

            Request write = edge.next().attempt().request();
            assertThat(write.hasCheckout()).isTrue();
            assertThat(write.getKey()).isEqualTo(key);
        }
    }

    @ParameterizedTest
    @CsvSource({"'k '", "' k'", "'  k  '"})
    void aPaddedKeyIsLookedUpOverHttp1Too(String padded) throws Exception {
        try (Wire wire = Protocol.HTTP_1.over(gateway.socket())) {
            wire.send(Call.checkout(padded));
            HeldEdge.Held lookUp = edge.next();
            assertThat(lookUp.attempt().request().getKey()).isEqualTo(padded);
            lookUp.answer(gateway, TestGateway.answer(Response.newBuilder().setKeyState(KeyState.KEY_STATE_APPLIED)));
            edge.next().apply(gateway);
            assertThat(wire.read().json().path("order_id").asText()).isEqualTo(padded);

            wire.send(Call.checkout("k"));
            assertThat(edge.next().attempt().request().hasCheckout()).isTrue();
        }
    }

    @Test
    void aWriteIsRefusedIfItsPaddedKeyCannotBeLookedUp() throws Exception {
        Answer answer = answerTo(Call.checkout("k "), new Verdict(new Reply.Unknown(Cause.STALLED), 0, null));

        assertThat(answer.headers()).containsEntry("outcome", "refused").containsKey("retry-after");
        assertThat(edge.waiting()).isZero();
    }

    @Test
    void decodesPathSegments() throws Exception {
        Request request = requestOf(Call.of("DELETE", "/v1/cart/items/caf%C3%A9/a%2Fb+c")
                .as("shopper:ann")
                .key("k"));

        assertThat(request.getRemoveFromCart().getMerchant()).isEqualTo("café");
        assertThat(request.getRemoveFromCart().getSku()).isEqualTo("a/b+c");
    }

    @ParameterizedTest
    @CsvSource({
        "EXPIRED, 504, 504",
        "OVERLOADED, 503, 503",
        "STALLED, 503, 503",
        "UNAVAILABLE, 503, 503",
        "UNFAIR, 429, 503",
        "RETRY_BUDGET, 429, 503"
    })
    void everyFailureHasItsOutcomeAndAHint(Cause cause, int refusedStatus, int unknownStatus) throws Exception {
        Answer refused = answerTo(Call.checkout("k"), new Verdict(new Reply.Refused(cause), 1_000_000_001, "t"));
        Answer unknown = answerTo(Call.checkout("k"), new Verdict(new Reply.Unknown(cause), 0, null));

        assertThat(refused.status()).isEqualTo(refusedStatus);
        assertThat(refused.headers())
                .containsEntry("outcome", "refused")
                .containsEntry("retry-after", "2")
                .containsEntry("retry-after-ms", "1001")
                .containsEntry("retry-ticket", "t");
        assertThat(unknown.status()).isEqualTo(unknownStatus);
        assertThat(unknown.headers())
                .containsEntry("outcome", "unknown")
                .containsEntry("retry-after", "1")
                .doesNotContainKey("retry-ticket");
    }

    @Test
    void aReadWhoseCallWasLostIsATimeout() throws Exception {
        Call read = Call.of("GET", "/v1/account").as("shopper:ann");

        assertThat(answerTo(read, new Verdict(new Reply.Unknown(Cause.STALLED), 0, null))
                        .status())
                .isEqualTo(504);
    }

    @Test
    void aReplayedDeclineIsTheSameBytes() throws Exception {
        Response.Builder decline = Response.newBuilder()
                .setRequestId("first")
                .setDecline(Decline.newBuilder()
                        .setReason(Decline.Reason.TOTAL_DIFFERS)
                        .setTotal(7));

        Answer first = answerTo(Call.checkout("k"), TestGateway.answer(decline));
        Answer replay = answerTo(Call.checkout("k"), TestGateway.answer(decline.setReplayed(true)));

        assertThat(first.status()).isEqualTo(409);
        assertThat(first.headers()).containsEntry("outcome", "not_applied").doesNotContainKey("idempotent-replayed");
        assertThat(replay.headers()).containsEntry("idempotent-replayed", "true");
        assertThat(replay.body()).isEqualTo(first.body()).contains("\"total\":7", "\"request_id\":\"first\"");
    }

    @Test
    void anAnswerThatCannotBeUnderstoodIsUnknown() throws Exception {
        Answer garbled = answerTo(Call.checkout("k"), TestGateway.answer(Response.newBuilder()));
        Answer next = answerTo(
                Call.checkout("k"),
                TestGateway.answer(Response.newBuilder()
                        .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.KEY_REUSED))));

        assertThat(garbled.headers()).containsEntry("outcome", "unknown");
        assertThat(garbled.code()).isEqualTo("unavailable");
        assertThat(next.code()).isEqualTo("key_reused");
    }
}
