package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.QueueDelayLimit;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the flows' queueing targets let through, of 5,000 calls a second for 20 s. */
class FlowTest {
    private static final long MILLI = 1_000_000;
    private static final long GAP = MILLI / 5;
    private static final long SERVICE = 10 * MILLI;

    private final VirtualTime time = new VirtualTime();
    private long busyUntil;

    @ParameterizedTest
    @EnumSource(Flow.class)
    void theDelayOfACrowdedMachineCostsNoCall(Flow flow) {
        assertThat(refusals(flow, _ -> 80 * MILLI)).isZero();
    }

    @Test
    void paymentsQueueThroughASlowSecond() {
        assertThat(refusals(Flow.PAYMENT, now -> queue(now, now / (1000 * MILLI) == 10 ? 0.85 : 1.3)))
                .isZero();
    }

    @Test
    void paymentsAreShedWhenTheShortfallLasts() {
        assertThat(refusals(Flow.PAYMENT, now -> queue(now, 0.8))).isBetween(17_000, 21_000);
        assertThat(busyUntil - time.nanos()).as("the queue that is left").isLessThan(300 * MILLI);
    }

    /** The wait at a server that works at this multiple of the calls' rate. */
    private long queue(long now, double speed) {
        busyUntil = Math.max(busyUntil, now) + (long) (GAP / speed);
        return busyUntil - now;
    }

    private int refusals(Flow flow, LongUnaryOperator waitAt) {
        var gate = new Gate(new QueueDelayLimit(flow.queueTarget(), time), time);
        int refused = 0;
        while (time.elapsedMillis() < 20_000) {
            if (gate.enter(Claim.ANONYMOUS, false) instanceof Gate.Permit permit) {
                long queued = waitAt.applyAsLong(time.nanos());
                time.after(Duration.ofNanos(queued + SERVICE), () -> permit.answered(queued));
            } else {
                refused++;
            }
            time.pass(Duration.ofNanos(GAP));
        }
        return refused;
    }
}
