package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.answer;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys belong to an account, so a write that went out for two could pay twice. */
@Timeout(60)
class OneAccountTest {
    private static final String ANN = token("HS256", "{'sub':'shopper:ann'}");
    private static final String BOB = token("HS256", "{'sub':'shopper:bob'}");
    private static final String STALLED = "{\"status\":503,\"code\":\"stalled\"}";
    private static final String BOOKED =
            answer(503, STALLED, "Outcome: unknown", "Retry-After-Ms: 1", "Retry-Ticket: t");
    private static final String PAID =
            answer(201, "{\"order_id\":\"o\",\"total\":1,\"request_id\":\"r\"}", "Outcome: applied");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            HS256 | {'sub':'shopper:ann'}           | {'sub':'shopper:bob'}                 | false
            HS256 | {'sub':'shopper:ann','exp':1}   | {'sub':'shopper:ann','iss':'x'}       | true
            RS256 | {'sub':'a','iss':'x','aud':'p'} | {'sub':'a','iss':'x','aud':['q','p']} | true
            RS256 | {'sub':'a','iss':'x','aud':'p'} | {'sub':'b','iss':'x','aud':'p'}       | false
            RS256 | {'sub':'a','iss':'x','aud':'p'} | {'sub':'a','iss':'y','aud':'p'}       | false
            RS256 | {'sub':'a','aud':['p','q']}     | {'sub':'a','aud':['q','r']}           | false
            RS256 | sealed for ann                  | sealed for bob                        | false
            """)
    void aRetryTakesANewTokenOnlyOfTheSameAccount(String algorithm, String claims, String laterClaims, boolean same)
            throws Exception {
        String first = token(algorithm, claims);
        String later = token(algorithm, laterClaims);
        try (var gateway = new ScriptedGateway(BOOKED, PAID)) {
            assertThat(payment(gateway, first, later).send().outcome()).isEqualTo(Outcome.APPLIED);

            assertThat(tokensSeen(gateway)).containsExactly(first, same ? later : first);
        }
    }

    @Test
    void aWriteInDoubtIsNeitherSentNorClosedForAnotherAccount() throws Exception {
        try (var gateway = new ScriptedGateway(answer(503, STALLED, "Outcome: unknown"), PAID)) {
            Write<?> payment = payment(gateway, ANN, BOB, BOB, ANN);
            payment.send();

            for (Result<?> asBob : List.of(payment.send(), payment.close())) {
                assertThat(asBob.outcome()).isEqualTo(Outcome.UNKNOWN);
                assertThat(asBob.problem().orElseThrow().code()).isEqualTo("other_account");
            }
            assertThat(payment.send().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(tokensSeen(gateway)).containsExactly(ANN, ANN);
        }
    }

    @ParameterizedTest
    @CsvSource({"401, invalid_token, APPLIED", "403, forbidden, APPLIED", "401, expired_token, REFUSED"})
    void onlyATokenThatCouldHavePaidBindsTheWrite(int status, String code, Outcome asBob) throws Exception {
        try (var gateway = new ScriptedGateway(
                answer(status, "{\"status\":" + status + ",\"code\":\"" + code + "\"}", "Outcome: refused"), PAID)) {
            Write<?> payment = payment(gateway, ANN, BOB);
            payment.send();

            assertThat(payment.send().outcome()).isEqualTo(asBob);
        }
    }

    private static Write<?> payment(ScriptedGateway gateway, String... tokens) {
        var supplier = new ConcurrentLinkedQueue<>(List.of(tokens));
        return new TallowpayClient(ClientSettings.of(List.of(gateway.url()), supplier::remove))
                .checkout(new Basket("m1", List.of(new Item("a", 2))), 1);
    }

    private static List<String> tokensSeen(ScriptedGateway gateway) {
        return gateway.requests.stream()
                .map(seen -> seen.headers().getOrDefault("Authorization", "").replace("Bearer ", ""))
                .toList();
    }

    private static String token(String algorithm, String claims) {
        return part("{'alg':'" + algorithm + "'}") + "." + part(claims) + ".signature";
    }

    private static String part(String json) {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(json.replace('\'', '"').getBytes(UTF_8));
    }
}
