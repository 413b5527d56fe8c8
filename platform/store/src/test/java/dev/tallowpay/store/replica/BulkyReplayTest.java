package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Ops;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BulkyReplayTest {
    private static final String OWNER = "shopper:bob";
    private static final int WRITES = 200;

    /** Each write has 100 bytes and keeps 480 KB of reads, so one job's entries are more than both buffers hold. */
    @Test
    void aBacklogWaitsForTheDiskAndIsThenAppliedInFull(@TempDir Path folder) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.ask(transaction(OWNER, applying(put("big", text("x".repeat(120_000)), 0, false))));
            TestReplica leader = shard.leader();
            TestReplica follower = shard.others(leader).getFirst();
            CompletableFuture<Boolean> written = new CompletableFuture<>();
            follower.beforeState = _ -> written.join();
            Path obstacle = shard.dataDir(follower.self()).resolve("state/db/flush.partial");
            try {
                eventually().ignoreExceptions().untilAsserted(() -> Files.createDirectories(obstacle.resolve("in")));
                for (int i = 0; i < WRITES; i++) {
                    Branch.Builder branch = applying(Ops.add(Ops.row("big"), 1));
                    for (int read = 0; read < 4; read++) {
                        branch.addReads(Ops.scan("", "", 1));
                    }
                    shard.ask(transaction(OWNER, once("k" + i), branch));
                }
                eventually().until(() -> follower.status("commit").equals(leader.status("commit")));
            } finally {
                written.complete(true);
            }

            eventually().until(() -> (boolean) follower.status("disk_failing"));
            assertThat((long) follower.status("lag")).isPositive();

            Folders.delete(obstacle);
            eventually()
                    .until(() ->
                            follower.status("applied").equals(shard.leader().status("applied")));
        }
    }
}
