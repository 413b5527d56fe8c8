package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.about;
import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.cart;
import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.events;
import static dev.tallowpay.store.state.Build.fence;
import static dev.tallowpay.store.state.Build.fund;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.offered;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.overdue;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.refund;
import static dev.tallowpay.store.state.Build.reserveFor;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.Order;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.commands.OwedFees;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.model.ModelGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The callers of a {@link MoveSimulation}, and what they must be told: what the model of one shard that never moves says.
 * Only payees hear of things late, so they are compared once all has settled. Time stands still until then.
 */
final class MoveCallers {
    private static final List<String> GENERAL = Stream.concat(
                    names("shopper:g", 5).stream(), names("merchant:g", 9).stream())
            .toList();
    private static final List<String> PAYERS = names("shopper:payer", 6);
    private static final List<String> PAYEES = names("merchant:payee", 6);
    static final String OPERATOR = "operator:o";
    static final List<String> ALL =
            Stream.of(GENERAL, PAYERS, PAYEES).flatMap(List::stream).toList();

    private final Random random;
    private final RandomRequests requests;
    private final ModelGroup model = new ModelGroup(0, Build.OPENING_CREDIT, _ -> 0);
    private final Map<String, List<Event>> seenByPayee = new HashMap<>();
    private final List<Request> keyed = new ArrayList<>();
    private final List<Request> paid = new ArrayList<>();
    private final Map<Request, Request> checkoutOfReserve = new HashMap<>();
    private final List<Request> reserved = new ArrayList<>();
    private final boolean offers;
    private int keys;

    MoveCallers(Random random, int format) {
        model.stayIn(format);
        this.random = random;
        requests = new RandomRequests(random, Math.min(format, KnownCommands.MARKET_FORMAT - 1));
        offers = format >= KnownCommands.MARKET_FORMAT;
    }

    /** Every payee needs these first. */
    static List<Request> stocking() {
        return PAYEES.stream()
                .map(payee -> changed(
                        putProduct(payee, "stock", "tea", 1),
                        write -> write.getPutProductBuilder().setStock(1_000_000)))
                .toList();
    }

    Request write() {
        int kind = random.nextInt(12);
        if (kind == 0 && !keyed.isEmpty()) {
            return any(keyed);
        }
        if (kind == 1 && !reserved.isEmpty()) {
            return reserved.getLast();
        }
        String key = "k" + keys++;
        if (kind >= 6) {
            keyed.add(changed(
                    requests.confinedTo(any(GENERAL)),
                    write -> write.getKeyBuilder().setText(Names.text(key))));
            return keyed.getLast();
        }
        Request checkout = changed(
                transfer(any(PAYERS), key, any(PAYEES), random.nextInt(1, 100)),
                write -> write.setEpoch(random.nextLong() | 1)
                        .getCheckoutBuilder()
                        .setHoldS(random.nextInt(2)));
        if (offers && keys % 3 > 0) {
            checkout = offered(
                    checkout, 1, terms -> terms.setCard(keys % 3 == 1).setExpiresMs(SimulatedGroup.CLOCK_MILLIS + 1));
        }
        if (kind == 2) {
            checkoutOfReserve.put(reserveFor(checkout), checkout);
            return reserveFor(checkout);
        }
        keyed.add(checkout);
        return checkout;
    }

    void check(Request write, Answer answer) {
        if (answer.hasNotHere()) {
            return;
        }
        assertThat(answer).as("%s", write).isEqualTo(expected(write));
        Request checkout = checkoutOfReserve.get(write);
        if (checkout != null) {
            reserved.add(changed(
                    checkout,
                    next -> next.getCheckoutBuilder()
                            .setReservation(answer.getReserved().getReservation())));
        } else if (write.getCommand().getWrite().hasCheckout()) {
            paid.add(write);
        }
    }

    /** Asks every group about an owner. At most one may answer, and rightly. */
    Optional<SimulatedGroup> holderOf(String owner, List<SimulatedGroup> groups) {
        List<SimulatedGroup> holders =
                groups.stream().filter(group -> check(owner, group)).toList();
        assertThat(holders).as("the groups that answer for %s", owner).hasSizeLessThan(2);
        return holders.stream().findAny();
    }

    /** Reads all that an owner has, if it is open on the group. Returns whether it is. */
    private boolean check(String owner, SimulatedGroup group) {
        Answer answer = group.ask(events(owner, 0, 1000));
        if (answer.hasNotHere()) {
            return false;
        }
        if (PAYEES.contains(owner)) {
            List<Event> events = answer.getFindings().getEvents().getEventsList();
            List<Event> seen = seenByPayee.getOrDefault(owner, List.of());
            assertThat(events.stream().limit(seen.size()).toList())
                    .as("the events that %s saw", owner)
                    .isEqualTo(seen);
            seenByPayee.put(owner, events);
            return true;
        }
        Stream.of(
                        events(owner, 0, 1000),
                        account(owner),
                        cart(owner),
                        products(owner, "", 1000),
                        lookUpKey(owner, "k" + random.nextInt(keys + 1)),
                        requests.readOf(owner))
                .forEach(read -> compare(read, group));
        return true;
    }

