package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.increment;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ConfirmedIndexTest {
    @Test
    void onlyALeaderWithAMajoritySaysWhereACutMustReach(@TempDir Path dir) throws IOException {
        try (TestShard shard = new TestShard(dir)) {
            shard.ask(increment("k"));
            TestReplica leader = shard.leader();
            long acknowledged = (long) leader.status("commit");
            assertThat(Long.parseLong(new String(leader.command("confirmed-index"), UTF_8)))
                    .isGreaterThanOrEqualTo(acknowledged);

            leader.isolated = true;

            assertThatThrownBy(() -> leader.command("confirmed-index")).hasMessageContaining("UNAVAILABLE");
        }
    }
}
