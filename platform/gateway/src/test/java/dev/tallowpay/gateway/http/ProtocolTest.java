package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Mutations;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import io.netty.handler.codec.http2.Http2Error;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProtocolTest {
    private final HeldEdge edge = new HeldEdge();

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge);

    private static String orderOf(Answer answer) {
        return answer.json().path("order_id").asText();
    }

    @Test
    void pipelinedRequestsRunAndAreAnsweredInOrder() throws Exception {
        int count = 3 * HttpLimits.PIPELINE;
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            for (int i = 0; i < count; i++) {
                wire.send(i % 2 == 0 ? Call.checkout("k" + i) : Call.of("GET", "/nowhere"));
            }
            for (int i = 0; i < count; i += 2) {
                HeldEdge.Held held = edge.next();
                assertThat(gateway.onLoop(edge::waiting)).isZero();
                held.apply(gateway);

                assertThat(orderOf(wire.read())).isEqualTo("k" + i);
                assertThat(wire.read().status()).isEqualTo(404);
            }
        }
    }

    @Test
    void streamsAreAnsweredAsTheyFinish() throws Exception {
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(Call.checkout("slow"));
            wire.send(Call.checkout("quick"));
            HeldEdge.Held slow = edge.next();
            edge.next().apply(gateway);
            assertThat(orderOf(wire.read())).isEqualTo("quick");
            slow.apply(gateway);
            assertThat(orderOf(wire.read())).isEqualTo("slow");
        }
    }

    @Test
    void expectContinueAndChunks() throws Exception {
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.write(Http1Wire.head(Call.checkout("k").set("expect", "100-continue"))
                    .replaceAll("Content-Length: \\d+", "Transfer-Encoding: chunked"));
            assertThat(wire.read().status()).isEqualTo(100);
            for (char c : Call.CHECKOUT.toCharArray()) {
                wire.write("1\r\n" + c + "\r\n");
            }
            wire.write("0\r\n\r\n");
            edge.next().apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
        }
    }

    @Test
    void aCallerWhoHasFinishedSendingStillGetsItsAnswer() throws Exception {
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.send(Call.checkout("k"));
            wire.socket.shutdownOutput();
            edge.next().apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
            wire.awaitClose();
        }
    }

    @ParameterizedTest
    @EnumSource
    void theEdgeLearnsThatACallerHasClosedItsConnection(Protocol protocol) throws Exception {
        CompletableFuture<Void> cancelled;
        try (Wire wire = protocol.over(gateway.socket())) {
            wire.send(Call.checkout("k"));
            cancelled = cancellationOf(edge.next());
            assertThat(cancelled).isNotDone();
        }

        cancelled.get(30, TimeUnit.SECONDS);
    }

    @Test
    void theEdgeLearnsWhichStreamWasReset() throws Exception {
        try (Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            wire.send(Call.checkout("kept"));
            wire.send(Call.checkout("reset"));
            CompletableFuture<Void> kept = cancellationOf(edge.next());
            CompletableFuture<Void> reset = cancellationOf(edge.next());

            wire.cancelLast();

            reset.get(30, TimeUnit.SECONDS);
            assertThat(kept).isNotDone();
        }
    }

    private CompletableFuture<Void> cancellationOf(HeldEdge.Held held) {
        return gateway.onLoop(() -> {
            CompletableFuture<Void> cancelled = new CompletableFuture<>();
            Cancellation cancellation = held.attempt().cancellation();
            cancellation.onInputEnd(() -> completeOnceCancelled(cancellation, cancelled));
            return cancelled;
        });
    }

    /** The end of its input does not yet say that a caller has gone. */
    private void completeOnceCancelled(Cancellation cancellation, CompletableFuture<Void> cancelled) {
        if (cancellation.cancelled()) {
            cancelled.complete(null);
        } else {
            gateway.loop().after(Duration.ofMillis(5), () -> completeOnceCancelled(cancellation, cancelled));
        }
    }

    @Test
    void nothingAfterAnAmbiguousLengthIsServed() throws Exception {
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.write(Http1Wire.head(Call.checkout("k").add("content-length", "0")) + Call.CHECKOUT);
            wire.send(Call.checkout("smuggled"));

            assertThat(wire.read().code()).isEqualTo("malformed_request");
            wire.awaitClose();
            assertThat(edge.waiting()).isZero();
        }
    }

    @Test
    void upgradesAPostWithItsBody() throws Exception {
        Call call = Call.checkout("k");
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + gateway.address().getPort() + call.target()))
                .POST(HttpRequest.BodyPublishers.ofByteArray(call.body()));
        call.headers().forEach(header -> request.header(header.getKey(), header.getValue()));
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (int i = 0; i < 3; i++) {
                var pending = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
                edge.next().apply(gateway);

                HttpResponse<String> response = pending.get(30, TimeUnit.SECONDS);
                assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
                assertThat(response.body()).contains("2598");
            }
        }
    }

    @Test
    void anAbandonedRequestIsEndedAtOnceAndCostsASharedConnectionNothing() throws Exception {
        AtomicBoolean abandoning = new AtomicBoolean();
        List<Flow> counted = new CopyOnWriteArrayList<>();
        Edge waking = new Edge() {
            @Override
            public void abandoned(Flow flow, long arrivedAt) {
                counted.add(flow);
            }

            @Override
            public Triage triage(Loop loop) {
                return new Triage() {
                    @Override
                    public boolean abandons(long waitingSince, boolean wasCutOff) {
                        return abandoning.get();
                    }
                };
            }

            @Override
            public void submit(Attempt attempt, Consumer<Verdict> done) {
                edge.submit(attempt, done);
            }
        };
        try (TestGateway woken = new TestGateway(waking);
                Http1Wire own = new Http1Wire(woken.socket());
                Http2Wire shared = new Http2Wire(woken.socket(), true)) {
            own.call(Call.of("GET", "/nowhere"));
            shared.awaitRead();
            abandoning.set(true);
            try (Http1Wire newcomer = new Http1Wire(woken.socket())) {
                newcomer.send(Call.checkout("old"));
                newcomer.awaitClose();
            }
            own.send(Call.checkout("old").set("attempt", "1"));
            own.awaitClose();
            shared.send(Call.checkout("old"));
            shared.awaitRead();
            assertThat(shared.resets).containsExactly((int) Http2Error.CANCEL.code());

            abandoning.set(false);
            shared.send(Call.checkout("fresh"));
            edge.next().apply(woken);
            assertThat(orderOf(shared.read())).isEqualTo("fresh");
            assertThat(counted)
                    .as("only the marked one cannot come again as new")
                    .containsExactly(Flow.PAYMENT);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRequestThatCanWaitIsNotAbandoned(Protocol protocol) throws Exception {
        AtomicBoolean abandoning = new AtomicBoolean();
        Edge waking = new Edge() {
            @Override
            public Triage triage(Loop loop) {
                return new Triage() {
                    @Override
                    public boolean abandons(long waitingSince, boolean wasCutOff) {
                        return abandoning.get();
                    }

                    @Override
                    public boolean spares(Deadline deadline) {
                        return deadline.remainingNanos(loop.nanos()) > TimeUnit.SECONDS.toNanos(2);
                    }
                };
            }

            @Override
            public void submit(Attempt attempt, Consumer<Verdict> done) {
                done.accept(TestGateway.receipt(attempt));
            }
        };
        try (TestGateway woken = new TestGateway(waking);
                Wire wire = protocol.over(woken.socket())) {
            wire.call(Call.of("GET", "/nowhere"));
            abandoning.set(true);

            assertThat(wire.call(Call.checkout("patient").set("deadline-ms", "30000"))
                            .status())
                    .isEqualTo(201);
            wire.send(Call.checkout("hurried"));
            assertThat(wire.readUnlessAbandoned()).isEmpty();
        }
    }

    @Test
    void theTimeForABacklogMayRunOutInTheMiddleOfARead() throws Exception {
        AtomicBoolean answeredOne = new AtomicBoolean();
        Edge waking = new Edge() {
            @Override
            public Triage triage(Loop loop) {
                return new Triage() {
                    @Override
                    public boolean abandons(long waitingSince, boolean wasCutOff) {
                        return answeredOne.get();
                    }
                };
            }

            @Override
            public void submit(Attempt attempt, Consumer<Verdict> done) {
                answeredOne.set(true);
                done.accept(TestGateway.receipt(attempt));
            }
        };
        try (TestGateway woken = new TestGateway(waking);
                Http2Wire wire = new Http2Wire(woken.socket(), true)) {
            wire.awaitRead();
            Runnable thaw = woken.freeze();
            for (String key : List.of("first", "second", "third")) {
                wire.send(Call.checkout(key));
            }
            Thread.sleep(300);
            thaw.run();

            assertThat(orderOf(wire.read())).isEqualTo("first");
            wire.awaitRead();
            assertThat(wire.resets).hasSize(2);
        }
    }

    @Test
    void manyCancelledStreamsDoNotCostTheConnection() throws Exception {
        try (Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            for (int i = 0; i < 1_000; i++) {
                wire.send(Call.checkout("k" + i));
                wire.awaitRead();
                wire.cancelLast();
            }
            wire.send(Call.checkout("kept"));
            HeldEdge.Held[] cancelled = new HeldEdge.Held[1_000];
            for (int i = 0; i < cancelled.length; i++) {
                cancelled[i] = edge.next();
            }
            HeldEdge.Held kept = edge.next();
            for (HeldEdge.Held held : cancelled) {
                held.apply(gateway);
            }
            kept.apply(gateway);

            assertThat(orderOf(wire.read())).isEqualTo("kept");
            assertThat(wire.goAways).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void drainingAnswersWhatWasSentAndWhatWasOnItsWay(Protocol protocol) throws Exception {
        try (Wire busy = protocol.over(gateway.socket());
                Wire late = protocol.over(gateway.socket())) {
            // Each has then acknowledged our settings. Two writes to a socket that we have closed would fail.
            busy.call(Call.of("GET", "/nowhere"));
            late.call(Call.of("GET", "/nowhere"));
            busy.send(Call.checkout("busy"));
            HeldEdge.Held first = edge.next();

            CompletableFuture<Void> stopped = gateway.stop();
            late.send(Call.checkout("late"));
            edge.next().apply(gateway);
            Answer answer = late.read();
            assertThat(orderOf(answer)).isEqualTo("late");
            if (late instanceof Http2Wire http2) {
                assertThat(http2.goAways).startsWith(Integer.MAX_VALUE);
            } else {
                assertThat(answer.headers()).containsEntry("connection", "close");
            }
            late.awaitClose();

            Thread.sleep(1_500);
            assertThat(stopped).isNotDone();
            first.apply(gateway);
            assertThat(orderOf(busy.read())).isEqualTo("busy");
            stopped.get(20, TimeUnit.SECONDS);
        }
    }

    @Test
    void aBalancerNeedsNoTokenToLearnThatAGatewayIsStopping() throws Exception {
        try (Wire probe = Protocol.HTTP_1.over(gateway.socket())) {
            assertThat(probe.call(Call.of("GET", "/readyz")).status()).isEqualTo(200);

            CompletableFuture<Void> stopped = gateway.stop();

            assertThat(probe.call(Call.of("GET", "/readyz")).status()).isEqualTo(503);
            stopped.get(20, TimeUnit.SECONDS);
        }
    }

    @ParameterizedTest
    @EnumSource
    void garbledBytesCostOnlyTheirOwnConnection(Protocol protocol) throws Exception {
        Random random = new Random(1);
        try (TestGateway answering = new TestGateway((attempt, done) -> done.accept(TestGateway.receipt(attempt)));
                Wire bystander = protocol.over(answering.socket())) {
            for (int i = 0; i < 1_000; i++) {
                try (Wire wire = protocol.over(answering.socket())) {
                    wire.write(Mutations.of(wire.encode(Call.checkout("k")), random));
                }
                assertThat(orderOf(bystander.call(Call.checkout("k" + i)))).isEqualTo("k" + i);
            }
            answering.stop().get(20, TimeUnit.SECONDS);
        }
    }
}
