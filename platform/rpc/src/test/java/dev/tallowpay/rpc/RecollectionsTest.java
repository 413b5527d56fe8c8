package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RecollectionsTest {
    private static final Landmark REACHED = new Landmark(1, 2, 3);

    @Test
    void aReplicaThatWasNeverCalledHearsWhatTheLeaderAnswered() {
        try (var cluster = new TestCluster()) {
            RpcNode leader = cluster.start(Tier.STORE, 0);
            leader.loop().execute(() -> leader.recollections().announce(() -> REACHED));
            TestCluster.serve(leader, (call, done) -> done.accept(new Reply.Answer(call.body())));
            RpcNode ledger = cluster.start(Tier.LEDGER, 0);
            var reply = new CompletableFuture<Reply>();
            var call = new Call(TestCluster.context(ledger, Duration.ofSeconds(30)), 0, new byte[0]);
            ledger.loop().execute(() -> ledger.dependency(Tier.STORE).call(call, reply::complete));
            assertThat(reply.join()).isInstanceOf(Reply.Answer.class);
            leader.close();

            for (int seat = 1; seat < Roster.REPLICAS; seat++) {
                RpcNode survivor = cluster.start(Tier.STORE, seat);
                for (int tries = 0; tries < 300 && heardBy(survivor).isEmpty(); tries++) {
                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                }
                assertThat(heardBy(survivor)).contains(REACHED);
            }
        }
    }

    private static Optional<Landmark> heardBy(RpcNode replica) {
        return CompletableFuture.supplyAsync(
                        () -> replica.recollections().handedBack(REACHED.cluster()), replica.loop())
                .join();
    }
}
