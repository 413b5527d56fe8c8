package dev.tallowpay.gateway.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.RpcNode;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/**
 * Counts what a checkout makes a gateway allocate and send. The limits are a tenth over the counts of interpreted code,
 * which the compilers can only lower. Timers and small turns can only add, so the least of many batches is taken.
 */
class GatewayBytesTest {
    private static final int MOST_ALLOCATED = 6_500;
    private static final int MOST_TO_PRICING = 121;
    private static final int MOST_TO_CALLER = 212;

    private static final int BATCH = 32;
    private static final int BATCHES = 60;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Reply RECEIPT =
            TestGateway.receipt("o".repeat(32), 2598).reply();

    private final LongAdder calls = new LongAdder();
    private final LongAdder toPricing = new LongAdder();
    private long toCaller;

    @Test
    void aCheckoutTakesNoMoreBytesThanItDid() throws IOException {
        long allocated = Long.MAX_VALUE;
        long answerBytes = Long.MAX_VALUE;
        try (RpcNode pricing = TestGateway.pricing((call, done) -> {
                    calls.increment();
                    toPricing.add(call.body().length);
                    done.accept(RECEIPT);
                });
                TestGateway gateway = TestGateway.inFrontOf(pricing);
                Http2Wire wire = new Http2Wire(gateway.socket(), false)) {
            long loop = gateway.onLoop(() -> Thread.currentThread().threadId());
            Recording checkouts = new Recording(wire, BATCH * BATCHES, BATCH);
            for (int served = 0, tries = 0; served < BATCHES && tries < 1_000 * BATCHES; tries++) {
                long before = THREADS.getThreadAllocatedBytes(loop);
                calls.reset();
                toPricing.reset();
                checkouts.sendBatch();
                readAnswers(wire);
                // A refusal would cost less.
                if (calls.sum() == BATCH) {
                    served++;
                    allocated = Math.min(allocated, (THREADS.getThreadAllocatedBytes(loop) - before) / BATCH);
                    answerBytes = Math.min(answerBytes, toCaller / BATCH);
                    assertThat(toPricing.sum() / BATCH).as("sent to pricing").isLessThanOrEqualTo(MOST_TO_PRICING);
                }
            }
        }

        assertThat(allocated).as("allocated").isBetween(1L, (long) MOST_ALLOCATED);
        assertThat(answerBytes).as("sent to the caller").isBetween(1L, (long) MOST_TO_CALLER);
    }

    private void readAnswers(Http2Wire wire) throws IOException {
        toCaller = 0;
        for (int ended = 0; ended < BATCH; ) {
            Http2Wire.Frame frame = wire.readFrame();
            toCaller += Http2CodecUtil.FRAME_HEADER_LENGTH + frame.payload().limit();
            boolean last = frame.type() == Http2FrameTypes.DATA && (frame.flags() & Http2Flags.END_STREAM) != 0;
            ended += last || frame.type() == Http2FrameTypes.RST_STREAM ? 1 : 0;
        }
    }
}
