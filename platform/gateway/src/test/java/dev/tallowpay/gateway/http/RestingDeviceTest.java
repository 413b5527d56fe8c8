package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which connections get a PING when their requests stop. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestingDeviceTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway((attempt, done) -> done.accept(TestGateway.receipt(attempt)));

    @Test
    void aDeviceGetsNoneThoughItsTokenWasRenewed() throws IOException {
        assertThat(isPingedAfter("old", "new", "new")).isFalse();
    }

    @Test
    void aConnectionThatMixesCallersDoes() throws IOException {
        // On a slow machine, the requests may come too far apart to count as a run.
        boolean pinged = false;
        for (int tries = 0; tries < 30 && !pinged; tries++) {
            pinged = isPingedAfter("ann", "bob", "cat");
        }
        assertThat(pinged).isTrue();
    }

    private boolean isPingedAfter(String... tokens) throws IOException {
        try (var wire = new Http2Wire(gateway.socket(), true)) {
            for (String token : tokens) {
                wire.call(Call.checkout("k").set("authorization", "Bearer " + token));
            }
            var rested = new CompletableFuture<Void>();
            gateway.loop()
                    .execute(() -> gateway.loop().after(LinkWatch.PERIOD.multipliedBy(3), () -> rested.complete(null)));
            rested.join();
            wire.write(Http2Wire.frame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]));
            for (var frame = wire.readFrame(); !frame.isPingReply(); frame = wire.readFrame()) {
                if (frame.type() == Http2FrameTypes.PING && frame.payload().getLong(0) == Http2Session.WATCH_PING) {
                    return true;
                }
            }
            return false;
        }
    }
}
