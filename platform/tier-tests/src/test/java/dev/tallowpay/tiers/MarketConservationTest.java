package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Terms;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Offers, fundings, captures, voids, refunds and closes race each other and the clock, while messages vanish, nodes restart and
 * parties move. What the keys say in the end must explain every balance and every unit. More seeds: {@code -Dmarket.seeds=200}.
 */
class MarketConservationTest {
    private static final List<String> MERCHANTS = List.of("merchant:m0", "merchant:m1", "merchant:m2");
    private static final List<String> OPERATORS = List.of("operator:o0", "operator:o1");
    private static final List<String> SKUS = List.of("paid", "held");
    private static final long PRICE = 37;
    private static final long STOCK = 40;

    /** @param attempts each with its reply, once that has come */
    private record Intention(Request.Builder request, Map<String, List<Reply>> attempts) {}

    /** @param intentions the checkout, and then all that names its order */
    private record Order(
            String id, String shopper, String merchant, String sku, Terms terms, List<Intention> intentions) {}

    private final List<Order> orders = new ArrayList<>();
    private final Map<String, Long> gains = new TreeMap<>();
    private final Map<List<String>, Long> sold = new HashMap<>();
    private final Set<OrderStatus.State> cardStates = EnumSet.noneOf(OrderStatus.State.class);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("market.seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void moneyFeesAndUnitsAddUp(long seed) throws IOException {
        try (World world = new World(seed, 2, 3, 2)) {
            for (String merchant : MERCHANTS) {
                world.ask(Calls.limit(merchant, "paid", "paid", PRICE, STOCK));
                Request.Builder held = Calls.limit(merchant, "held", "held", PRICE, STOCK);
                held.getSetPriceBuilder().setHoldS(1);
                world.ask(held);
            }
            world.addShard();
            world.network.loss = 0.03;
            world.network.stragglers = 0.05;
            for (int step = 0; step < 1_500; step++) {
                act(world, "k" + step);
                disturb(world);
                world.time.pass(Duration.ofMillis(world.random.nextInt(40)));
            }
            world.network.loss = 0;
            world.network.stragglers = 0;
            world.time.pass(Duration.ofSeconds(30));

            orders.forEach(order -> audit(world, order));
            gains.forEach((party, gain) -> assertThat(world.balance(party))
                    .as("the balance of %s", party)
                    .isEqualTo(gain + (party.startsWith("shopper") ? World.OPENING_CREDIT : 0)));
            sold.forEach((product, units) -> assertThat(world.ask(Calls.product(product.getFirst(), product.getLast()))
                            .getProduct()
                            .getStock())
                    .as("the stock of %s", product)
                    .isEqualTo(STOCK - units));
            assertThat(cardStates).contains(OrderStatus.State.PAID, OrderStatus.State.EXPIRED);
        }
    }

