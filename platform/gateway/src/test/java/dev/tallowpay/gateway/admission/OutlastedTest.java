package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gateway's clock stands still during a stall, so its route will not send what was waiting then. */
class OutlastedTest {
    private static final long BUDGET = 30 * SECOND;
    private static final long STANDSTILL = 12 * SECOND;

    private final EdgeBench bench = new EdgeBench(1);
    private final List<Long> paidAt = new ArrayList<>();

    @Test
    void whatItWillNeverSendDoesNotBlockTheQueue() {
        bench.pricing = (call, done) -> {
            long now = bench.nanos();
            if (now >= STANDSTILL && call.context().deadline().nanos() - BUDGET < STANDSTILL) {
                done.accept(new Reply.Refused(Cause.EXPIRED));
            } else if (now >= 10 * SECOND && now < 13 * SECOND) {
                done.accept(new Reply.Refused(Cause.STALLED));
            } else {
                done.accept(new Reply.Answer(new byte[0]));
            }
        };
        for (long i = 0; i < 2500; i++) {
            long key = i + 1;
            bench.at(i * SECOND / 100, () -> checkOut(key));
        }
        bench.runUntil(25 * SECOND);

        assertThat(paidAt.stream().filter(at -> at >= 20 * SECOND)).hasSizeGreaterThan(450);
    }

    private void checkOut(long key) {
        long now = bench.nanos();
        var head = new Head(Flow.PAYMENT, 0, key, true, false, key, now, new Deadline(now + BUDGET), 1, BUDGET, null);
        bench.submit(0, new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1), verdict -> {
            if (verdict.reply() instanceof Reply.Answer) {
                paidAt.add(bench.nanos());
            }
        });
    }
}
