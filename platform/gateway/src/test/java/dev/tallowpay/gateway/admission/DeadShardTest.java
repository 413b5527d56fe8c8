package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard is down for good, and its callers keep trying to close their keys. The other has a stall of 2 s. */
class DeadShardTest {
    private static final int DEAD = 1;
    private static final long PATIENCE = 30 * SECOND;

    private final SplittableRandom random = new SplittableRandom(2);
    private final EdgeBench bench = new EdgeBench(1, 2);
    private boolean asksRouteFirst;
    private int stalled;
    private int finished;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOtherShardsBookedRetriesKeepTheirSlots(boolean asksRouteFirst) {
        this.asksRouteFirst = asksRouteFirst;
        bench.guardRoutes();
        bench.pricing = (call, done) -> {
            boolean down = call.shard() == DEAD ? bench.nanos() > 15 * SECOND : inStall(bench.nanos());
            call.context().feedback().sentOn();
            Reply reply = down ? new Reply.Refused(Cause.UNAVAILABLE) : new Reply.Answer(new byte[0]);
            bench.at(bench.nanos() + SECOND / 200, () -> done.accept(reply));
        };
        for (int i = 0; i < 6000; i++) {
            long began = i * SECOND / 100;
            int shard = i % 2;
            stalled += shard != DEAD && inStall(began) ? 1 : 0;
            bench.at(began, () -> checkOut(random.nextLong(), shard, began, 1, null));
        }
        for (int i = 0; i < 200; i++) {
            bench.at(17 * SECOND + i * SECOND / 200, () -> close(random.nextLong()));
        }
        bench.runUntil(60 * SECOND);

        assertThat(finished).isEqualTo(stalled);
    }

    private static boolean inStall(long at) {
        return at >= 20 * SECOND && at < 22 * SECOND;
    }

    private void checkOut(long key, int shard, long began, int number, @Nullable String ticket) {
        send(key, shard, number, began + PATIENCE - bench.nanos(), ticket, verdict -> {
            if (verdict.reply() instanceof Reply.Answer) {
                finished += shard != DEAD && inStall(began) ? 1 : 0;
            } else if (verdict.ticket() != null && shard != DEAD) {
                bench.at(
                        bench.nanos() + verdict.retryAfterNanos(),
                        () -> checkOut(key, shard, began, number + 1, verdict.ticket()));
            }
        });
    }

    private void close(long key) {
        send(key, DEAD, 0, 0, null, verdict -> bench.at(bench.nanos() + verdict.retryAfterNanos(), () -> close(key)));
    }

    private void send(long key, int shard, int number, long patience, @Nullable String ticket, Consumer<Verdict> done) {
        long now = bench.nanos();
        boolean close = number == 0;
        var deadline = new Deadline(now + 2 * SECOND);
        var head = new Head(Flow.PAYMENT, shard, key, !close, close, key, now, deadline, number, patience, ticket);
        if (!(asksRouteFirst && bench.edge(0).turnAway(head, done))) {
            bench.submit(0, new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1), done);
        }
    }
}