    private void act(World world, String key) {
        Random random = world.random;
        if (orders.isEmpty() || random.nextInt(6) == 0) {
            orders.add(newOrder(world, key));
            attempt(world, orders.getLast().intentions().getFirst());
            return;
        }
        Order order = orders.get(orders.size() - 1 - random.nextInt(Math.min(10, orders.size())));
        List<Intention> intentions = order.intentions();
        Intention earlier = any(intentions, random);
        long amount = random.nextLong(1, order.terms().getTotal() + 1);
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> intentions.add(intend(Calls.fund(any(OPERATORS, random), key, order.id())));
            case 3, 4 -> intentions.add(intend(Calls.capture(order.merchant(), key, order.id(), amount)));
            case 5, 6 -> intentions.add(intend(Calls.refund(order.merchant(), key, order.id(), (amount + 2) / 3)));
            case 7 -> intentions.add(intend(Calls.voidHold(order.merchant(), key, order.id())));
            default -> {
                attempt(world, earlier);
                return;
            }
        }
        attempt(world, intentions.getLast());
        if (random.nextInt(5) == 0) {
            Intention raced = intentions.getLast();
            world.time.pass(Duration.ofMillis(random.nextInt(4)));
            attempt(world, new Intention(closing(raced), raced.attempts()));
        }
    }

    private static Order newOrder(World world, String key) {
        Random random = world.random;
        String shopper = "shopper:s" + random.nextInt(12);
        String merchant = any(MERCHANTS, random);
        String sku = any(SKUS, random);
        Request.Builder checkout = Calls.offered(
                Calls.checkout(shopper, key, merchant, sku, 1, PRICE),
                any(OPERATORS, random),
                random.nextLong(PRICE + 1),
                world.nowMs() + random.nextInt(1_500));
        Terms terms = checkout.getOfferedCheckoutBuilder()
                .getTermsBuilder()
                .setCard(random.nextInt(3) > 0)
                .build();
        String id = OrderIds.ofKey(Span.of(shopper), Span.of(key), Span.of(merchant))
                .text();
        return new Order(id, shopper, merchant, sku, terms, new ArrayList<>(List.of(intend(checkout))));
    }

    private static void disturb(World world) throws IOException {
        Random random = world.random;
        Shard shard = any(world.shards, random);
        switch (random.nextInt(200)) {
            case 0, 1 -> world.restartLedger(random.nextInt(world.ledgers.size()));
            case 2 -> world.freezeBriefly(shard.host, 1_500);
            case 3 -> shard.restart();
            case 4, 5, 6 -> {
                String party = any(random.nextBoolean() ? MERCHANTS : OPERATORS, random);
                world.move(party, (world.holderOf(party) + 1) % world.shards.size());
            }
            default -> {}
        }
    }

    private void audit(World world, Order order) {
        List<Request.Builder> applied = order.intentions().stream()
                .filter(intention -> tookEffect(world, intention))
                .map(Intention::request)
                .toList();
        if (applied.isEmpty()) {
            return;
        }
        assertThat(applied.getFirst().hasOfferedCheckout()).isTrue();
        List<String> funders = applied.stream()
                .filter(Request.Builder::hasFund)
                .map(Request.Builder::getCaller)
                .toList();
        boolean card = order.terms().getCard();
        assertThat(funders).hasSizeLessThanOrEqualTo(card ? 1 : 0);
        boolean paidAtOnce = order.sku().equals("paid") && (!card || !funders.isEmpty());
        long captured = (paidAtOnce ? PRICE : 0)
                + applied.stream()
                        .mapToLong(each -> each.getCapture().getAmount())
                        .sum();
        long refunded =
                applied.stream().mapToLong(each -> each.getRefund().getAmount()).sum();
        assertThat(captured).isBetween(refunded, card && funders.isEmpty() ? 0 : PRICE);
        long earned = order.terms().getFee() * captured / PRICE;
        long fee = earned - earned * refunded / Math.max(1, captured);

        gains.merge(funders.isEmpty() ? order.shopper() : funders.getFirst(), refunded - captured, Long::sum);
        gains.merge(order.merchant(), captured - refunded - fee, Long::sum);
        gains.merge("operator:" + order.terms().getOperator(), fee, Long::sum);
        sold.merge(List.of(order.merchant(), order.sku()), captured > 0 ? 1L : 0, Long::sum);
        OrderStatus status =
                world.ask(Calls.order(order.merchant(), order.id())).getOrder().getStatus();
        assertThat(status.getState() == OrderStatus.State.PAID).isEqualTo(captured > 0);
        assertThat(world.ask(Calls.order(order.shopper(), order.id()))
                        .getOrder()
                        .getStatus())
                .isEqualTo(status);
        if (card) {
            cardStates.add(status.getState());
        }
    }

    /** Every answer must agree with what closing the key says. */
    private static boolean tookEffect(World world, Intention intention) {
        Response fate = world.ask(closing(intention));
        boolean applied = fate.getKeyState() == KeyState.KEY_STATE_APPLIED;
        intention.attempts().forEach((requestId, replies) -> {
            Reply reply = replies.getFirst();
            Response answer = reply instanceof Reply.Answer ? World.answer(reply) : null;
            if (reply instanceof Reply.Refused || (answer != null && answer.hasRejection())) {
                assertThat(fate.getRequestId()).as("who decided the key").isNotEqualTo(requestId);
            } else if (answer != null) {
                assertThat(answer.getRequestId()).isEqualTo(fate.getRequestId());
                assertThat(
                                answer.hasKeyState()
                                        ? answer.getKeyState() == KeyState.KEY_STATE_APPLIED
                                        : !answer.hasDecline())
                        .isEqualTo(applied);
            }
        });
        return applied;
    }

    private static Request.Builder closing(Intention intention) {
        return Calls.close(intention.request().getCaller(), intention.request().getKey());
    }

    private static Intention intend(Request.Builder request) {
        return new Intention(request, new HashMap<>());
    }

    private static void attempt(World world, Intention intention) {
        List<Reply> replies = new ArrayList<>();
        intention
                .attempts()
                .put(world.send(world.random.nextInt(2), intention.request(), World.BUDGET, replies::add), replies);
    }

    private static <T> T any(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
