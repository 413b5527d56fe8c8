package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.atLeast;
import static dev.tallowpay.store.api.Ops.fewerRows;
import static dev.tallowpay.store.api.Ops.row;
import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.declining;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What is fetched ahead is all that the applying thread needs, and changes no answer. */
class FetchTest {
    /** The caches hold about 3,000 accounts and 1,000 heads. */
    private static final MemoryBudget TIGHT = new MemoryBudget(8 << 20, 0, 1 << 22, 8 << 20);

    private static final List<String> SHOPPERS = ownersOn(0, 2, "shopper:", 8_000);
    private static final String OLDEST = SHOPPERS.getFirst();
    private static final String MERCHANT = ownersOn(0, 2, "merchant:", 1).getFirst();

    static Stream<Named<StoreRequest>> coldRequests() {
        Counter refundable =
                row("refundable").toBuilder().setInitialCredit("k0").build();
        Send credit = Send.newBuilder()
                .setOwner(OLDEST)
                .setCredit(Credit.newBuilder().setPayer("operator:o").setAmount(1))
                .build();
        return Stream.of(
                Named.of("a page", query(MERCHANT, page(0, 10, 500))),
                Named.of("the last page", query(MERCHANT, page(0, SHOPPERS.size() - 40, 500))),
                Named.of("a balance", query(OLDEST, count(total(0, 0)))),
                Named.of("rows", query(MERCHANT, scan("", "", 1_000))),
                Named.of("a paid key", lookUpKey(OLDEST, "k0")),
                Named.of("a declined key", lookUpKey(MERCHANT, "declined")),
                Named.of("a checkout", transfer(OLDEST, once("new"), MERCHANT, 1)),
                Named.of("a replay", transfer(OLDEST, once("k0"), MERCHANT, 7)),
                Named.of("a replay of a decline", transaction(MERCHANT, once("declined"), declining())),
                Named.of("a close", closeKey(OLDEST, "k0")),
                Named.of(
                        "a refund",
                        transaction(
                                MERCHANT,
                                once("refund"),
                                applying(add(refundable, -1), add(total(0, 0), -1))
                                        .addConditions(atLeast(refundable, 7))
                                        .addSends(credit))),
                Named.of(
                        "an edit of many rows",
                        transaction(MERCHANT, applying(add(row("r7"), 1)).addConditions(fewerRows("r", 1_000)))),
                Named.of(
                        "a credit from another shard",
                        deliver(Parcel.newBuilder()
                                .setSource(1)
                                .setFirstSequence(1)
                                .addSends(credit.toByteString())
                                .build())));
    }

    @ParameterizedTest
    @MethodSource("coldRequests")
    void onceFetchedARequestNeedsNoFile(StoreRequest request, @TempDir Path folder) throws IOException {
        try (Replica withFiles = cold(folder.resolve("with files"));
                Replica fetching = cold(folder.resolve("fetching"))) {
            StoreResponse expected = withFiles.ask(request);
            assertThat(expected.hasDecision() && expected.getDecision().getState() == Decision.State.OPEN)
                    .isFalse();

            assertThat(fetchFor(request, fetching.state())).isPositive();
            emptyTheFiles(fetching);

            assertThat(fetching.ask(request)).isEqualTo(expected);
            fetching.state().abandon();
        }
    }

