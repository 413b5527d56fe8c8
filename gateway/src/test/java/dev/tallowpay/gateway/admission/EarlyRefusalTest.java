package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.api.Api;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How little of a request the API and the real edge read in order to refuse it. A garbled body shows which they did. */
class EarlyRefusalTest {
    private static final long MILLI = SECOND / 1_000;
    private static final Call GARBLED = Call.checkout("garbled").body("{");
    private static final Call FORGED = Call.checkout("forged").set("authorization", "Bearer a.b." + "c".repeat(43));

    private final EdgeBench bench = new EdgeBench(1);
    private final Api api = new Api(Call.TOKEN_KEY, 1, bench.edge(0), bench::nanos, new PrometheusRegistry());
    private final List<Consumer<Reply>> inFlight = new ArrayList<>();
    private final List<Boolean> retries = new ArrayList<>();
    private Cause refusal = Cause.OVERLOADED;
    private int room;

    @BeforeEach
    void gateWithRoom() {
        bench.runUntil(10 * SECOND);
        bench.pricing = (call, done) -> {
            retries.add(call.context().retry());
            if (inFlight.size() < room) {
                inFlight.add(done);
            } else {
                done.accept(new Reply.Refused(refusal));
            }
        };
    }

    @Test
    void atAFullGateNoBodyIsParsedUntilAReplyHasMadeRoom() {
        room = 1;
        send(Call.checkout("admitted"), 0);
        assertThat(codeOf(GARBLED, 0)).isEqualTo("malformed_json");
        assertThat(codeOf(Call.checkout("refused"), 0)).isEqualTo("overloaded");

        assertThat(codeOf(GARBLED, 0)).isEqualTo("overloaded");

        inFlight.removeFirst().accept(new Reply.Unknown(Cause.UNAVAILABLE));
        assertThat(codeOf(GARBLED, 0)).isEqualTo("malformed_json");
    }

    @Test
    void aShutGateIsAskedAgainEveryMillisecond() {
        refusal = Cause.STALLED;
        for (int i = 0; i < 100; i++) {
            assertThat(codeOf(Call.checkout("k" + i), 0)).isEqualTo("stalled");
            bench.runUntil(bench.nanos() + MILLI / 10);
        }

        assertThat(retries).hasSize(10);
    }

    @Test
    void oneCallersUnfairShareShutsTheGateToNobodyElse() {
        refusal = Cause.UNFAIR;
        send(Call.checkout("heavy"), 0);

        assertThat(codeOf(GARBLED, 0)).isEqualTo("malformed_json");
    }

    @Test
    void aCallerRefusedEarlyIsBookedAndAStrangerIsNot() {
        send(Call.checkout("first"), 0);
        Outbound forged = send(FORGED, 0).getFirst();
        Outbound early = send(Call.checkout("early"), 0).getFirst();

        assertThat(forged.status()).isEqualTo(401);
        assertThat(forged.header(Header.RETRY_TICKET)).isNull();
        assertThat(retries).hasSize(1);
        assertThat(early.header(Header.RETRY_TICKET)).isNotNull();
    }

    @Test
    void aStaleRequestIsBookedWithoutItsBodyOnceTheStragglersAreIn() {
        room = 100;
        for (int i = 0; i < 16; i++) {
            assertThat(send(Call.checkout("straggler" + i), SECOND)).isEmpty();
        }

        Outbound stale = send(GARBLED, SECOND).getFirst();
        assertThat(stale.status()).isEqualTo(503);
        assertThat(stale.header(Header.RETRY_TICKET)).isNotNull();
    }

    @Test
    void aMarkedRequestWhoseCallerMayBeGoneIsRefusedUnreadAndTakesNoSlot() {
        Outbound unread = send(FORGED.set("attempt", "1"), 3 * SECOND).getFirst();

        assertThat(codeOf(unread)).isEqualTo("expired_unread");
        assertThat(unread.header(Header.OUTCOME)).hasToString("refused");
        assertThat(unread.header(Header.RETRY_AFTER)).isNotNull();
        assertThat(unread.header(Header.RETRY_TICKET)).isNull();
        assertThat(codeOf(GARBLED.set("attempt", "1"), 2_100 * MILLI)).isEqualTo("expired");
        assertThat(codeOf(FORGED.set("attempt", "1").set("deadline-ms", "5000"), 3 * SECOND))
                .isEqualTo("invalid_token");
    }

    @Test
    void anUnmarkedOneIsAuthenticatedSoThatItsRetryIsKnown() {
        assertThat(codeOf(FORGED, 3 * SECOND)).isEqualTo("invalid_token");
        assertThat(codeOf(Call.checkout("k"), 3 * SECOND)).isEqualTo("expired");

        send(Call.checkout("k"), 0);
        assertThat(retries).containsExactly(true);
    }

    /** The answer, if there is one yet. */
    private List<Outbound> send(Call call, long waitedNanos) {
        Inbound request = new Inbound(call.method(), call.target(), bench.nanos() - waitedNanos);
        call.headers().forEach(header -> request.addHeader(header.getKey(), header.getValue()));
        request.addContent(Unpooled.wrappedBuffer(call.body()));
        List<Outbound> answer = new ArrayList<>();
        api.handle(request, answer::add);
        return answer;
    }

    private String codeOf(Call call, long waitedNanos) {
        return codeOf(send(call, waitedNanos).getFirst());
    }

    private static String codeOf(Outbound answer) {
        return new Answer(answer.status(), Map.of(), new String(answer.body(), UTF_8)).code();
    }
}
