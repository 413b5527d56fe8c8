package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderStep;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Paid, held and card orders take every step while parties move, and shards go back to old copies. After each {@code accept-loss}, and
 * once every hold has ended, the parties' histories are held against each other. More seeds: {@code -Dsim.seeds=200}.
 */
class OrderLossSimulationTest {
    private static final List<String> SHOPPERS =
            IntStream.range(0, 6).mapToObj(n -> "shopper:s" + n).toList();
    private static final List<String> MERCHANTS =
            IntStream.range(0, 4).mapToObj(n -> "merchant:m" + n).toList();
    private static final List<String> FUNDERS =
            IntStream.range(0, 3).mapToObj(n -> "operator:o" + n).toList();
    private static final List<String> PARTIES =
            Stream.of(SHOPPERS, MERCHANTS, FUNDERS).flatMap(List::stream).toList();
    private static final long PRICE = 37;
    private static final int HOLD_S = 8;
    private static final Duration LONGEST_MOVE = Duration.ofSeconds(2);

    /** @param acknowledged the steps after its checkout that were answered as applied */
    private record Order(
            String id, String shopper, String merchant, Request.Builder checkout, List<Request.Builder> acknowledged) {}

    private final List<Order> orders = new ArrayList<>();
    private final List<OrderEntry> unsettled = new ArrayList<>();
    private final Map<List<String>, List<Entry>> histories = new HashMap<>();
    private int keys;

