package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.READ;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenFloorTest {
    private static final Reply RETIRED = new Reply.Refused(Cause.KEY_RETIRED);

    /** No replica's view has the floor, as if all were cut off from the control group. */
    @Test
    void aRetiredKeyNeitherWritesNorReadsAfterRestartsAndRebuilds(@TempDir Path folder) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            assertThat(ask(shard, increment("paid"), 1)).isInstanceOf(Reply.Answer.class);
            eventually().until(() -> {
                TestReplica leader = shard.leader();
                leader.instruct(replica -> replica.raiseTokenFloor(2));
                return leader.report().getLeader().getTokenFloor() == 2;
            });
            shard.leader().instruct(replica -> replica.raiseTokenFloor(1));
            assertRefusesOnlyTheFirstKey(shard);

            // Enough that the log drops the entry, so a rebuild gets the floor from a snapshot.
            for (int write = 0; write < 400; write++) {
                shard.ask(increment("k" + write));
            }
            for (TestReplica replica : List.copyOf(shard.replicas())) {
                replica.stop();
                Folders.delete(shard.dataDir(replica.self()));
                eventually().until(shard.restart(replica)::ready);
            }
            shard.replicas().forEach(TestReplica::stop);
            List.copyOf(shard.replicas()).forEach(shard::restart);

            assertRefusesOnlyTheFirstKey(shard);
            assertThat(shard.count()).isEqualTo(401);
        }
    }

    @Test
    void aGatewayThatHasNotHeardOfAnIssuersRemovalGetsNothingForProvidersTokens(@TempDir Path folder)
            throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            int outdated = CallContext.providersKey(0);
            assertThat(ask(shard, increment("paid"), outdated)).isInstanceOf(Reply.Answer.class);

            shard.removeAnIssuer(shard.replicas());

            for (Request request : List.of(READ, increment("paid"), increment("new"))) {
                assertThat(ask(shard, request, outdated)).isEqualTo(RETIRED);
                for (int key : List.of(1, CallContext.providersKey(1), CallContext.providersKey(2))) {
                    assertThat(ask(shard, request, key)).isInstanceOf(Reply.Answer.class);
                }
            }
        }
    }

    @Test
    void aLeaderWhoseViewLacksTheRemovalHearsOfItFromItsVoters(@TempDir Path folder) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.removeAnIssuer(shard.others(shard.leader()));
            shard.ask(increment("later"));

            assertThat(ask(shard, increment("new"), CallContext.providersKey(0)))
                    .isEqualTo(RETIRED);
        }
    }

    private static void assertRefusesOnlyTheFirstKey(TestShard shard) {
        for (Request request : List.of(READ, increment("paid"), increment("new"))) {
            assertThat(ask(shard, request, 1)).isEqualTo(RETIRED);
        }
        assertThat(ask(shard, increment("paid"), 2)).isInstanceOf(Reply.Answer.class);
    }

    /** Repeats it through elections. */
    private static Reply ask(TestShard shard, Request request, int tokenKey) {
        return eventually()
                .until(
                        () -> shard.leader().callWithKey(request, tokenKey).join(),
                        reply -> reply instanceof Reply.Answer || reply.equals(RETIRED));
    }
}
