package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.about;
import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.addToCart;
import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.credit;
import static dev.tallowpay.store.state.Build.decline;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.events;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.refund;
import static dev.tallowpay.store.state.Build.removeProduct;
import static dev.tallowpay.store.state.Build.seal;
import static dev.tallowpay.store.state.Build.step;
import static dev.tallowpay.store.state.Build.tail;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static dev.tallowpay.store.state.Build.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CatalogQuery;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.Fetchers;
import dev.tallowpay.store.cold.Lane;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What is fetched ahead is all that the applying thread needs. {@link ModelTest} shows that it changes no answer. */
class FetchTest {
    /** The caches hold about 3,000 accounts and 1,000 other rows. */
    private static final MemoryBudget TIGHT = new MemoryBudget(8 << 20, 1, 1 << 22, 8 << 20);

    /** A start fills the caches in the order of the slots, so the first of these is in none. */
    private static final List<String> SHOPPERS = ownersOn(0, 2, "shopper:", 8_000).stream()
            .sorted(Comparator.comparingInt((String shopper) -> Placement.slotOf(shopper))
                    .reversed())
            .toList();

    private static final String COLD = SHOPPERS.getFirst();
    private static final String MERCHANT = ownersOn(0, 2, "merchant:", 1).getFirst();
    private static final String REMOTE = ownersOn(1, 2, "merchant:", 1).getFirst();
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    static Stream<Named<Request>> coldRequests() {
        return Stream.of(
                Named.of("a page", events(MERCHANT, 10, 500)),
                Named.of(
                        "the latest orders",
                        query(about(MERCHANT)
                                .setEvents(EventsQuery.newBuilder()
                                        .setLimit(200)
                                        .setNewestFirst(true)
                                        .setOrdersOnly(true)))),
                Named.of("a balance", account(COLD)),
                Named.of("products", products(MERCHANT, "", 1_000)),
                Named.of(
                        "the catalog",
                        query(Query.newBuilder()
                                .setCatalog(CatalogQuery.newBuilder().setLimit(1_000)))),
                Named.of("old offers", tail(0, 1_000)),
                Named.of("a paid key", lookUpKey(COLD, "k0")),
                Named.of("a declined key", lookUpKey(MERCHANT, "declined")),
                Named.of("a backlog", pull(0)),
                Named.of("a checkout", transfer(COLD, "new", MERCHANT, 1)),
                Named.of("a replay", transfer(COLD, "k0", MERCHANT, 7)),
                Named.of("a replay of a decline", decline(MERCHANT, "declined")),
                Named.of("a replay of an edit", addToCart(COLD, "cart", "tea")),
                Named.of("a close", closeKey(COLD, "k0")),
                Named.of("a refund", refund(MERCHANT, "refund", order(COLD, "k0"), 7)),
                Named.of("a void", write(MERCHANT, "void", Write.newBuilder().setVoidHold(order(COLD, "held")))),
                Named.of("a cart edit", addToCart(COLD, "new", "milk")),
                Named.of("a change of a product", removeProduct(MERCHANT, "new", sku(7))),
                Named.of(
                        "a credit from another shard",
                        deliver(Parcel.newBuilder()
                                .setSource(1)
                                .setFirstSequence(1)
                                .addSends(credit(COLD).toByteString())
                                .build())));
    }

    @ParameterizedTest
    @MethodSource("coldRequests")
    void onceFetchedARequestNeedsNoFile(Request request, @TempDir Path folder) throws IOException {
        try (Replica withFiles = cold(folder.resolve("with files"));
                Replica fetching = cold(folder.resolve("fetching"))) {
            Answer expected = withFiles.ask(request);
            assertThat(expected.getKindCase())
                    .isIn(Answer.KindCase.DECISION, Answer.KindCase.FINDINGS, Answer.KindCase.RECEIPTS);
            if (request.hasCommand()) {
                assertThat(withoutFiles(fetching, request)).isEqualTo(expected);
            } else {
                assertThat(fetching.readFromMemory(request).rounds()).isPositive();
                emptyTheFiles(fetching);
                assertThat(fetching.ask(request)).isEqualTo(expected);
            }
            fetching.state().abandon();
        }
    }

