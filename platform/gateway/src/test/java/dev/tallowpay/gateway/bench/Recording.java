package dev.tallowpay.gateway.bench;

import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Wire;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** One connection's checkouts, encoded beforehand and played in a circle, so that a caller costs less than the gateway. */
final class Recording {
    private final Wire wire;
    private final List<byte[]> batches = new ArrayList<>();
    private int played;
    private int stream = -1;

    Recording(Wire wire, int requests, int batch) throws IOException {
        this.wire = wire;
        TokenMint mint = new TokenMint(Call.TOKEN_KEY);
        while (batches.size() * batch < requests) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            for (int i = 0; i < batch; i++) {
                bytes.write(wire.encode(checkout(mint)));
            }
            batches.add(bytes.toByteArray());
        }
    }

    void sendBatch() throws IOException {
        byte[] batch = batches.get(played++ % batches.size());
        if (wire instanceof Http2Wire) {
            renumber(ByteBuffer.wrap(batch));
        }
        wire.write(batch);
    }

    private void renumber(ByteBuffer frames) {
        for (int at = 0; at < frames.limit(); at += Http2CodecUtil.FRAME_HEADER_LENGTH + (frames.getInt(at) >>> 8)) {
            stream += frames.get(at + 3) == Http2FrameTypes.HEADERS ? 2 : 0;
            frames.putInt(at + 5, stream);
        }
    }

    private static Call checkout(TokenMint mint) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        String token =
                mint.mint("shopper:s" + random.nextInt(2_000_000), Instant.now().plusSeconds(3_600));
        List<Map.Entry<String, String>> headers = List.of(
                Map.entry("authorization", "Bearer " + token),
                Map.entry("content-type", "application/json"),
                Map.entry("idempotency-key", key),
                Map.entry("traceparent", "00-" + key.replace("-", "") + "-b7ad6b7169203331-01"),
                Map.entry("deadline-ms", "2000"),
                Map.entry("attempt", "1"),
                Map.entry("patience-ms", "30000"));
        return new Call("POST", "/v1/checkouts", headers, new byte[0]).body(Call.CHECKOUT);
    }
}
