package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.AMPLE;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.events;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.seal;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.Outcome;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader whose history is on a disk that does not answer. {@code FetchTest} shows that fetches are all of its reads. */
@Timeout(180)
class BlockedDiskTest {
    private static final String SHOPPER = "shopper:ada";
    private static final String MERCHANT = "merchant:m";
    private static final int ORDERS = 64;
    private static final Request PAGE = events(MERCHANT, 0, 500);

    private final CompletableFuture<Boolean> disk = new CompletableFuture<>();
    private final Set<Fetch.Kind> blocked = ConcurrentHashMap.newKeySet();
    private final TestShard shard;
    private final TestReplica leader;

    BlockedDiskTest(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
        IntStream.range(0, ORDERS).parallel().forEach(i -> shard.ask(checkout("old" + i)));
        shard.ask(seal());
        // Or the leadership would leave the blocked disk, and checkouts would go on for that reason.
        leader = shard.steadyLeader();
        // The sealed orders leave memory once the log has a command that was searched for in them.
        CompletableFuture<Boolean> cold = new CompletableFuture<>();
        leader.aroundState = (state, method, call) -> {
            if (method.equals("maintain")
                    && needsTheDisk(() -> state.read(PAGE.toByteArray(), 0, true))
                    && !needsTheDisk(() -> state.prepare(checkout("new").toByteArray(), true))) {
                cold.complete(true);
            }
            return call.call();
        };
        eventually().until(() -> !shard.ask(Build.tick()).hasInvalid() && cold.isDone());
        leader.aroundState = this::withBlockedDisk;
    }

    @AfterEach
    void stop() throws IOException {
        disk.complete(true);
        shard.close();
    }

    @Test
    void checkoutsGoOnAndTheRestIsAnsweredLater() {
        CompletableFuture<Reply> page = leader.call(PAGE, AMPLE);
        CompletableFuture<Reply> lookUp = leader.call(lookUpKey(SHOPPER, "old1"), AMPLE);
        CompletableFuture<Reply> replay = leader.call(checkout("old2"), AMPLE);
        CompletableFuture<Reply> refund = leader.call(refund("refund", "old3"), AMPLE);
        eventually().until(() -> blocked.equals(Set.of(Fetch.Kind.RECORD, Fetch.Kind.CREDITS, Fetch.Kind.STATEMENT)));

        for (int i = 0; i < 20; i++) {
            assertThat(decision(leader.call(checkout("new" + i), AMPLE))).isEqualTo(Outcome.APPLIED);
        }
        assertThat(response(leader.call(account(MERCHANT), AMPLE))
                        .getFindings()
                        .getAccount()
                        .getBalance())
                .isEqualTo(ORDERS + 20);
        assertThat(List.of(page, lookUp, replay, refund)).noneMatch(CompletableFuture::isDone);

        disk.complete(true);
        assertThat(response(page).getFindings().getEvents().getEventsList())
                .filteredOn(event -> event.getEntry().getKind() == Entry.Kind.ORDER)
                .hasSize(ORDERS + 20);
        assertThat(decision(lookUp)).isEqualTo(Outcome.APPLIED);
        assertThat(response(replay).getDecision().getReplayed()).isTrue();
        assertThat(decision(refund)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aFloodOfColdWorkIsTurnedAwayAndLeavesRoomForCheckouts() {
        int flood = Backlog.SMALL_HEAP_REQUESTS + 1;
        List<CompletableFuture<Reply>> refunds = send(flood, i -> refund("refund" + i, "old0"));
        Outcome last = decision(refunds.getLast());
        List<CompletableFuture<Reply>> pages = send(1_000, _ -> PAGE);

        assertThat(last).isEqualTo(Outcome.COLD);
        assertThat(pages.getLast().join()).isEqualTo(new Reply.Refused(Cause.OVERLOADED));
        assertThat(decision(leader.call(checkout("new"), AMPLE))).isEqualTo(Outcome.APPLIED);

        disk.complete(true);
        assertThat(refunds.stream().filter(refund -> decision(refund) == Outcome.APPLIED))
                .hasSize(1);
        assertThat(decision(leader.call(lookUpKey(MERCHANT, "refund" + (flood - 1)), AMPLE)))
                .isEqualTo(Outcome.OPEN);
    }

    /** Expected to fail: see journal/bugs/store-flood-costs-an-election.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void onASlowCoreThatFloodStillCostsAnElection() {
        // With no fit heir, the blocked disk alone moves nothing.
        for (TestReplica follower : shard.others(leader)) {
            follower.aroundState = (_, method, call) ->
                    !disk.isDone() && (method.equals("maintain") || method.equals("hasRoom")) ? false : call.call();
            eventually().until(() -> follower.status("disk_failing").equals(true));
        }
        leader.aroundState = (state, method, call) -> {
            Object result = withBlockedDisk(state, method, call);
            LockSupport.parkNanos(method.equals("prepare") ? 200_000L * ((List<?>) result).size() : 0);
            return result;
        };
        Object term = leader.status("term");
        shard.allowElections();

        send(Backlog.SMALL_HEAP_REQUESTS + 1, i -> refund("refund" + i, "old0"));

        eventually().until(() -> !leader.status("term").equals(term));
    }

    @Test
    void aWriteThatExpiresWhileItWaitsNeverTakesEffect() {
        assertThat(leader.call(refund("late", "old0"), Duration.ofMillis(200)).join())
                .isEqualTo(new Reply.Refused(Cause.EXPIRED));

        disk.complete(true);
        assertThat(decision(leader.call(refund("next", "old0"), AMPLE))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theLeadershipLeavesTheDiskAndThoseWhoWaitedAreRefused() {
        CompletableFuture<Reply> refund = leader.call(refund("refund", "old0"), AMPLE);
        shard.allowElections();

        assertThat(refund.join()).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        assertThat(Outcome.of(shard.ask(refund("next", "old0")))).isEqualTo(Outcome.APPLIED);
    }

    private List<CompletableFuture<Reply>> send(int count, IntFunction<Request> requests) {
        return IntStream.range(0, count)
                .mapToObj(i -> leader.call(requests.apply(i), AMPLE))
                .toList();
    }

    private Object withBlockedDisk(StateMachine state, String method, Callable<Object> call) throws Exception {
        try {
            Object result = call.call();
            return switch (method) {
                case "fetchesFor" -> blocking((List<?>) result);
                case "prepare" ->
                    ((List<?>) result)
                            .stream()
                                    .map(each -> each instanceof Prepared.Cold cold
                                            ? new Prepared.Cold(blocking(cold.fetches()))
                                            : each)
                                    .toList();
                default -> result;
            };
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

    private static Request checkout(String key) {
        return transfer(SHOPPER, key, MERCHANT, 1);
    }

    /** Takes all of an order, once. */
    private static Request refund(String key, String order) {
        return Build.refund(MERCHANT, key, order(SHOPPER, order), 1);
    }

    private static Answer response(CompletableFuture<Reply> reply) {
        assertThat(reply.join()).isInstanceOf(Reply.Answer.class);
        return ((Reply.Answer) reply.join()).as(Answer.parser());
    }

    private static Outcome decision(CompletableFuture<Reply> reply) {
        return Outcome.of(response(reply));
    }

    private static boolean needsTheDisk(Runnable call) {
        try {
            call.run();
            return false;
        } catch (NotInMemory e) {
            return true;
        }
    }
}
