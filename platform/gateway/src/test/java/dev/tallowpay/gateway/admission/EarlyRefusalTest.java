package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.api.Api;
import dev.tallowpay.gateway.api.ApiMetrics;
import dev.tallowpay.gateway.api.EdgeLink;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Placement;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How little of a request the API and the real edge read in order to refuse it. A garbled body shows which they did. */
class EarlyRefusalTest {
    private static final Placement PLACEMENT = new Placement(1);
    private static final long MILLI = SECOND / 1_000;
    private static final Call GARBLED = Call.checkout("garbled").body("{");
    private static final Call FORGED = Call.checkout("forged").set("authorization", "Bearer a.b." + "c".repeat(43));

    private final EdgeBench bench = new EdgeBench(1);
    private final Loop reader = new VirtualLoop(new VirtualTime()) {
        @Override
        public long nanos() {
            return bench.nanos();
        }
    };
    private final Api api = new Api(
            TokenKeys.of(Call.TOKEN_KEY),
            () -> PLACEMENT,
            EdgeLink.direct(bench.edge(0), reader),
            bench::nanos,
            new ApiMetrics(new PrometheusRegistry()));
    private final List<Consumer<Reply>> inFlight = new ArrayList<>();
    private final List<Boolean> retries = new ArrayList<>();
    private int room;

    @BeforeEach
    void gateWithRoom() {
        bench.runUntil(10 * SECOND);
        bench.pricing = new Service() {
            @Override
            public void call(dev.tallowpay.rpc.Call call, Consumer<Reply> done) {
                retries.add(call.context().retry());
                inFlight.add(done);
            }

            @Override
            public @Nullable Reply turnAway(Flow flow, int shard) {
                return inFlight.size() < room ? null : new Reply.Refused(Cause.OVERLOADED);
            }
        };
    }

    @Test
    void atAFullGateNoBodyIsParsed() {
        room = 1;
        assertThat(codeOf(GARBLED, 0)).isEqualTo("malformed_json");
        send(Call.checkout("admitted"), 0);

        assertThat(codeOf(GARBLED, 0)).isEqualTo("overloaded");
    }

    @Test
    void ofALateBacklogTheFirstThousandAreBookedAndTheRestDismissed() {
        Call late = Call.checkout("k").set("attempt", "1");
        List<String> codes = IntStream.range(0, 3_000)
                .mapToObj(i -> codeOf(late.key("k" + i), SECOND))
                .toList();

        assertThat(codes.subList(0, 1_000)).containsOnly("overloaded");
        assertThat(codes.subList(1_000, 3_000)).containsOnly("unread");
        assertThat(send(late, 0).getFirst().header(Header.RETRY_TICKET)).isNotNull();
    }

    @Test
    void ofABacklogThatOnlyAHiccupHeldUpAllAreRead() {
        room = 3_000;
        Call late = Call.checkout("k").set("attempt", "1");

        assertThat(IntStream.range(0, 3_000).mapToObj(i -> send(late.key("k" + i), 140 * MILLI)))
                .allMatch(List::isEmpty);
        assertThat(inFlight).hasSize(3_000);
    }

    @Test
    void aCallerRefusedEarlyIsBookedAndAStrangerIsNot() {
        Outbound forged = send(FORGED, 0).getFirst();
        Outbound early = send(Call.checkout("early"), 0).getFirst();

        assertThat(forged.status()).isEqualTo(401);
        assertThat(forged.header(Header.RETRY_TICKET)).isNull();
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

        assertThat(codeOf(unread)).isEqualTo("unread");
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

        room = 1;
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
