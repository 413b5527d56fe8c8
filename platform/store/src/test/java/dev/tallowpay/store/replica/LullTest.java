package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LullTest {
    @Test
    void aGroupWithoutCallersRestsAndReplacesALeaderThatItLosesMeanwhile(@TempDir Path folder) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.ask(increment("first"));
            TestReplica leader = eventually()
                    .until(shard::leader, found -> shard.others(found).stream().allMatch(other -> other.toldToRest));

            leader.isolated = true;

            eventually().until(() -> shard.others(leader).stream().anyMatch(TestReplica::serving));
            leader.isolated = false;
            assertThat(shard.count()).isEqualTo(1);
        }
    }
}