    @Test
    void aBatchIsSearchedAsEachOfItsCommandsWouldBe(@TempDir Path folder) throws IOException {
        String warm = ownersOn(0, 2, "shopper:warm", 1).getFirst();
        Request clearing = changed(
                transfer(SHOPPERS.get(1), "new", REMOTE, 1),
                write -> write.getCheckoutBuilder().setClearCart(true));
        List<Request> requests = new ArrayList<>(coldRequests()
                .map(Named::getPayload)
                .filter(Request::hasCommand)
                .toList());
        requests.addAll(List.of(clearing, transfer(COLD, "cart", REMOTE, 1), transfer(warm, "new", MERCHANT, 1)));
        IntStream.range(0, 20).forEach(i -> requests.add(transfer(warm, "k" + i, REMOTE, 1)));
        Collections.shuffle(requests, new Random(1));
        List<byte[]> commands = requests.stream().map(Request::toByteArray).toList();

        // With room for the history's filters, which would otherwise pass every key.
        try (Replica replica = cold(folder, new MemoryBudget(8 << 20, 1 << 16, 1 << 22, 8 << 20))) {
            List<Prepared> together = replica.state().prepare(commands, true);
            assertThat(together)
                    .hasAtLeastOneElementOfType(Prepared.Ready.class)
                    .hasAtLeastOneElementOfType(Prepared.Cold.class);
            for (int i = 0; i < commands.size(); i++) {
                byte[] command = commands.get(i);
                int rows = replica.state().fetchesFor(command).size();
                switch (together.get(i)) {
                    case Prepared.Ready ready -> {
                        assertThat(rows).isZero();
                        assertThat(ready.command()).isEqualTo(replica.state().prepare(command, false));
                    }
                    case Prepared.Cold cold ->
                        assertThat(cold.fetches())
                                .hasSizeGreaterThanOrEqualTo(rows)
                                .hasSameSizeAs(fetchesBefore(replica, command));
                }
            }
        }
    }

    @Test
    void norDoesATickThatExpiresHoldsAndKeys(@TempDir Path folder) throws IOException {
        try (Replica replica = cold(folder)) {
            replica.pass(DAY_MILLIS);
            withoutFiles(replica, tick().toBuilder().setAfterMs(1_000).build());
            assertThat(replica.ask(account(MERCHANT)).getFindings().getAccount().getHeld())
                    .isZero();
            assertThat(replica.state().tickAfter().isZero())
                    .as("it has more keys to forget")
                    .isTrue();
            replica.state().abandon();
        }
    }

    @Test
    void norDoesAShipment(@TempDir Path folder) throws IOException {
        try (Replica source = cold(folder.resolve("source"));
                Replica target = new Replica(folder.resolve("target"), 1, 2)) {
            Carrier carrier = new Carrier(source, target);
            carrier.give(Stream.of(MERCHANT));
            ShipmentReceipt opened = carrier.deliver(carrier.advance(ShipmentReceipt.getDefaultInstance()));
            waitUntil(FetchTest::historyIsReadAhead);
            assertThat(withoutFiles(source, step(opened))
                            .getMove()
                            .getShipment()
                            .getRowsCount())
                    .isGreaterThan(500);
            source.state().abandon();
        }
    }

    /** Or a replica could not go through its log while the archive is away. */
    @Test
    void aCommandThatFollowsASealNeedsNoHistoryEvenAfterARestart(@TempDir Path folder) throws IOException {
        try (Replica replica = new Replica(folder, 0, 2)) {
            replica.applyEntry(List.of(transfer(COLD, "old", MERCHANT, 7), seal()));
            replica.reopen();
            List<byte[]> searched = Stream.of(
                            refund(MERCHANT, "first", order(COLD, "old"), 4),
                            seal(),
                            refund(MERCHANT, "second", order(COLD, "old"), 4))
                    .map(replica::prepare)
                    .toList();
            replica.apply(searched.subList(0, 2));
            replica.reopen();
            for (Path file : replica.state().files()) {
                if (HistoryFiles.isOne(file)) {
                    Files.write(file, new byte[0]);
                }
            }
            assertThat(replica.apply(searched.subList(2, 3))
                            .getFirst()
                            .getDecision()
                            .getDeclined()
                            .getReason())
                    .isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
            replica.state().abandon();
        }
    }

