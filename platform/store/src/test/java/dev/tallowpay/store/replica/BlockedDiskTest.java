package dev.tallowpay.store.replica;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.atLeast;
import static dev.tallowpay.store.api.Ops.row;
import static dev.tallowpay.store.replica.TestShard.AMPLE;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader whose history is on a disk that does not answer. {@code FetchTest} shows that fetches are all of its reads. */
@Timeout(180)
class BlockedDiskTest {
    private static final String SHOPPER = "shopper:ada";
    private static final String MERCHANT = "merchant:m";
    private static final int ORDERS = 64;
    private static final int CALLS_PER_TURN = 64;
    private static final StoreRequest PAGE = query(MERCHANT, page(0, 0, 500));

    private final CompletableFuture<Boolean> disk = new CompletableFuture<>();
    private final Set<Fetch.Kind> blocked = ConcurrentHashMap.newKeySet();
    private final TestShard shard;
    private final TestReplica leader;
    private volatile boolean followersMayLead;

    BlockedDiskTest(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
        IntStream.range(0, ORDERS).parallel().forEach(i -> shard.ask(checkout("old" + i)));
        leader = shard.leader();
        // Or the leadership would leave the blocked disk, and checkouts would go on for that reason.
        for (TestReplica follower : shard.others(leader)) {
            follower.aroundState = (_, method, call) ->
                    !followersMayLead && (method.equals("maintain") || method.equals("hasRoom")) ? false : call.call();
            eventually().until(() -> follower.status("disk_failing").equals(true));
        }
        CompletableFuture<Long> flushed = new CompletableFuture<>();
        leader.aroundState = (state, method, call) -> {
            if (method.equals("maintain")
                    && !flushed.isDone()
                    && state.fetchesFor(checkout("new").toByteArray()).isEmpty()) {
                flushed.complete(state.checkpoint(folder.resolve("flushed")));
            }
            return call.call();
        };
        flushed.join();
        leader.aroundState = this::withBlockedDisk;
    }

    @AfterEach
    void stop() throws IOException {
        followersMayLead = true;
        disk.complete(true);
        shard.close();
    }

    @Test
    void checkoutsGoOnAndTheRestIsAnsweredLater() {
        CompletableFuture<Reply> page = leader.call(PAGE, AMPLE);
        CompletableFuture<Reply> lookUp = leader.call(lookUpKey(SHOPPER, "old1"), AMPLE);
        CompletableFuture<Reply> replay = leader.call(checkout("old2"), AMPLE);
        CompletableFuture<Reply> refund = leader.call(refund("refund", "old3"), AMPLE);
        eventually().until(() -> blocked.size() == Fetch.Kind.values().length);

        for (int i = 0; i < 20; i++) {
            assertThat(decision(leader.call(checkout("new" + i), AMPLE)).getState())
                    .isEqualTo(Decision.State.APPLIED);
        }
        assertThat(found(leader.call(query(MERCHANT, count(total(0, 0))), AMPLE))
                        .getNumber())
                .isEqualTo(ORDERS + 20);
        assertThat(List.of(page, lookUp, replay, refund)).noneMatch(CompletableFuture::isDone);

        disk.complete(true);
        assertThat(found(page).getEntriesList()).hasSize(ORDERS + 20);
        assertThat(decision(lookUp).getState()).isEqualTo(Decision.State.APPLIED);
        assertThat(decision(replay).getReplayed()).isTrue();
        assertThat(decision(refund).getState()).isEqualTo(Decision.State.APPLIED);
    }

    @Test
    void aFloodOfColdWorkIsTurnedAwayAndLeavesRoomForCheckouts() {
        int flood = Backlog.MAX_REQUESTS + 1;
        List<CompletableFuture<Reply>> refunds = send(flood, i -> refund("refund" + i, "old0"));
        Decision last = decision(refunds.getLast());
        List<CompletableFuture<Reply>> pages = send(1_000, _ -> PAGE);

        assertThat(last.getState()).isEqualTo(Decision.State.BACKLOGGED);
        assertThat(last.getCold()).isTrue();
        assertThat(pages.getLast().join()).isEqualTo(new Reply.Refused(Cause.OVERLOADED));
        assertThat(decision(leader.call(checkout("new"), AMPLE)).getState()).isEqualTo(Decision.State.APPLIED);

        disk.complete(true);
        assertThat(refunds.stream().filter(refund -> decision(refund).getState() == Decision.State.APPLIED))
                .hasSize(1);
        assertThat(decision(leader.call(lookUpKey(MERCHANT, "refund" + (flood - 1)), AMPLE))
                        .getState())
                .isEqualTo(Decision.State.OPEN);
    }

    @Test
    void aWriteThatExpiresWhileItWaitsNeverTakesEffect() {
        assertThat(leader.call(refund("late", "old0"), Duration.ofMillis(200)).join())
                .isEqualTo(new Reply.Refused(Cause.EXPIRED));

        disk.complete(true);
        assertThat(decision(leader.call(refund("next", "old0"), AMPLE)).getState())
                .isEqualTo(Decision.State.APPLIED);
    }

    @Test
    void theLeadershipLeavesTheDiskAndThoseWhoWaitedAreRefused() {
        CompletableFuture<Reply> refund = leader.call(refund("refund", "old0"), AMPLE);
        followersMayLead = true;

        assertThat(refund.join()).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        assertThat(shard.ask(refund("next", "old0")).getDecision().getState()).isEqualTo(Decision.State.APPLIED);
    }

    /**
     * Waits for no answer, but lets the loop take a few at a time, as it would from a socket. Queued on it all at once, they
     * can keep it from its heartbeats for long enough to lose the leadership.
     */
    private List<CompletableFuture<Reply>> send(int count, IntFunction<StoreRequest> requests) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            replies.add(leader.call(requests.apply(i), AMPLE));
            if (replies.size() % CALLS_PER_TURN == 0) {
                CompletableFuture<Boolean> turned = new CompletableFuture<>();
                leader.loop().execute(() -> leader.loop().atEndOfTurn(() -> turned.complete(true)));
                turned.join();
            }
        }
        return replies;
    }

    private Object withBlockedDisk(StateMachine state, String method, Callable<Object> call) throws Exception {
        try {
            Object result = call.call();
            return method.equals("fetchesFor") ? blocking((List<?>) result) : result;
        } catch (NotInMemory e) {
            throw new NotInMemory(blocking(e.fetches()));
        }
    }

    private List<Fetch> blocking(List<?> fetches) {
        return fetches.stream()
                .map(Fetch.class::cast)
                .map(fetch -> new Fetch(fetch.kind(), () -> {
                    blocked.add(fetch.kind());
                    disk.join();
                    fetch.read().run();
                }))
                .toList();
    }

    private static StoreRequest checkout(String key) {
        return transfer(SHOPPER, once(key), MERCHANT, 1);
    }

    /** Takes all of an order, once. */
    private static StoreRequest refund(String key, String order) {
        Counter left = row(order).toBuilder().setInitialCredit(order).build();
        return transaction(MERCHANT, once(key), applying(add(left, -1)).addConditions(atLeast(left, 1)));
    }

    private static StoreResponse response(CompletableFuture<Reply> reply) {
        assertThat(reply.join()).isInstanceOf(Reply.Answer.class);
        return ((Reply.Answer) reply.join()).as(StoreResponse.parser());
    }

    private static Decision decision(CompletableFuture<Reply> reply) {
        return response(reply).getDecision();
    }

    private static Found found(CompletableFuture<Reply> reply) {
        return response(reply).getFindings().getFound(0);
    }
}
