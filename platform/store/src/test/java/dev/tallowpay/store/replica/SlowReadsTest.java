package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.AMPLE;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static dev.tallowpay.store.state.Build.events;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pages of history share the applying thread with checkouts. Here each takes it for 20 ms. */
@Timeout(180)
class SlowReadsTest {
    private static final int PAGES = 1_000;

    private final AtomicInteger begun = new AtomicInteger();
    private final TestShard shard;
    private final TestReplica leader;
    private final List<CompletableFuture<Reply>> pages;
    private volatile boolean slow = true;

    SlowReadsTest(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
        leader = shard.steadyLeader();
        leader.aroundState = (_, method, call) -> {
            if (method.equals("read") && slow) {
                begun.incrementAndGet();
                Thread.sleep(20);
            }
            return call.call();
        };
        pages = leader.callAtOnce(PAGES, events("merchant:m", 0, 500), Flow.ACCOUNT);
        eventually().until(() -> begun.get() > 0);
    }

    @AfterEach
    void stop() throws IOException {
        slow = false;
        shard.close();
    }

    @Test
    void aCheckoutGoesBetweenThemAndAllAreAnswered() {
        assertThat(leader.call(increment("new"), AMPLE).join()).isInstanceOf(Reply.Answer.class);
        assertThat(begun).hasValueLessThan(PAGES);

        slow = false;
        assertThat(pages).allSatisfy(page -> assertThat(page.join()).isInstanceOf(Reply.Answer.class));
    }

    @Test
    void noneIsLeftWithoutAReplyWhenTheReplicaStops() {
        shard.allowElections();
        leader.stop();

        assertThat(pages).allSatisfy(page -> assertThat(page).succeedsWithin(AMPLE));
    }
}
