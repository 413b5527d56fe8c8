package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.admission.RollCall;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollTest {
    private volatile RollCall roll = RollCall.NONE;

    private final TestGateway gateway = new TestGateway(new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            done.accept(TestGateway.receipt(attempt));
        }

        @Override
        public void callRollWith(RollCall given) {
            roll = given;
        }
    });

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void aCallerWhoRepliesToThePingMayThenLeave() throws IOException {
        long fellAt;
        try (var wire = new Http2Wire(gateway.socket(), true)) {
            CompletableFuture<Boolean> answer;
            // On a slow machine, a reply may come too late.
            do {
                fellAt = now();
                wire.call(Call.checkout("k"));
                answer = call(fellAt);
                Http2Wire.Frame frame;
                do {
                    frame = wire.readFrame();
                } while (frame.type() != Http2FrameTypes.PING);
            } while (!answer.join());
            hangUp(wire);
        }
        assertThat(call(fellAt).join()).isTrue();
    }

    /** A TCP balancer goes on acknowledging for callers who are cut off from it. */
    @ParameterizedTest
    @EnumSource
    void anAcknowledgementByTcpIsNoAnswer(Protocol protocol) throws IOException {
        long fellAt = now();
        try (Wire wire = protocol.over(gateway.socket())) {
            wire.call(Call.checkout("k"));

            assertThat(call(fellAt).join()).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneWhoseConnectionHasClosedMayBeCutOff(Protocol protocol) throws IOException {
        long fellAt = now();
        try (Wire wire = protocol.over(gateway.socket())) {
            wire.call(Call.checkout("k"));
            hangUp(wire);
        }
        assertThat(call(fellAt).join()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,x-forwarded-for", "HTTP_1,forwarded", "HTTP_2,x-forwarded-for", "HTTP_2,forwarded"})
    void aProxyCannotAnswerForItsCallers(Protocol protocol, String header) throws IOException {
        long fellAt = now();
        try (Wire wire = protocol.over(gateway.socket())) {
            wire.call(Call.checkout("k").set(header, "192.0.2.1"));
            replyToPings(wire);

            assertThat(call(fellAt).join()).isFalse();
        }
    }

    @Test
    void norCanAConnectionThatMixesCallers() throws IOException {
        long fellAt = now();
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.call(Call.checkout("k").set("authorization", "Bearer one"));
            // Either may be drawn if both fall into one span.
            var nextSpan = new CompletableFuture<Void>();
            gateway.loop().execute(() -> gateway.loop().after(Duration.ofMillis(150), () -> nextSpan.complete(null)));
            nextSpan.join();
            wire.call(Call.checkout("k"));
            replyToPings(wire);

            assertThat(call(fellAt).join()).isFalse();
        }
    }

    /** So it is when the reply waits behind requests that a slow link holds back. */
    @Test
    void requestsWithoutAReplyAreNoAnswer() throws IOException {
        long fellAt = now();
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.call(Call.checkout("k"));
            var answer = new CompletableFuture<Boolean>();
            var probed = new CompletableFuture<Void>();
            var sent = new CompletableFuture<Void>();
            gateway.loop().execute(() -> {
                roll.call(fellAt, answer::complete);
                gateway.loop().execute(() -> {
                    probed.complete(null);
                    sent.join();
                });
            });
            probed.join();
            wire.send(Call.checkout("held back"));
            sent.complete(null);

            assertThat(answer.join()).isFalse();
        }
    }

    private static void replyToPings(Wire wire) {
        Thread.ofVirtual().start(new FutureTask<>(wire::read));
    }

    private static void hangUp(Wire wire) throws IOException {
        wire.socket.shutdownOutput();
        wire.awaitClose();
    }

    private long now() {
        return gateway.onLoop(gateway.loop()::nanos);
    }

    private CompletableFuture<Boolean> call(long fellAt) {
        var answer = new CompletableFuture<Boolean>();
        gateway.loop().execute(() -> roll.call(fellAt, answer::complete));
        return answer;
    }
}
