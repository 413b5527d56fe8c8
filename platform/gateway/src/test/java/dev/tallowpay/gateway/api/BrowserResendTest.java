package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.DismissingEdge;
import dev.tallowpay.gateway.kit.Expiring;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A browser may have sent an earlier copy of a write, of which neither the page nor this gateway knows. */
class BrowserResendTest {
    private static final String ORIGIN = "https://shop.example";
    private static final Call CHECKOUT = Call.checkout("k");
    private static final Call FROM_PAGE = CHECKOUT.set("origin", ORIGIN);

    private volatile Verdict verdict = new Verdict(new Reply.Refused(Cause.STALLED), 0, null);

    @AutoClose
    private final TestGateway gateway = new TestGateway(new DismissingEdge(_ -> verdict));

    @ParameterizedTest
    @EnumSource
    void aPageThatMustComeBackIsPromisedNothing(Cause cause) throws IOException {
        verdict = new Verdict(new Reply.Refused(cause), 1_500_000_000, "ticket");

        Answer answer = send(FROM_PAGE);

        assertUnknown(answer);
        assertThat(answer.headers()).containsEntry("retry-after-ms", "1500").containsEntry("retry-ticket", "ticket");
        assertThat(send(CHECKOUT).headers()).containsEntry("outcome", "refused");
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "ORDER_NOT_SETTLED",
                "ISSUERS_OUTDATED",
                "HISTORY_LOST",
                "PRICES_UNAVAILABLE",
                "ARCHIVE_UNAVAILABLE"
            })
    void norIsOneThatATierBehindSendsBack(Rejection.Reason reason) throws IOException {
        reject(reason);

        assertUnknown(send(FROM_PAGE));
        assertThat(send(CHECKOUT).headers()).containsEntry("outcome", "refused");
    }

    @Test
    void anUnreadRefusalIsNotRepeatedForAPage() throws IOException {
        List<Call> calls = List.of(CHECKOUT, CHECKOUT, FROM_PAGE, FROM_PAGE, CHECKOUT);
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            var all = new ByteArrayOutputStream();
            for (Call call : calls) {
                String outcome = call.equals(FROM_PAGE) ? "unknown" : "refused";
                all.write(wire.encode(call.set("attempt", "1").set("x-request-id", outcome)));
            }
            wire.write(all.toByteArray());

            for (int i = 0; i < calls.size(); i++) {
                Answer answer = wire.read();
                assertThat(answer.headers().get("outcome"))
                        .isEqualTo(answer.headers().get("x-request-id"));
            }
        }
    }

    @Test
    void whatNoCopyCanHaveDoneIsStillRefused() throws IOException {
        reject(Rejection.Reason.KEY_REUSED);

        assertThat(send(FROM_PAGE).headers()).containsEntry("outcome", "refused");
        assertThat(send(FROM_PAGE.body("{")).headers()).containsEntry("outcome", "refused");
    }

    @Test
    void aReadIsRefusedAsEver() throws IOException {
        verdict = new Verdict(new Reply.Refused(Cause.UNFAIR), 0, null);

        Answer answer = send(Call.of("GET", "/v1/account").as("shopper:ann").set("origin", ORIGIN));

        assertThat(answer.status()).isEqualTo(429);
        assertThat(answer.headers()).doesNotContainKey("outcome");
    }

    @Test
    void aSecondCopyWhoseTokenHasExpiredDoesNotDenyTheFirst() throws Exception {
        var edge = new HeldEdge();
        try (var shop = new TestGateway(edge)) {
            var first = Expiring.send(shop, edge, FROM_PAGE);
            first.wire().close();
            first.held().apply(shop);
            first.awaitExpiry();

            try (Wire again = Protocol.HTTP_1.over(shop.socket())) {
                Answer second = again.call(first.call());

                assertThat(second.code()).isEqualTo("expired_token");
                assertInDoubtWithoutHint(second);
                assertThat(again.call(first.call().without("origin")).headers()).containsEntry("outcome", "refused");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"TOTAL_TOO_LARGE,400", "TOKEN_KEY_RETIRED,401", "UNKNOWN_PRODUCT,404", "UNKNOWN_ORDER,404"})
    void norDoesOneThatMeetsAChangedShop(Rejection.Reason reason, int status) throws Exception {
        var edge = new HeldEdge();
        try (var shop = new TestGateway(edge);
                Wire again = Protocol.HTTP_1.over(shop.socket())) {
            HeldEdge.Held first;
            try (Wire broken = Protocol.HTTP_1.over(shop.socket())) {
                broken.send(FROM_PAGE);
                first = edge.next();
            }
            again.send(FROM_PAGE);
            reject(reason);
            edge.next().answer(shop, verdict);
            Answer second = again.read();
            first.apply(shop);

            assertThat(second.status()).isEqualTo(status);
            assertInDoubtWithoutHint(second);
        }
        assertThat(send(CHECKOUT).headers()).containsEntry("outcome", "refused");
    }

    /** Pages send again only on a hint, so none loops on this. */
    private static void assertInDoubtWithoutHint(Answer answer) {
        assertThat(answer.headers()).containsEntry("outcome", "unknown").doesNotContainKey("retry-after");
    }

    @Test
    void norIsAnyCallersWriteThatHasBoundItsKey() throws IOException {
        verdict = TestGateway.answer(Response.newBuilder()
                .setRejection(Rejection.newBuilder()
                        .setReason(Rejection.Reason.PRICES_UNAVAILABLE)
                        .setKeyBound(true)));

        assertUnknown(send(CHECKOUT));
    }

    private void reject(Rejection.Reason reason) {
        verdict = TestGateway.answer(
                Response.newBuilder().setRejection(Rejection.newBuilder().setReason(reason)));
    }

    private static void assertUnknown(Answer answer) {
        assertThat(answer.status()).isIn(503, 504);
        assertThat(answer.headers()).containsEntry("outcome", "unknown").containsKey("retry-after");
        assertThat(answer.body()).contains("may take effect");
    }

    private Answer send(Call call) throws IOException {
        try (Wire wire = Protocol.HTTP_1.over(gateway.socket())) {
            return wire.call(call);
        }
    }
}
