package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.cluster.remote.ApiClient;
import dev.tallowpay.cluster.start.Startup;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TracingTest {
    private static final String TRACE = "0af7651916cd43dd8448eb211c80319c";
    private static final String UNSAMPLED = "1af7651916cd43dd8448eb211c80319c";
    private static final String FAILING = "2af7651916cd43dd8448eb211c80319c";
    private static final String CALLER = "b7ad6b7169203331";
    private static final String CHECKOUT =
            "{\"merchant\": \"m\", \"items\": [{\"sku\": \"a\", \"quantity\": 1}], \"expected_total\": 1}";

    private record Received(String service, Span span) {}

    private final Queue<Received> received = new ConcurrentLinkedQueue<>();

    @TempDir
    Path dir;

    @Test
    void aSampledCheckoutIsOneChainOfSpansThroughTheFourTiersAndNeedsNoCollector() throws IOException {
        HttpServer collector = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/traces", this::receive);
        collector.start();
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), """
                {opening_credit: 100, gateway: 1, pricing: 1, ledger: 1, store: 3,
                 tracing: {endpoint: "http://127.0.0.1:%s", sample: 0}}
                """.formatted(collector.getAddress().getPort()));
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\": 1}");
            Eventually.until("a checkout", () -> checkOut(running, UNSAMPLED, "00") == 201);
            Eventually.until("a sampled checkout", () -> checkOut(running, TRACE, "01") == 201);

            Eventually.until(
                    "a chain of spans",
                    () -> hasChain(
                            ByteString.fromHex(CALLER),
                            List.of("gateway checkout", "pricing payment", "ledger payment", "store payment")));
            assertThat(received).allMatch(each -> each.span().getTraceId().equals(ByteString.fromHex(TRACE)));
            assertThat(received)
                    .anyMatch(each -> attribute(each.span().getAttributesList(), "tallowpay.request_id")
                            .equals("r-" + TRACE));

            running.control().kill(List.of(running.control().slot("ledger-0")));
            Predicate<Span> failed = span -> span.getTraceId().equals(ByteString.fromHex(FAILING))
                    && span.getStatus().getCode() == Status.StatusCode.STATUS_CODE_ERROR;

            Eventually.until(
                    "a failed span",
                    () -> checkOut(running, FAILING, "01") != 201
                            && received.stream().map(Received::span).anyMatch(failed));

            collector.stop(0);
            new Startup(running.control()).up();
            Eventually.until("a checkout without a collector", () -> checkOut(running, FAILING, "01") == 201);
        } finally {
            collector.stop(0);
        }
    }

    private boolean hasChain(ByteString parent, List<String> names) {
        return names.isEmpty()
                || received.stream()
                        .filter(each -> each.span().getParentSpanId().equals(parent))
                        .filter(each -> each.span().getName().equals(names.getFirst()))
                        .filter(each -> ("tallowpay-" + names.getFirst()).startsWith(each.service() + " "))
                        .anyMatch(each -> hasChain(each.span().getSpanId(), names.subList(1, names.size())));
    }

    private static int checkOut(TestCluster running, String trace, String flags) {
        try (ApiClient api = new ApiClient(running.control())) {
            return api.send(
                            running.gateway(0),
                            "shopper:ann",
                            "POST /v1/checkouts",
                            CHECKOUT,
                            "Idempotency-Key",
                            trace,
                            "X-Request-Id",
                            "r-" + trace,
                            "traceparent",
                            String.join("-", "00", trace, CALLER, flags))
                    .statusCode();
        } catch (IOException unanswered) {
            return 0;
        }
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            for (var ofNode : ExportTraceServiceRequest.parseFrom(exchange.getRequestBody())
                    .getResourceSpansList()) {
                String service = attribute(ofNode.getResource().getAttributesList(), "service.name");
                ofNode.getScopeSpansList()
                        .forEach(scope ->
                                scope.getSpansList().forEach(span -> received.add(new Received(service, span))));
            }
            exchange.sendResponseHeaders(200, -1);
        }
    }

    private static String attribute(List<KeyValue> attributes, String key) {
        return attributes.stream()
                .filter(each -> each.getKey().equals(key))
                .map(each -> each.getValue().getStringValue())
                .findAny()
                .orElse("");
    }
}
