package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Connections on helper threads, and on their way between threads. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IoThreadsTest {
    private static final Duration OFTEN = Duration.ofMillis(2);
    private static final IoThreads ALWAYS = new IoThreads(3, -1, -1, OFTEN, 1);
    private static final IoThreads BACK_AND_FORTH = new IoThreads(3, -1, Double.MAX_VALUE, OFTEN, 1);

    private final HeldEdge held = new HeldEdge();

    @BeforeAll
    static void needsTwoCores() {
        assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "helpers are not used on one core");
    }

    /** Answers a millisecond later, so that requests are in flight whenever a connection moves. */
    private static final class LaggingEdge implements Edge {
        final Set<Thread> calledOn = ConcurrentHashMap.newKeySet();
        final CompletableFuture<TestGateway> gateway = new CompletableFuture<>();

        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            calledOn.add(Thread.currentThread());
            gateway.join().loop().after(Duration.ofMillis(1), () -> done.accept(TestGateway.receipt(attempt)));
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,false", "HTTP_1,true", "HTTP_2,false", "HTTP_2,true"})
    void everyRequestGetsItsOwnAnswerWhileConnectionsKeepMoving(Protocol protocol, boolean secure) throws Exception {
        Tls tls = new Tls();
        LaggingEdge edge = new LaggingEdge();
        try (TestGateway gateway =
                        new TestGateway(edge, HttpLimits.DEFAULT, BACK_AND_FORTH, secure ? tls.server() : null);
                ExecutorService callers = Executors.newCachedThreadPool()) {
            edge.gateway.complete(gateway);
            List<Future<Boolean>> calls = new ArrayList<>();
            for (int i = 0; i < 6; i++) {
                calls.add(callers.submit(() -> {
                    for (int connection = 0; connection < 10; connection++) {
                        Socket socket = secure ? tls.over(gateway.socket()) : gateway.socket();
                        try (Wire wire = protocol.over(socket)) {
                            converse(wire);
                        }
                    }
                    return true;
                }));
            }
            for (Future<Boolean> call : calls) {
                call.get();
            }

            assertThat(edge.calledOn).containsExactly(gateway.onLoop(Thread::currentThread));
            gateway.stop().get();
        }
    }

    private static void converse(Wire wire) throws IOException {
        for (int round = 0; round < 10; round++) {
            List<String> keys = IntStream.range(0, 8).mapToObj(i -> "k" + i).toList();
            List<String> orders = new ArrayList<>();
            for (String key : keys) {
                wire.send(Call.checkout(key));
            }
            while (orders.size() < keys.size()) {
                orders.add(wire.read().json().path("order_id").asText());
            }
            assertThat(orders).containsExactlyInAnyOrderElementsOf(keys);
            assertThat(wire.call(Call.of("GET", "/openapi.json")).json().has("paths"))
                    .isTrue();
        }
    }

    @Test
    void aRequestDoesNotGrowYoungerByMoving() throws Exception {
        try (TestGateway gateway = new TestGateway(held, HttpLimits.DEFAULT, BACK_AND_FORTH, null);
                Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            for (int i = 0; i < 2_000; i++) {
                wire.send(Call.checkout("k"));
                long sentBy = System.nanoTime();
                HeldEdge.Held attempt = held.next();
                assertThat(attempt.attempt().head().arrivedAt()).isLessThanOrEqualTo(sentBy);
                attempt.apply(gateway);
                wire.read();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aHangUpOnAHelperIsHeardOnTheNodesLoop(Protocol protocol) throws Exception {
        try (TestGateway gateway = spread(held)) {
            CompletableFuture<Thread> heardOn = new CompletableFuture<>();
            try (Wire wire = protocol.over(gateway.socket())) {
                wire.send(Call.checkout("k"));
                Cancellation cancellation = held.next().attempt().cancellation();
                gateway.onLoop(() -> {
                    cancellation.onInputEnd(() -> heardOn.complete(Thread.currentThread()));
                    return true;
                });
            }

            assertThat(heardOn.get()).isEqualTo(gateway.onLoop(Thread::currentThread));
        }
    }

    @ParameterizedTest
    @EnumSource
    void drainingWaitsForWhatHelpersHaveTaken(Protocol protocol) throws Exception {
        try (TestGateway gateway = spread(held);
                Wire wire = protocol.over(gateway.socket())) {
            wire.send(Call.checkout("k"));
            HeldEdge.Held attempt = held.next();

            CompletableFuture<Void> stopped = gateway.stop();
            assertThat(stopped).isNotDone();
            attempt.apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
            stopped.get();
        }
    }

    @Test
    void aHelperServesWithoutTheNodesLoopButDoesNotRunFarAheadOfIt() throws Exception {
        AtomicInteger submitted = new AtomicInteger();
        try (TestGateway gateway = spread((attempt, done) -> {
                    submitted.incrementAndGet();
                    done.accept(TestGateway.receipt(attempt));
                });
                Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            wire.awaitRead();
            Runnable thaw = gateway.freeze();
            int sent = 0;
            try {
                assertThat(wire.call(Call.of("GET", "/readyz")).status()).isEqualTo(200);
                wire.socket.setSoTimeout(1_000);
                while (sent < 100) {
                    wire.send(Call.checkout("k" + sent++));
                    wire.awaitRead();
                }
            } catch (SocketTimeoutException standsStill) {
                wire.socket.setSoTimeout(30_000);
            } finally {
                thaw.run();
            }

            assertThat(sent).isLessThan(100);
            for (int i = 0; i < sent; i++) {
                assertThat(wire.read().status()).isEqualTo(201);
            }
            assertThat(submitted).hasValue(sent);
        }
    }

    @Test
    void anIdleGatewayStartsNoHelpers() throws Exception {
        try (TestGateway gateway = new TestGateway(held, HttpLimits.DEFAULT, IoThreads.DEFAULT, null)) {
            Thread.sleep(3 * IoThreads.NONE.period().toMillis());

            assertThat(gateway.ioThreads()).isZero();
        }
    }

    private static TestGateway spread(Edge edge) {
        TestGateway gateway = new TestGateway(edge, HttpLimits.DEFAULT, ALWAYS, null);
        while (gateway.ioThreads() == 0) {
            Thread.onSpinWait();
        }
        return gateway;
    }
}
