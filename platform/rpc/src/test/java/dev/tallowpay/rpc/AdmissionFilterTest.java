package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionFilterTest {
    private static final Roster GROUP = new Roster(IntStream.range(0, 3)
            .mapToObj(index -> new Peer(Tier.STORE, index, InetSocketAddress.createUnresolved("store", index)))
            .toList());

    @ParameterizedTest
    @CsvSource({"DRAINING,0,UNAVAILABLE", "STANDBY,0,UNAVAILABLE", "STANDBY,500,EXPIRED", "SERVING,0,EXPIRED"})
    void aReplicaGivesBackAnOldCallOnlyIfThatCrossedItsHandover(Standing standing, int unreadMillis, Cause end) {
        var time = new VirtualTime();
        var loop = new VirtualLoop(time);
        var filter = new AdmissionFilter(
                new Replica(GROUP.tier(Tier.STORE).getFirst(), GROUP, loop, standing, new PrometheusRegistry()),
                (_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE)));
        CallContext context = CallContext.of(Flow.PAYMENT, Deadline.after(Duration.ofSeconds(2), loop), Trace.NONE)
                .withRefuseBy(CallContext.refuseByFor(loop.nanos()));
        context.feedback().arrived(Duration.ofMillis(unreadMillis).toNanos());
        List<Reply> replies = new ArrayList<>();

        time.pass(Duration.ofMillis(200 + unreadMillis));
        filter.call(new Call(context, 0, new byte[0]), replies::add);
        time.pass(Duration.ofSeconds(2));

        assertThat(replies).containsExactly(new Reply.Refused(end));
    }

    @Test
    void aReplicaServesRetriesBeyondItsShareOnceItIsTooLateToRefuseThem() {
        var time = new VirtualTime();
        var loop = new VirtualLoop(time);
        var filter = new AdmissionFilter(
                new Replica(GROUP.tier(Tier.STORE).getFirst(), GROUP, loop, Standing.SERVING, new PrometheusRegistry()),
                (call, done) -> done.accept(new Reply.Answer(call.body())));
        List<Reply> replies = new ArrayList<>();

        for (int i = 0; i < 10_000; i++) {
            CallContext context = CallContext.of(Flow.PAYMENT, Deadline.after(Duration.ofSeconds(2), loop), Trace.NONE)
                    .withRefuseBy(CallContext.refuseByFor(
                            loop.nanos() - Duration.ofMillis(60).toNanos()));
            context.feedback().allow(RetryBudget.MAX_SHARE);
            filter.call(new Call(i % 3 == 0 ? context.asRetry() : context, 0, new byte[0]), replies::add);
            time.pass(Duration.ofMillis(1));
        }

        assertThat(replies).filteredOn(Reply.Answer.class::isInstance).size().isEqualTo(10_000);
    }

    private record Replica(Peer self, Roster roster, Loop loop, Standing standing, PrometheusRegistry metrics)
            implements Node {
        @Override
        public WorkObserver observer() {
            return WorkObserver.NONE;
        }

        @Override
        public Service dependency(Tier tier) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void serve(Service handler) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void advertise(Standing next) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Messenger messenger() {
            throw new UnsupportedOperationException();
        }
    }
}
