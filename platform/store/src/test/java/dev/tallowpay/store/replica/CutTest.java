package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.cut.Pinned;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.requests.TickRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CutTest {
    @Test
    void onlyALeaderWithAMajoritySaysWhereACutMustReach(@TempDir Path dir) throws IOException {
        try (TestShard shard = new TestShard(dir)) {
            long acknowledged = shard.ask(increment("k")).getTimeMs();
            TestReplica leader = shard.steadyLeader();

            assertThat(Answer.parseFrom(leader.command("tick 0")).getTimeMs()).isGreaterThanOrEqualTo(acknowledged);

            leader.isolated = true;
            shard.allowElections();

            assertThatThrownBy(() -> leader.command("tick 0"))
                    .isInstanceOf(CompletionException.class)
                    .hasMessageContaining("UNAVAILABLE");
        }
    }

    @Test
    void everyReplicaPinsExactlyTheEntriesUpToTheCutsTime(@TempDir Path dir) throws IOException {
        try (TestShard shard = new TestShard(dir)) {
            long cutMs = shard.ask(increment("early")).getTimeMs()
                    + Duration.ofMinutes(30).toMillis();
            shard.replicas().forEach(replica -> replica.command("schedule 1 " + cutMs));
            shard.ask(increment("last").toBuilder().setAfterMs(cutMs).build());
            long least = (long) shard.leader().status("commit");
            shard.ask(increment("late").toBuilder().setAfterMs(cutMs + 1).build());

            Set<Long> pinned = new HashSet<>();
            for (TestReplica replica : shard.replicas()) {
                pinned.add(Pinned.parseFrom(replica.command("pin 1 0")).getIndex());
            }
            assertThat(pinned).hasSize(1).allMatch(index -> index >= least);

            TestReplica toldLate = shard.replicas().getFirst();
            toldLate.command("schedule 2 " + cutMs);
            shard.ask(TickRequest.noEarlierThan(cutMs + 1).build());
            assertThatThrownBy(() -> toldLate.command("pin 2 0")).hasMessageContaining("time had passed");
        }
    }
}
