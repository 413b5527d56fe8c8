package dev.tallowpay.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.connection.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The bytes that a connection sends, with its real pipeline and no socket or clock. */
class Http2WireTest {
    private record Frame(byte type, int stream, ByteBuf payload) {}

    @Test
    void framesStayWholeWhereverTheSocketsBufferFills() {
        int calls = 500;
        for (int keyLength = 1; keyLength <= 100; keyLength += 3) {
            try (var wire = new Wire()) {
                HttpConnection connection = wire.connection();
                for (int call = 0; call < calls; call++) {
                    var headers = Map.of("Idempotency-Key", "k".repeat(keyLength) + call);
                    connection.whenDialed(
                            how -> assertThat(connection.send("POST", "/v1/checkouts", headers, "{}", false))
                                    .isNotDone());
                }

                List<Frame> frames = wire.open();

                assertThat(frames)
                        .filteredOn(frame -> frame.type() == Http2FrameTypes.HEADERS)
                        .hasSize(calls);
                assertThat(frames)
                        .filteredOn(frame -> frame.type() == Http2FrameTypes.DATA)
                        .hasSize(calls);
            }
        }
    }

    @Test
    void thePeerMaySendAHundredLargePagesWithoutWaitingForTheClient() {
        try (var wire = new Wire()) {
            wire.connection();

            int granted = wire.open().stream()
                    .filter(frame -> frame.type() == Http2FrameTypes.WINDOW_UPDATE && frame.stream() == 0)
                    .mapToInt(frame -> frame.payload().readInt())
                    .sum();

            assertThat(Http2CodecUtil.DEFAULT_WINDOW_SIZE + granted).isGreaterThan(100 * 200_000);
        }
    }

    @Test
    void onlyARequestBeyondAGoAwayIsKnownToBeUnprocessed() {
        try (var wire = new Wire()) {
            HttpConnection connection = wire.connection();
            wire.open();
            var taken = connection.send("POST", "/v1/checkouts", Map.of(), "{}", false);
            var crossed = connection.send("POST", "/v1/checkouts", Map.of(), "{}", false);

            wire.channel.writeInbound(Unpooled.buffer()
                    .writeMedium(8)
                    .writeByte(Http2FrameTypes.GO_AWAY)
                    .writeByte(0)
                    .writeInt(0)
                    .writeInt(3)
                    .writeInt(0));
            wire.channel.finishAndReleaseAll();

            assertThat(crossed.handle((answer, why) -> why instanceof UnprocessedException))
                    .isCompletedWithValue(true);
            assertThat(taken.handle((answer, why) -> why instanceof UnprocessedException))
                    .isCompletedWithValue(false);
        }
    }

    private static final class Wire implements Transport<HttpConnection>, AutoCloseable {
        private static final URI URL = URI.create("http://127.0.0.1");

        private final EmbeddedChannel channel = new EmbeddedChannel();
        private final Random random = new Random(1);

        HttpConnection connection() {
            return new Connections<>(this, new Home(1, random, 0)).to(0);
        }

        /** Delivers the peer's settings, and returns all that the client has sent by then. */
        List<Frame> open() {
            channel.writeInbound(Unpooled.buffer()
                    .writeMedium(0)
                    .writeByte(Http2FrameTypes.SETTINGS)
                    .writeByte(0)
                    .writeInt(0));
            ByteBuf bytes = Unpooled.buffer();
            for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
                bytes.writeBytes(part);
                part.release();
            }
            bytes.skipBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
            List<Frame> frames = new ArrayList<>();
            while (bytes.isReadable()) {
                int length = bytes.readUnsignedMedium();
                byte type = bytes.readByte();
                int stream = bytes.skipBytes(1).readInt();
                assertThat(length)
                        .as("the length of frame %d", frames.size())
                        .isLessThanOrEqualTo(bytes.readableBytes());
                frames.add(new Frame(type, stream, bytes.readSlice(length)));
            }
            return frames;
        }

        @Override
        public HttpConnection dial(int gateway) {
            var endpoint = new Endpoint(URL);
            var connection = new HttpConnection(gateway, endpoint);
            new Dialing(new HttpTransport(List.of(URL), null, random), connection, endpoint).initChannel(channel);
            connection.dialsOn(channel);
            connection.speakHttp2(null);
            return connection;
        }

        @Override
        public int gateways() {
            return 1;
        }

        @Override
        public void after(long nanos, Runnable task) {
            // No time passes.
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public long nanos() {
            return 0;
        }

        @Override
        public void close() {
            channel.finishAndReleaseAll();
        }
    }
}