    @Test
    void withoutFetchesEmptiedFilesAreNoticed(@TempDir Path folder) throws IOException {
        try (Replica replica = cold(folder)) {
            emptyTheFiles(replica);
            assertThatThrownBy(() -> replica.balance(OLDEST)).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> replica.find(MERCHANT, scan("", "", 10))).isInstanceOf(StorageException.class);
            replica.state().abandon();
        }
    }

    @Test
    void fetchesThatOutliveTheirStateFailOrDoNothing(@TempDir Path folder) throws IOException {
        List<Fetch> fetches = new ArrayList<>();
        try (Replica replica = cold(folder)) {
            coldRequests()
                    .forEach(request -> fetches.addAll(
                            replica.state().fetchesFor(request.getPayload().toByteArray())));
        }
        assertThat(fetches.stream().map(FetchTest::succeeds)).contains(true, false);
    }

    /** The leader asks on its loop, before anything has checked the command. */
    @Test
    void noCommandIsTooBadToAskAbout(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        RandomRequests requests = new RandomRequests(random);
        int cold = 0;
        try (Replica replica = cold(folder)) {
            for (int i = 0; i < 20_000; i++) {
                byte[] command = requests.write().toByteArray();
                command[random.nextInt(command.length)] = (byte) random.nextInt();
                cold += replica.state().fetchesFor(command).isEmpty() ? 0 : 1;
            }
        }
        assertThat(cold).isPositive();
    }

    /** Flushes, merges and writes come between a fetch and its use. With few bits, hashes collide all the time. */
    @Property(tries = 10, seed = "1", shrinking = ShrinkingMode.OFF)
    void answersLikeTheModelHoweverLateTheFetchesRun(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomRequests requests = new RandomRequests(random);
        MemoryBudget memory = new MemoryBudget(1 << random.nextInt(8, 16), 0, 1 << 16, 1 << 20);
        int hashBits = random.nextBoolean() ? 4 : IndexBlock.HASH_BITS;
        Model model = new Model();
        List<Fetch> late = new ArrayList<>();
        int rounds = 0;
        try (Scratch scratch = Scratch.create();
                Replica replica = new Replica(scratch.resolve("live"), 0, 1, memory, hashBits)) {
            for (int step = 0; step < 600; step++) {
                StoreRequest write = requests.write();
                late.addAll(replica.state().fetchesFor(write.toByteArray()));
                if (random.nextBoolean()) {
                    late.forEach(FetchTest::succeeds);
                    late.clear();
                }
                model.beginEntry(0);
                assertThat(replica.ask(write)).as("%s", write).isEqualTo(model.answer(write));
                if (step % 100 == 99) {
                    replica.reopen();
                }
                StoreRequest read = requests.anyRead();
                Answered answered = readFromMemory(read, replica.state());
                rounds += answered.rounds();
                assertThat(Replica.response(answered.bytes())).as("%s", read).isEqualTo(model.answer(read));
            }
        }
        assertThat(rounds).isPositive();
    }

    /** Returns how many rounds of fetches it took. */
    private static int fetchFor(StoreRequest request, StateMachine state) {
        byte[] bytes = request.toByteArray();
        if (StateMachine.isWrite(bytes)) {
            List<Fetch> fetches = state.fetchesFor(bytes);
            fetches.forEach(fetch -> fetch.read().run());
            return fetches.isEmpty() ? 0 : 1;
        }
        return readFromMemory(request, state).rounds();
    }

    private record Answered(byte[] bytes, int rounds) {}

    /** The answer is that of the try which got one. Before another, a flush or merge may add a table that is not cached. */
    private static Answered readFromMemory(StoreRequest request, StateMachine state) {
        for (int rounds = 0; ; rounds++) {
            try {
                return new Answered(state.read(request.toByteArray(), 0, true), rounds);
            } catch (NotInMemory e) {
                assertThat(rounds).as("rounds of %s", request).isLessThan(16);
                e.fetches().forEach(fetch -> fetch.read().run());
            }
        }
    }

    private static boolean succeeds(Fetch fetch) {
        try {
            fetch.read().run();
            return true;
        } catch (StorageException fileIsClosed) {
            return false;
        }
    }

    /** All is in files, and the first shoppers are in no cache. A new shopper's checkout needs nothing fetched. */
    private static Replica cold(Path folder) throws IOException {
        Replica replica = new Replica(folder, 0, 2, TIGHT);
        replica.ask(transaction(MERCHANT, once("declined"), declining()));
        replica.ask(transaction(
                MERCHANT,
                applying(IntStream.range(0, 900)
                        .mapToObj(i -> put("r" + i, text("v".repeat(100)), i, false))
                        .toArray(Mutation[]::new))));
        replica.applyEntry(IntStream.range(0, SHOPPERS.size())
                .mapToObj(i -> transfer(SHOPPERS.get(i), once("k" + i), MERCHANT, 7))
                .toList());
        replica.reopen();
        byte[] fresh = transfer(ownersOn(0, 2, "new:", 1).getFirst(), once("new"), MERCHANT, 1)
                .toByteArray();
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> replica.gauge("tallowpay_store_caches_warming") == 0
                        && replica.balance(MERCHANT) > 0
                        && replica.state().fetchesFor(fresh).isEmpty());
        assertThat(replica.find(MERCHANT, count(total(1, 0))).getNumber()).isZero();
        return replica;
    }

    private static void emptyTheFiles(Replica replica) throws IOException {
        for (Path file : replica.state().files()) {
            Files.write(file, new byte[0]);
        }
    }
}
