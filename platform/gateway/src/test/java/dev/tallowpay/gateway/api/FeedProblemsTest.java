package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.RpcNode;
import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader must go back after one of the feed's 400s, split its part after another, and mend its request after the rest. */
class FeedProblemsTest {
    @Timeout(60)
    @ParameterizedTest
    @CsvSource({
        "'', UNKNOWN_CURSOR, invalid_field, true",
        "'', FEED_PART_TOO_WIDE, part_too_wide, false",
        "?after=mistyped, UNKNOWN_CURSOR, invalid_field, false"
    })
    void aProgramCanTellThemApart(String query, Rejection.Reason reason, String code, boolean lost) throws IOException {
        Response.Builder response = Response.newBuilder()
                .setRejection(Rejection.newBuilder().setReason(reason).setSubject("feed"));
        try (RpcNode pricing = TestGateway.pricing((call, done) -> done.accept(
                        call.as(Request.parser()).hasReadFeed()
                                ? Reply.Answer.of(response.build())
                                : new Reply.Refused(Cause.UNAVAILABLE)));
                TestGateway gateway = TestGateway.inFrontOf(pricing);
                Wire wire = Protocol.HTTP_1.over(gateway.socket())) {
            Answer answer;
            // Until its link to pricing is up.
            do {
                answer = wire.call(Call.of("GET", "/v1/feed" + query).as("operator:o"));
            } while (answer.status() >= 500);

            assertThat(answer.status()).isEqualTo(400);
            assertThat(answer.code()).isEqualTo(code);
            assertThat(answer.json().path("lost").asBoolean()).isEqualTo(lost);
            assertThat(answer.body()).doesNotContain("from the start");
        }
    }
}