    /** Fences every open reservation, funds some card orders twice, and refunds some orders. */
    void windUp(List<SimulatedGroup> groups) {
        List<Overdue.Item> open = groups.stream()
                .flatMap(group -> group.ask(overdue()).getFindings().getOverdue().getReservationsList().stream())
                .toList();
        assertThat(open)
                .containsExactlyInAnyOrderElementsOf(
                        expected(overdue()).getFindings().getOverdue().getReservationsList());
        open.forEach(item -> groups.forEach(group -> check(fence(item), group.ask(fence(item)))));
        for (int i = 0; offers && i < Math.min(paid.size(), 40); i++) {
            Write sale = paid.get(i).getCommand().getWrite();
            String payee = "merchant:" + sale.getCheckout().getMerchant();
            OrderId order = order(
                    Names.subject(sale.getOwner()), Names.spell(sale.getKey().getText()));
            Stream.of(
                            fund(payee, OPERATOR, "first" + i, order),
                            fund(payee, OPERATOR, "second" + i, order),
                            refund(payee, "refund" + i, order, i + 1))
                    .forEach(write -> groups.forEach(group -> check(write, group.ask(write))));
        }
    }

    /** Lets every hold expire. */
    void expire(List<SimulatedGroup> groups) {
        Request later = tick().toBuilder()
                .setAfterMs(SimulatedGroup.CLOCK_MILLIS + 1_000)
                .build();
        for (int holds = 0; holds <= paid.size(); holds += 256) {
            groups.forEach(group -> check(later, group.ask(later)));
        }
    }

    void sendFees(List<SimulatedGroup> groups) {
        Request later = tick().toBuilder()
                .setAfterMs(SimulatedGroup.CLOCK_MILLIS + 1_000 + OwedFees.GATHER_MILLIS)
                .build();
        groups.forEach(group -> check(later, group.ask(later)));
    }

    /** Each fee has arrived once, wherever it was owed. */
    void checkFees(List<SimulatedGroup> groups) {
        assertThat(groups.stream().map(group -> group.ask(account(OPERATOR))).filter(Answer::hasFindings))
                .containsExactly(expected(account(OPERATOR)));
    }

    /** Each notice has arrived once, and each key and order is as it was. */
    void checkSettled(Function<String, SimulatedGroup> holder) {
        for (String owner : ALL) {
            compare(account(owner), holder.apply(owner));
            compare(products(owner, "", 1000), holder.apply(owner));
            assertThat(entriesOf(owner, holder.apply(owner)::ask))
                    .as("the entries of %s", owner)
                    .isEqualTo(entriesOf(owner, this::expected));
        }
        keyed.forEach(write -> compare(
                Request.newBuilder().setIfSettled(write.getCommand().getWrite()).build(),
                holder.apply(RandomRequests.ownerOf(write))));
        for (Request checkout : paid) {
            Write write = checkout.getCommand().getWrite();
            String payee = "merchant:" + write.getCheckout().getMerchant();
            Request read = query(about(payee)
                    .setOrder(order(
                            RandomRequests.ownerOf(checkout),
                            Names.spell(write.getKey().getText()))));
            assertThat(withoutSequence(holder.apply(payee).ask(read))).isEqualTo(withoutSequence(expected(read)));
        }
    }

    /** Sales may overtake each other on their way. */
    private static Order withoutSequence(Answer answer) {
        Order order = answer.getFindings().getOrder();
        return order.toBuilder()
                .setSale(order.getSale().toBuilder().clearSequence())
                .build();
    }

    private static Map<Entry, Integer> entriesOf(String owner, Function<Request, Answer> shard) {
        Map<Entry, Integer> entries = new HashMap<>();
        Events page = Events.getDefaultInstance();
        do {
            page = shard.apply(events(owner, page.getNext(), 1000))
                    .getFindings()
                    .getEvents();
            page.getEventsList().forEach(event -> entries.merge(event.getEntry(), 1, Integer::sum));
        } while (page.getMore());
        return entries;
    }

    private void compare(Request read, SimulatedGroup group) {
        assertThat(group.ask(read)).as("%s", read).isEqualTo(expected(read));
    }

    private Answer expected(Request request) {
        return model.answer(request, SimulatedGroup.CLOCK_MILLIS, 0);
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
