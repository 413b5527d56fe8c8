package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.cold.Fetch;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests count as kept out by the archive, and so win their merchants' holds a reprieve. */
class ArchiveSilenceTest {
    private final VirtualTime time = new VirtualTime();
    private final Queue<Runnable> fromFetchers = new ConcurrentLinkedQueue<>();
    private final VirtualLoop loop = new VirtualLoop(time) {
        @Override
        public void execute(Runnable task) {
            fromFetchers.add(task);
        }
    };
    private final ColdRequests cold =
            new ColdRequests(new Backlog(Backlog.SMALL_HEAP_BYTES), loop, new PrometheusRegistry(), () -> {});
    private final Set<String> keptOut = new LinkedHashSet<>();
    private final List<Reply> replies = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();

    /** It lasts until the test ends it. */
    private static final class Read {
        final CompletableFuture<Thread> begun = new CompletableFuture<>();
        final CompletableFuture<Boolean> answer = new CompletableFuture<>();

        void run() {
            begun.complete(Thread.currentThread());
            answer.join();
        }

        /** Returns once its thread waits for other work. */
        void end(boolean well) {
            Thread thread = begun.join();
            if (well) {
                answer.complete(true);
            } else {
                answer.completeExceptionally(new IllegalStateException("no archive"));
            }
            eventually().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        }
    }

    ArchiveSilenceTest() {
        cold.onWithoutArchive(body -> keptOut.add(new String(body, StandardCharsets.UTF_8)));
    }

    @AfterEach
    void endReads() {
        reads.forEach(read -> read.answer.complete(true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a slow read", "a short deadline", "an election", "a pause"})
    void anArchiveThatAnswersKeepsNobodyOut(String cause) {
        Read read = ask("m", cause.equals("a short deadline") ? 100 : 30_000);
        switch (cause) {
            case "an election" -> cold.refuseAll();
            case "a pause" -> time.pass(Duration.ofSeconds(10));
            default -> {}
        }
        run(1_000);
        assertThat(replies).hasSize(1);

        read.end(true);
        run(10_000);

        assertThat(keptOut).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aFailedReadDoesAtOnceEvenAfterTheRefusal(int afterMillis) {
        Read read = ask("m", 30_000);
        run(afterMillis);
        read.end(false);
        run(50);

        assertThat(keptOut).containsExactly("m");
    }

    @Test
    void oneWhoIsTurnedAwayIsNamedAtOnceWhileItsReadGoesOn() {
        List<byte[]> unjudged = new ArrayList<>();
        cold.onMaybeWithoutArchive(unjudged::add);

        ask("m", 30_000);
        run(900);

        assertThat(replies).hasSize(1);
        assertThat(unjudged).hasSize(1);
        assertThat(keptOut).isEmpty();
    }

    @Test
    void aSilenceDoesAndThenAnybodyWhoIsTurnedAwayUntilItEnds() {
        Read first = ask("first", 30_000);
        run(2_000);
        assertThat(keptOut).containsExactly("first");

        Read second = ask("second", 100);
        run(150);
        assertThat(keptOut).containsExactly("first", "second");

        first.end(true);
        second.end(true);
        run(50);
        Read third = ask("third", 100);
        run(150);
        third.end(true);
        run(10_000);
        assertThat(keptOut).containsExactly("first", "second");
    }

    @Test
    void soDoesASilenceThatHoldsEveryThreadForThoseWhoseReadNeverBegan() {
        for (int n = 0; n < 600; n++) {
            begin("m" + n, 30_000);
        }
        reads.getFirst().begun.join();
        run(2_000);

        assertThat(keptOut).hasSize(600);
    }

    @Test
    void oneReadThatHangsKeepsOutOnlyItsOwnMerchant() {
        ask("hung", 30_000);
        Read hurried = ask("hurried", 100);
        run(150);
        hurried.end(true);
        run(10_000);

        assertThat(keptOut).containsExactly("hung");
    }

    /** Or its reader would drive the leadership from one replica to the next. */
    @Test
    void aPageOfTheFeedThatWaitsIsNeitherKeptOutNorASlowDisk() {
        Read read = begin("feed", 30_000, Fetch.Kind.FEED);
        read.begun.join();
        run(5_000);

        assertThat(cold.diskIsSlow()).isFalse();
        assertThat(keptOut).isEmpty();
    }

    private Read ask(String merchant, int deadlineMillis) {
        Read read = begin(merchant, deadlineMillis);
        read.begun.join();
        return read;
    }

    private Read begin(String merchant, int deadlineMillis) {
        return begin(merchant, deadlineMillis, Fetch.Kind.ARCHIVED);
    }

    private Read begin(String merchant, int deadlineMillis, Fetch.Kind kind) {
        Read read = new Read();
        reads.add(read);
        var context = CallContext.of(Flow.ACCOUNT, Deadline.after(Duration.ofMillis(deadlineMillis), time), Trace.NONE);
        var request = new Request(new Call(context, 0, merchant.getBytes(StandardCharsets.UTF_8)), replies::add);
        cold.await(request, false, List.of(new Fetch(kind, read::run)), _ -> {});
        return read;
    }

    private void run(int millis) {
        for (long left = millis; left > 0; left -= Raft.TICK.toMillis()) {
            time.pass(Raft.TICK);
            cold.tick();
            for (Runnable task = fromFetchers.poll(); task != null; task = fromFetchers.poll()) {
                task.run();
            }
        }
    }
}
