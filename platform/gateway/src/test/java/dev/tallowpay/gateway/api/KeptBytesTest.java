package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.store.api.v4.Cart;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the gateway keeps on its heap for requests that wait, and for answers that are not yet read. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeptBytesTest {
    private static final int WAITING = 2_000;

    /** Admission counts 640 for these. The rest is for this test's own edge, and for the measurement. */
    private static final int USUAL_BYTES = 2_000;

    private final HeldEdge edge = new HeldEdge();

    static Stream<Call> callsThatAreLargerThanWhatIsSentOn() {
        String items = IntStream.range(0, 100)
                .mapToObj(n -> "{\"sku\":\"s" + n + "\",\"quantity\":1}")
                .collect(Collectors.joining(",", "\"merchant\":\"m1\",\"items\":[", "]"));
        return Stream.of(
                Call.of("POST", "/v1/offers").as("operator:shop").body("{\"shopper\":\"ann\"," + items + "}"),
                Call.of("GET", "/v1/events?wait_ms=30000")
                        .as("shopper:ann")
                        .set("x-request-id", "r".repeat(128))
                        .set("traceparent", "t".repeat(7_000)));
    }

    @ParameterizedTest
    @MethodSource("callsThatAreLargerThanWhatIsSentOn")
    void aWaitingRequestKeepsNoMoreThanAdmissionCounts(Call call) throws Exception {
        try (TestGateway gateway = new TestGateway(edge);
                Http2Wire wire = new Http2Wire(gateway.socket(), false)) {
            wire.send(call);
            Attempt first = edge.next().attempt();
            long before = liveHeapBytes();
            for (int n = 0; n < WAITING; n++) {
                wire.send(call);
            }
            List<HeldEdge.Held> waiting = new ArrayList<>();
            while (waiting.size() < WAITING) {
                waiting.add(edge.next());
            }

            assertThat((liveHeapBytes() - before) / waiting.size())
                    .isLessThan(USUAL_BYTES + first.body().length + first.keptBytes());
        }
    }

    @Test
    void longAnswersOfOneTurnStayWithinTheLimitAllAlong() throws Exception {
        Cart.Builder cart = Cart.newBuilder();
        IntStream.range(0, 400)
                .forEach(
                        _ -> cart.addLinesBuilder().setMerchant("m".repeat(128)).setSku("s".repeat(128)));
        Verdict answer = TestGateway.answer(Response.newBuilder().setCart(cart));
        var limits = new HttpLimits(10, 4_096, 1 << 20, Duration.ofMinutes(10), Duration.ofMinutes(10));
        try (TestGateway gateway = new TestGateway(edge, limits, null);
                Http2Wire deaf = new Http2Wire(gateway.socket(), true, 1);
                Wire other = Protocol.HTTP_2.over(gateway.socket())) {
            List<HeldEdge.Held> reads = new ArrayList<>();
            for (int n = 0; n < 500; n++) {
                deaf.send(Call.of("GET", "/v1/cart").as("shopper:ann"));
                reads.add(edge.next());
            }
            other.send(Call.of("GET", "/v1/cart").as("shopper:ann"));
            reads.add(edge.next());
            long before = liveHeapBytes();

            CompletableFuture<Long> during = new CompletableFuture<>();
            gateway.loop().execute(() -> {
                reads.forEach(read -> read.done().accept(answer));
                gateway.loop().atEndOfTurn(() -> during.complete(liveHeapBytes()));
            });

            assertThat(during.get() - before).isLessThan(8 << 20);
            assertThat(other.read().status()).isEqualTo(200);
        }
    }

    private static long liveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
