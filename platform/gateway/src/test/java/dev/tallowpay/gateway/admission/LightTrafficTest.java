package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A few checkouts a second, and a batch that meets a stall of 4 s. */
class LightTrafficTest {
    private static final int STALL_S = 30;
    private static final long STALL_ENDS = (STALL_S + 4) * SECOND;

    private final SplittableRandom random = new SplittableRandom(5);
    private final Windows organic = new Windows();
    private final List<Long> servedAt = new ArrayList<>();

    /** Expected to fail: see journal/record-closes-starve-in-light-traffic.md. It passes for as long as the bug shows. */
    @ParameterizedTest
    @CsvSource({"1,10", "1,20", "2,20"})
    void keysInDoubtAreStillClosedLate(int gateways, int perSecond) {
        var shop = new Cluster(gateways, perSecond);
        shop.batch(190, STALL_S + 2, key -> shop.close(key, true));

        assertThat(shop.worstWindow()).isLessThanOrEqualTo(1.2);
        assertThat(servedAt).filteredOn(at -> at <= STALL_ENDS + 15 * SECOND).hasSizeLessThan(190);
    }

    /** Expected to fail: see journal/record-waiters-expire-in-light-traffic.md. It passes for as long as the bug shows. */
    @ParameterizedTest
    @CsvSource({"1,10", "1,20", "2,20"})
    void waitersAreStillServedLateOrNever(int gateways, int perSecond) {
        var shop = new Cluster(gateways, perSecond);
        shop.batch(190, STALL_S + 2, shop::await);

        assertThat(shop.worstWindow()).isLessThanOrEqualTo(1.2);
        assertThat(servedAt).filteredOn(at -> at <= STALL_ENDS + 5 * SECOND).hasSizeLessThan(190);
    }

    /** Expected to fail: see journal/record-closes-starve-in-light-traffic.md. It passes for as long as the bug shows. */
    @ParameterizedTest
    @CsvSource({"1,30", "1,60", "2,60"})
    void aLargerBatchStillBreaksTheBound(int gateways, int perSecond) {
        var shop = new Cluster(gateways, perSecond);
        shop.batch(1000, STALL_S + 2, key -> shop.close(key, true));

        assertThat(shop.worstWindow()).isGreaterThan(1.2).isLessThan(1.26);
    }

    /** The others are refused in the stall, so the books are full for 25 s. */
    @Test
    void aFewWaitersDoNotWaitForTheEndOfTheBooks() {
        var shop = new Cluster(2, 100);
        shop.batch(6, STALL_S + 2, shop::await);

        assertThat(shop.worstWindow()).isLessThanOrEqualTo(1.2);
        assertThat(servedAt).hasSize(6).allMatch(at -> at <= STALL_ENDS + 8 * SECOND);
    }

    private final class Cluster {
        private final int gateways;
        private final EdgeBench bench;
        private final Backend backend;

        Cluster(int gateways, int perSecond) {
            this.gateways = gateways;
            bench = new EdgeBench(gateways);
            backend = new Backend(bench, 1, 5000);
            bench.pricing = backend;
            bench.guardRoutes();
            backend.freeze(1, STALL_S, STALL_S + 4);
            for (long at = 0; at < 200 * SECOND; at += SECOND / perSecond) {
                bench.at(at, () -> {
                    organic.count(bench.nanos());
                    send(random.nextLong(), false, 2, _ -> {});
                });
            }
        }

        void batch(int size, int atS, Consumer<Long> begin) {
            for (int i = 0; i < size; i++) {
                bench.at(atS * SECOND + i * SECOND / size, () -> begin.accept(random.nextLong()));
            }
        }

        double worstWindow() {
            bench.runUntil(200 * SECOND);
            return backend.sent.worstOver(organic, 0);
        }

        void close(long key, boolean first) {
            if (first) {
                organic.count(bench.nanos());
            }
            send(key, true, 2, verdict -> {
                if (verdict.reply() instanceof Reply.Answer) {
                    servedAt.add(bench.nanos());
                } else {
                    bench.at(bench.nanos() + verdict.retryAfterNanos(), () -> close(key, false));
                }
            });
        }

        void await(long key) {
            organic.count(bench.nanos());
            send(key, false, 30, verdict -> {
                if (verdict.reply() instanceof Reply.Answer) {
                    servedAt.add(bench.nanos());
                }
            });
        }

        private void send(long key, boolean close, int deadlineS, Consumer<Verdict> done) {
            long now = bench.nanos();
            var deadline = new Deadline(now + deadlineS * SECOND);
            var head = new Head(Flow.PAYMENT, 0, key, !close, close, key, now, deadline, 0, 0, null);
            bench.submit(
                    random.nextInt(gateways), new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1), done);
        }
    }
}
