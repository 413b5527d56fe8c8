package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers who send ahead of their answers, or finish sending before they read. */
class PipeliningTest {
    private final HeldEdge edge = new HeldEdge();

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge);

    @ParameterizedTest
    @ValueSource(ints = {HttpLimits.PIPELINE + 1, 3_000})
    void aBatchIsAnsweredWholeAfterAHalfClose(int count) throws Exception {
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.send(Call.checkout("first"));
            HeldEdge.Held first = edge.next();
            wire.write("GET /a HTTP/1.1\r\nHost: a\r\n\r\n".repeat(count));
            wire.socket.shutdownOutput();
            awaitHangUp(first);
            first.apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
            for (int i = 0; i < count; i++) {
                assertThat(wire.read().status()).isEqualTo(404);
            }
            assertThat(wire.readUnlessAbandoned()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerLargerThanTheSocketsBuffersIsSentWholeAfterAHalfClose(Protocol protocol) throws Exception {
        Socket narrow = new Socket();
        narrow.setReceiveBufferSize(4_096);
        narrow.connect(gateway.address());
        try (Wire wire = protocol.over(narrow)) {
            // After this the caller owes no acknowledgement of settings.
            wire.call(Call.of("GET", "/nowhere"));
            wire.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            narrow.shutdownOutput();
            awaitHangUp(held);
            String large = "o".repeat(8 << 20);
            held.answer(gateway, TestGateway.receipt(large, 1));

            assertThat(wire.read().json().path("order_id").asText().length()).isEqualTo(large.length());
        }
    }

    @Test
    void aRequestInASlidingWindowIsNotDatedFromWhenReadingFirstStopped() throws Exception {
        int window = HttpLimits.PIPELINE + 10;
        int rounds = 4 * window;
        long[] sentAt = new long[window + rounds];
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            for (int i = 0; i < window; i++) {
                sentAt[i] = System.nanoTime();
                wire.send(Call.checkout("k" + i));
            }
            long deadline = 0;
            for (int i = 0; i < rounds; i++) {
                HeldEdge.Held held = edge.next();
                deadline = held.attempt().head().deadline().nanos();
                sentAt[window + i] = System.nanoTime();
                wire.send(Call.checkout("k" + (window + i)));
                held.apply(gateway);
                assertThat(wire.read().status()).isEqualTo(201);
            }

            long arrivedAt = deadline - TimeUnit.SECONDS.toNanos(2);
            assertThat(arrivedAt - sentAt[rounds - window]).isPositive();
            assertThat(arrivedAt - sentAt[rounds]).isNegative();
        }
    }

    @Test
    void aRequestBehindOneThatIsAnsweredAtOnceHasNotWaitedForTheGatewayEither() throws Exception {
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            ByteArrayOutputStream batch = new ByteArrayOutputStream();
            for (Call call : List.of(Call.checkout("slow"), Call.of("GET", "/nowhere"), Call.checkout("last"))) {
                batch.write(wire.encode(call));
            }
            wire.write(batch.toByteArray());
            HeldEdge.Held slow = edge.next();
            Thread.sleep(50);
            long stillHeldAt = System.nanoTime();
            // Each is a turn of the loop, whose horizon then lies after that moment.
            for (int turn = 0; turn < 3; turn++) {
                try (Wire other = Protocol.HTTP_1.over(gateway.socket())) {
                    other.call(Call.of("GET", "/nowhere"));
                }
            }
            slow.apply(gateway);

            assertThat(edge.next().attempt().head().arrivedAt() - stillHeldAt).isPositive();
        }
    }

    @Test
    void aStoppingGatewayNamesItsLastAnswerToACallerWhoNeverPauses() throws Exception {
        int window = 16;
        try (Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.write(checkouts(wire, window));
            HeldEdge.Held held = edge.next();
            CompletableFuture<Void> stopped = gateway.stop();

            for (int answered = 0; ; answered++) {
                assertThat(answered).isLessThan(10 * window);
                wire.send(Call.checkout("more" + answered));
                held.apply(gateway);
                Answer answer = wire.read();
                assertThat(answer.status()).isEqualTo(201);
                if ("close".equals(answer.headers().get("connection"))) {
                    assertThat(answered + 1).isGreaterThanOrEqualTo(window);
                    break;
                }
                held = edge.next();
            }
            stopped.get(20, TimeUnit.SECONDS);
            assertThat(edge.waiting()).isZero();
        }
    }

    private static byte[] checkouts(Wire wire, int count) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++) {
            bytes.write(wire.encode(Call.checkout("k" + i)));
        }
        return bytes.toByteArray();
    }

    /** The gateway has then read to the end of the caller's input. */
    private void awaitHangUp(HeldEdge.Held held) throws Exception {
        CompletableFuture<Void> heard = new CompletableFuture<>();
        gateway.loop().execute(() -> held.attempt().cancellation().onInputEnd(() -> heard.complete(null)));
        heard.get(20, TimeUnit.SECONDS);
    }
}
