package dev.tallowpay.rpc;

import static dev.tallowpay.rpc.TestCluster.call;
import static dev.tallowpay.rpc.TestCluster.context;
import static dev.tallowpay.rpc.TestCluster.serve;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pricing node whose clocks have stood still, between a gateway and a ledger. */
class StandstillTest {
    private static final Duration LONG = Duration.ofSeconds(30);

    private final TestCluster cluster = new TestCluster();
    private final RpcNode gateway = cluster.start(Tier.GATEWAY, 0);
    private final RpcNode pricing = cluster.start(Tier.PRICING, 0);
    private final CompletableFuture<Call> held = new CompletableFuture<>();

    @BeforeEach
    void start() {
        serve(cluster.start(Tier.LEDGER, 0), (call, done) -> done.accept(new Reply.Answer(call.body())));
        serve(pricing, (call, done) -> {
            if (call.body().length > 0) {
                held.complete(call);
            } else {
                pricing.dependency(Tier.LEDGER).call(call, done);
            }
        });
        awaitAnswer();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aCallersPingShowsItAndWhatWasHeldIsNotPassedOn() {
        long before = pricing.loop().nanos();
        var atTheGateway = CompletableFuture.supplyAsync(() -> call(gateway, context(gateway, LONG), new byte[1]));
        Call call = held.join();

        ping(new PeerClock.Estimate(pricing.loop().nanos() + Duration.ofHours(1).toNanos(), before));

        assertThat(missedTimeSince(before)).isTrue();
        assertThat(atTheGateway.join()).isEqualTo(new Reply.Unknown(Cause.UNAVAILABLE));
        var passedOn = new CompletableFuture<Reply>();
        pricing.loop().execute(() -> pricing.dependency(Tier.LEDGER).call(call, passedOn::complete));
        assertThat(passedOn.join()).isEqualTo(new Reply.Refused(Cause.EXPIRED));
        awaitAnswer();
    }

    @Test
    void itCountsOnceAndNotForWhatIsKnownOfAnEarlierProcess() {
        long before = pricing.loop().nanos();
        long hour = Duration.ofHours(1).toNanos();
        ping(new PeerClock.Estimate(before + hour, before - hour));
        ping(new PeerClock.Estimate(before + 2 * hour, before + hour));
        ping(new PeerClock.Estimate(before, before));
        assertThat(missedTimeSince(before)).isFalse();

        ping(new PeerClock.Estimate(before + hour, before));
        long between = pricing.loop().nanos();
        ping(new PeerClock.Estimate(before + hour, before));

        assertThat(missedTimeSince(before)).isTrue();
        assertThat(missedTimeSince(between)).isFalse();
    }

    @Test
    void aCallerOnTheSameMachineHearsOfItBeforeItsNextCall() {
        long before = pricing.loop().nanos();

        ping(new PeerClock.Estimate(before + Duration.ofHours(1).toNanos(), before));
        awaitAnswer();

        assertThat(CompletableFuture.supplyAsync(() -> gateway.loop().missedTimeSince(before), gateway.loop())
                        .join())
                .isTrue();
    }

    @Test
    void aCalleeWhoseClockDiffersIsOnAnotherMachine() {
        long second = Duration.ofSeconds(1).toNanos();

        assertThat(List.of(-second, 5L, second))
                .map(stamp -> new Frame.Pong(0, stamp, Standing.SERVING, 1, 0L).onCallersClock(10))
                .containsExactly(false, true, false);
    }

    /** As it is read from a connection. */
    private void ping(PeerClock.Estimate estimate) {
        var wire = ByteBuffer.allocate(Frame.MAX_HEAD_BYTES);
        new Frame.Ping(0, true, estimate, new Landmark(1, 2, 3)).writeWithLength(wire);
        Frame ping = Frame.readFrom(wire.flip().position(Integer.BYTES));
        var _ = onLoop(() -> {
            var loop = (TurnLoop) pricing.loop();
            var settings =
                    new RpcSettings(pricing.self(), cluster.roster, TestCluster.SECRET, null, 0.15, Duration.ZERO);
            var handshake = new Handshake(settings.credentials());
            var listener = new Listener(loop, settings, handshake, new MapExchange(loop), new Recollections());
            var connection = new Incoming(loop, new EmbeddedChannel(), settings, handshake, listener);
            connection.trust();
            connection.received(ping);
            return connection;
        });
    }

    private boolean missedTimeSince(long instant) {
        return onLoop(() -> pricing.loop().missedTimeSince(instant));
    }

    private <T> T onLoop(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, pricing.loop()).join();
    }

    private void awaitAnswer() {
        await().atMost(LONG).until(() -> call(gateway) instanceof Reply.Answer);
    }
}