    static LongStream seeds() {
        long first = Long.getLong("sim.first", 1);
        return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void allPartiesAgreeOnWhatSurvives(long seed, @TempDir Path folder) throws IOException {
        try (World world = new World(seed, 1, 2, 3)) {
            for (String merchant : MERCHANTS) {
                world.ask(Calls.setPrice(merchant, "paid", "paid", PRICE));
                Request.Builder held = Calls.setPrice(merchant, "held", "held", PRICE);
                held.getSetPriceBuilder().setHoldS(HOLD_S);
                world.ask(held);
            }
            for (int loss = 0; loss < 4; loss++) {
                trade(world, _ -> true);
                lose(world, folder);
            }
            trade(world, _ -> true);
            world.time.pass(Duration.ofSeconds(30));

            PARTIES.forEach(party -> read(world, party));
            orders.forEach(order -> audit(world, order));
            assertThat(MERCHANTS)
                    .allMatch(merchant ->
                            world.ask(Calls.account(merchant)).getAccount().getHeld() == 0);
            assertThat(unsettled).isNotEmpty();
        }
    }

    /** A shard that had lost slots would need them shipped again, so it takes and gives none after its copy. */
    private void lose(World world, Path folder) throws IOException {
        List<Shard> losers = new ArrayList<>(world.shards);
        Collections.shuffle(losers, world.random);
        losers.subList(world.random.nextInt(4) == 0 ? 2 : 1, losers.size()).clear();
        List<Shard.Rollback> copies = new ArrayList<>();
        for (Shard shard : losers) {
            // Notices are often on their way.
            IntStream.range(0, 5).forEach(_ -> act(world));
            copies.add(shard.copyTo(folder.resolve("copy" + keys++)));
        }
        trade(world, shard -> !losers.contains(world.shards.get(shard)));
        world.ledgers.forEach(ledger -> ledger.host().kill());
        world.time.pass(World.BUDGET);
        for (Shard.Rollback copy : copies) {
            copy.run();
        }
        // Their watermarks would keep them from ticking or taking writes until then.
        losers.forEach(Shard::elect);
        losers.forEach(shard -> shard.ticks = false);
        world.restartLedger(0);
        world.restartLedger(1);
        world.restartPricing(0, World.PRICING);
        losers.forEach(shard -> AcceptedLosses.accept(world, shard));
        losers.forEach(shard -> shard.ticks = true);
        trade(world, _ -> true);
        unsettled.addAll(AcceptedLosses.reconcile(world, folder));
    }

    private void trade(World world, IntPredicate mayMove) throws IOException {
        for (int step = 0; step < 120; step++) {
            act(world);
            String party = any(PARTIES, world);
            int target = (world.holderOf(party) + world.random.nextInt(1, 3)) % 3;
            switch (world.random.nextInt(60)) {
                case 0, 1, 2 -> {
                    if (mayMove.test(target) && mayMove.test(world.holderOf(party))) {
                        world.move(party, target);
                    }
                }
                case 3 -> any(world.shards, world).command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
                case 4 -> any(world.shards, world).restart();
                default -> world.time.pass(Duration.ofMillis(world.random.nextInt(100)));
            }
        }
        world.time.pass(LONGEST_MOVE);
    }

    private void act(World world) {
        String key = "k" + keys++;
        if (orders.isEmpty() || world.random.nextInt(4) == 0) {
            orders.add(newOrder(world, key));
            world.attempt(0, orders.getLast().checkout);
            return;
        }
        int among = Math.min(world.random.nextInt(4) == 0 ? 70 : 12, orders.size());
        Order order = orders.get(orders.size() - 1 - world.random.nextInt(among));
        long amount = world.random.nextBoolean() ? PRICE : world.random.nextLong(1, PRICE);
        Request.Builder step = switch (world.random.nextInt(12)) {
            case 0, 1, 2, 3 -> Calls.fund(any(FUNDERS, world), key, order.id);
            case 4, 5 -> Calls.capture(order.merchant, key, order.id, amount);
            case 6 -> Calls.voidHold(order.merchant, key, order.id);
            case 7, 8, 9 -> Calls.refund(order.merchant, key, order.id, 5);
            default -> order.checkout;
        };
        if (step.hasRefund()) {
            step.getRefundBuilder().setReference(key);
        }
        if (world.attempt(0, step) instanceof Reply.Answer answer) {
            Response response = World.answer(answer);
            if (response.hasFunded() || response.hasCaptured() || response.hasVoided() || response.hasRefunded()) {
                order.acknowledged.add(step);
            }
        }
    }

    private static Order newOrder(World world, String key) {
        String shopper = any(SHOPPERS, world);
        String merchant = any(MERCHANTS, world);
        Request.Builder checkout =
                Calls.checkout(shopper, key, merchant, world.random.nextInt(3) == 0 ? "paid" : "held", 1, PRICE);
        if (world.random.nextInt(4) > 0) {
            checkout =
                    Calls.offered(checkout, "operator:fees", world.random.nextInt(9), world.nowMs() + 1_000 * HOLD_S);
            checkout.getOfferedCheckoutBuilder().getTermsBuilder().setCard(world.random.nextInt(3) > 0);
        }
        String id = OrderIds.ofKey(Span.of(shopper), Span.of(key), Span.of(merchant))
                .text();
        return new Order(id, shopper, merchant, checkout, new ArrayList<>());
    }

    private void read(World world, String party) {
        for (long after = 0, last = -1; after != last; ) {
            var page = world.ask(Calls.events(party, after, 500)).getEvents();
            for (Event event : page.getEventsList()) {
                assertThat(event.getEntry().getStatus().hasKey())
                        .as("another party's key is shown")
                        .isFalse();
                entriesOf(party, OrderIds.of(party, event.getEntry())).add(event.getEntry());
            }
            last = after;
            after = page.getNext();
        }
    }

    private void audit(World world, Order order) {
        List<Entry> ofMerchant = entriesOf(order.merchant, order.id);
        List<Entry> ofShopper = entriesOf(order.shopper, order.id);
        List<Entry> ofFunders = FUNDERS.stream()
                .flatMap(funder -> entriesOf(funder, order.id).stream())
                .toList();
        String told = "%s: merchant %s, shopper %s, funders %s"
                .formatted(order.id, stepsOf(ofMerchant), stepsOf(ofShopper), stepsOf(ofFunders));
        Set<OrderStep> all = Stream.of(ofMerchant, ofShopper, ofFunders)
                .flatMap(List::stream)
                .map(OrderStep::of)
                .collect(Collectors.toSet());
        long sales =
                all.stream().filter(step -> step.kind() == Entry.Kind.ORDER).count();
        if (sales == 0) {
            assertThat(ofFunders.isEmpty() || isNamed(order)).as(told).isTrue();
            return;
        }
        assertThat(all.stream()
                        .filter(step -> step.kind() == Entry.Kind.FUNDING)
                        .count())
                .as(told)
                .isLessThanOrEqualTo(sales);
        assertThat(all.stream().filter(step -> ends(step.kind())).count())
                .as(told)
                .isLessThanOrEqualTo(sales);

        Response merchants = world.ask(Calls.order(order.merchant, order.id));
        OrderStatus status = merchants.getOrder().getStatus();
        assertThat(status.getState()).as(told).isNotIn(OrderStatus.State.HELD, OrderStatus.State.UNFUNDED);
        if (has(ofMerchant, Entry.Kind.ORDER)) {
            Response operators = world.ask(Request.newBuilder()
                    .setCaller("operator:help")
                    .setReadAnyOrder(OrderRef.newBuilder().setOrderId(order.id)));
            assertThat(operators.getOrder()).as(told).isEqualTo(merchants.getOrder());
        }
        if (has(ofShopper, Entry.Kind.ORDER)) {
            OrderStatus shoppers =
                    world.ask(Calls.order(order.shopper, order.id)).getOrder().getStatus();
            assertThat(shoppers.getState()).as(told).isNotIn(OrderStatus.State.HELD, OrderStatus.State.UNFUNDED);
            if (sales == 1) {
                assertThat(shoppers.getState()).as(told).isEqualTo(status.getState());
                assertThat(paidBy(ofShopper) + paidBy(ofFunders)).as(told).isEqualTo(status.getCaptured());
            }
        }
        if (order.checkout.getOfferedCheckout().getTerms().getCard() && has(ofMerchant, Entry.Kind.ORDER)) {
            assertThat(paidBy(ofFunders)).as(told).isEqualTo(status.getCaptured());
        }
        if (has(ofShopper, Entry.Kind.ORDER) != has(ofMerchant, Entry.Kind.ORDER)) {
            assertThat(isNamed(order)).as(told).isTrue();
        }
        order.acknowledged.forEach(
                step -> auditKey(world, step, ofMerchant, ofFunders.isEmpty() ? ofShopper : ofFunders, told));
    }

    private static void auditKey(
            World world, Request.Builder step, List<Entry> ofMerchant, List<Entry> ofPayer, String told) {
        Predicate<Entry> isIt = entry -> entry.getReference().equals(step.getKey());
        if (step.hasRefund() && ofMerchant.stream().anyMatch(isIt)) {
            List<Reply> replies = new ArrayList<>();
            world.sendAndAwaitCredit(0, step, Duration.ofSeconds(9), replies::add);
            world.time.runUntil(() -> !replies.isEmpty());
            Response replay = World.answer(replies.getFirst());
            assertThat(replay.getReplayed()).as(told).isTrue();
            assertThat(replay.getCreditLost())
                    .as(told)
                    .isEqualTo(ofPayer.stream().noneMatch(isIt));
        }
    }

    private boolean isNamed(Order order) {
        return unsettled.stream()
                .anyMatch(lost -> OrderIds.of(Names.subject(lost.getOwner()), lost.getEntry())
                        .equals(order.id));
    }

    /** Before any refund. */
    private static long paidBy(List<Entry> entries) {
        return -entries.stream()
                .filter(entry -> entry.getKind() != Entry.Kind.REFUND)
                .mapToLong(Entry::getChange)
                .sum();
    }

    private static boolean ends(Entry.Kind kind) {
        return kind == Entry.Kind.CAPTURE || kind == Entry.Kind.VOID || kind == Entry.Kind.EXPIRY;
    }

    private static boolean has(List<Entry> entries, Entry.Kind kind) {
        return entries.stream().anyMatch(entry -> entry.getKind() == kind);
    }

    private static List<String> stepsOf(List<Entry> entries) {
        return entries.stream()
                .map(entry -> entry.getKind() + "@" + (entry.getTimeMs() - Shard.START_MS) + " " + entry.getChange())
                .toList();
    }

    private List<Entry> entriesOf(String party, String order) {
        return histories.computeIfAbsent(List.of(party, order), _ -> new ArrayList<>());
    }

    private static <T> T any(List<T> choices, World world) {
        return choices.get(world.random.nextInt(choices.size()));
    }
}
