package dev.tallowpay.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LimitsTest {
    private static final Duration SHORT = Duration.ofMillis(500);
    private static final Duration LONG = Duration.ofMinutes(10);
    private static final Call NOWHERE = Call.of("GET", "/nowhere");

    private final HeldEdge edge = new HeldEdge();

    private TestGateway gateway(int connections, int streams, long heldBytes, Duration idle, Duration slow) {
        return new TestGateway(edge, new HttpLimits(connections, streams, heldBytes, idle, slow), null);
    }

    @ParameterizedTest
    @EnumSource
    void aBodyThatNeverEndsIsRefused(Protocol protocol) throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, LONG, SHORT);
                Wire wire = protocol.over(gateway.socket())) {
            Call call = Call.checkout("k");
            byte[] bytes = wire instanceof Http2Wire http2 ? http2.encodeHeaders(call) : wire.encode(call);
            wire.write(protocol == Protocol.HTTP_2 ? bytes : Arrays.copyOf(bytes, bytes.length - 1));

            assertThat(wire.read().code()).isEqualTo("too_slow");
            assertThat(edge.waiting()).isZero();
        }
    }

    @Test
    void headersThatNeverEndAndMuteConnectionsAreDropped() throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, LONG, SHORT);
                Http1Wire slow = new Http1Wire(gateway.socket());
                Http1Wire mute = new Http1Wire(gateway.socket())) {
            slow.write("GET / HTTP/1.1\r\nHost: ");

            assertThat(slow.socket.getInputStream().read()).isEqualTo(-1);
            assertThat(mute.socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1, 5", "HTTP_1, 23", "HTTP_2, 5", "HTTP_2, 12"})
    void aPartOfAHeadBehindAWholeRequestIsDropped(Protocol protocol, int bytes) throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, LONG, SHORT);
                Wire wire = protocol.over(gateway.socket())) {
            wire.call(NOWHERE);
            ByteArrayOutputStream both = new ByteArrayOutputStream();
            both.write(wire.encode(NOWHERE));
            both.write(wire.encode(NOWHERE), 0, bytes);
            wire.write(both.toByteArray());

            // Reading frames would acknowledge pings, and so send more.
            assertThat(new String(wire.socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .contains("no_such_path");
        }
    }

    @Test
    void anEmptyLineAfterARequestIsNoPartOfTheNext() throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, LONG, SHORT);
                Http1Wire wire = new Http1Wire(gateway.socket())) {
            wire.write(Http1Wire.head(NOWHERE) + "\r\n");
            wire.read();
            Thread.sleep(SHORT.multipliedBy(3));

            assertThat(wire.call(NOWHERE).status()).isEqualTo(404);
        }
    }

    @Test
    void aStreamThatIsAnsweredEarlyAndNeverEndedIsReset() throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, LONG, SHORT);
                Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            wire.write(wire.encodeHeaders(Call.checkout("k").set("content-length", "99999")));

            assertThat(wire.read().status()).isEqualTo(413);
            assertThat(wire.readUnlessAbandoned()).isEmpty();
            assertThat(wire.resets).containsExactly((int) Http2Error.NO_ERROR.code());
            wire.write(Http2Wire.frame(Http2FrameTypes.DATA, 0, 1, new byte[1]));
            assertThat(wire.call(NOWHERE).status()).isEqualTo(404);
            assertThat(wire.resets).hasSize(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anIdleConnectionIsClosedButNotOneThatWaitsForUs(Protocol protocol) throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, SHORT, SHORT);
                Wire waiting = protocol.over(gateway.socket());
                Wire idle = protocol.over(gateway.socket())) {
            waiting.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            idle.call(NOWHERE);

            idle.awaitClose();
            held.apply(gateway);
            assertThat(waiting.read().status()).isEqualTo(201);
        }
    }

    @ParameterizedTest
    @EnumSource
    void ourOwnFreezeIsNotHeldAgainstCallers(Protocol protocol) throws Exception {
        try (TestGateway gateway = gateway(10, 10, 1 << 20, SHORT, SHORT);
                Wire wire = protocol.over(gateway.socket())) {
            wire.call(NOWHERE);
            Runnable thaw = gateway.freeze();
            Thread.sleep(SHORT.multipliedBy(3));
            thaw.run();

            assertThat(wire.call(NOWHERE).status()).isEqualTo(404);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aCallerWhoNeverReadsIsDropped(Protocol protocol) throws Exception {
        try (TestGateway gateway = gateway(10, 4096, 1 << 30, LONG, SHORT);
                Wire deaf = protocol.over(gateway.socket())) {
            assertThatThrownBy(() -> sendForEver(deaf, Call.of("GET", "/openapi.json")))
                    .isInstanceOf(SocketException.class);
        }
    }

    @Test
    void whoeverHoldsMostIsDroppedAndNobodyElse() throws Exception {
        try (TestGateway gateway = gateway(10, 4096, 100_000, LONG, LONG);
                Wire modest = Protocol.HTTP_2.over(gateway.socket());
                Http2Wire greedy = new Http2Wire(gateway.socket(), true)) {
            modest.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            assertThatThrownBy(() -> {
                        while (true) {
                            greedy.write(greedy.encodeHeaders(Call.checkout("never finished")));
                        }
                    })
                    .isInstanceOf(SocketException.class);

            held.apply(gateway);
            assertThat(modest.read().status()).isEqualTo(201);
        }
    }

    @Test
    void aNewConnectionReplacesAnIdleOneButNeverABusyOne() throws Exception {
        try (TestGateway gateway = gateway(2, 10, 1 << 20, LONG, LONG);
                Wire busy = Protocol.HTTP_1.over(gateway.socket());
                Wire idle = Protocol.HTTP_1.over(gateway.socket())) {
            busy.send(Call.checkout("first"));
            HeldEdge.Held first = edge.next();
            idle.call(NOWHERE);
            try (Wire replacement = Protocol.HTTP_1.over(gateway.socket())) {
                replacement.send(Call.checkout("second"));
                edge.next();
                idle.awaitClose();
                try (Wire oneTooMany = Protocol.HTTP_1.over(gateway.socket())) {
                    oneTooMany.awaitClose();
                }
                first.apply(gateway);
                assertThat(busy.read().status()).isEqualTo(201);
            }
        }
    }

    @Test
    void cancellingStreamsDoesNotGetRoundTheirLimit() throws Exception {
        try (TestGateway gateway = gateway(10, 3, 1 << 20, LONG, LONG);
                Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            for (int i = 0; i < 10; i++) {
                wire.send(Call.checkout("k" + i));
                wire.awaitRead();
                wire.cancelLast();
            }
            wire.socket.shutdownOutput();
            wire.awaitClose();

            assertThat(edge.waiting()).isEqualTo(3);
        }
    }

    private static void sendForEver(Wire wire, Call call) throws IOException {
        while (true) {
            wire.send(call);
        }
    }
}