    @Test
    void withoutFetchesEmptiedFilesAreNoticed(@TempDir Path folder) throws IOException {
        try (Replica replica = cold(folder)) {
            emptyTheFiles(replica);
            for (Request read : List.of(account(COLD), products(MERCHANT, "", 10), lookUpKey(COLD, "k0"))) {
                assertThatThrownBy(() -> replica.ask(read)).matches(Failures::isDamage);
            }
            replica.state().abandon();
        }
    }

    @Test
    void fetchesThatOutliveTheirStateDoNotEndTheProcess(@TempDir Path folder) throws IOException {
        List<Fetch> fetches = new ArrayList<>();
        try (Replica replica = cold(folder)) {
            coldRequests()
                    .map(Named::getPayload)
                    .filter(Request::hasCommand)
                    .forEach(command -> fetches.addAll(fetchesBefore(replica, command.toByteArray())));
        }
        assertThat(new Fetchers(Lane.LOG, Clock.SYSTEM).run(fetches).join().failed())
                .isTrue();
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
                cold += fetchesBefore(replica, command).size()
                        + replica.state().fetchesFor(command).size();
            }
        }
        assertThat(cold).isPositive();
    }

    private static List<Fetch> fetchesBefore(Replica replica, byte[] command) {
        try {
            replica.state().prepare(command, true);
            return List.of();
        } catch (NotInMemory e) {
            return e.fetches();
        }
    }

    private static Answer withoutFiles(Replica replica, Request command) throws IOException {
        assertThat(fetchesBefore(replica, command.toByteArray())).isNotEmpty();
        byte[] prepared = replica.prepare(command);
        emptyTheFiles(replica);
        return replica.apply(List.of(prepared)).getFirst();
    }

    private static String sku(int number) {
        return "s".repeat(100) + number;
    }

    /** All is in files, and the first shoppers are in no cache. */
    private static Replica cold(Path folder) throws IOException {
        return cold(folder, TIGHT);
    }

    private static Replica cold(Path folder, MemoryBudget budget) throws IOException {
        Replica replica = new Replica(folder, 0, 2, budget);
        replica.ask(decline(MERCHANT, "declined"));
        replica.ask(changed(
                transfer(COLD, "held", MERCHANT, 3),
                write -> write.getCheckoutBuilder().setHoldS(1)));
        replica.applyEntry(IntStream.range(0, 900)
                .mapToObj(i -> putProduct(MERCHANT, "p" + i, sku(i), 1))
                .toList());
        replica.applyEntry(IntStream.range(0, SHOPPERS.size())
                .boxed()
                .flatMap(i -> Stream.of(
                        transfer(SHOPPERS.get(i), "k" + i, i % 4 == 3 ? REMOTE : MERCHANT, 7),
                        addToCart(SHOPPERS.get(i), "cart", "tea")))
                .toList());
        replica.apply(List.of(seal().toByteArray(), tick().toByteArray()));
        replica.reopen();
        waitUntil(() -> replica.gauge("tallowpay_store_caches_warming") == 0);
        assertThat(replica.balance(MERCHANT)).isPositive();
        return replica;
    }

    /** A copy's own thread reads history, and rests once it is ahead. Emptying a file under it would end the copy. */
    private static boolean historyIsReadAhead() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("export-history"))
                .allMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING);
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofMinutes(1))
                .until(condition);
    }

    private static void emptyTheFiles(Replica replica) throws IOException {
        for (Path file : replica.state().files()) {
            Files.write(file, new byte[0]);
        }
    }
}
