package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.requests.RequestHeads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shopper's shard loses a checkout that the merchant has kept, and the key is paid again. */
class PaidAgainTest extends Shop {
    private final Path folder;
    private String order = "";
    private int keys;

    PaidAgainTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        // Money of other orders, so that only the order's own limit can stop a refund.
        world.ask(buyTea("other", 20, 2_000));
        settle();
    }

    @ParameterizedTest
    @CsvSource({"100,100,100", "100,100,300", "300,300,100", "100,50,300", "300,50,100", "100,0,300", "300,0,100"})
    void bothPaymentsCanBeRefundedAndNoMore(long lost, long refunded, long again) throws IOException {
        payAndLose(lost, refunded);
        pay(again);

        assertExactlyRefundable(lost - refunded + again);
    }

    @Test
    void soCanThree() throws IOException {
        payAndLose(300, 0);
        payAndLose(100, 250);
        pay(200);

        assertExactlyRefundable(350);
    }

    @Test
    void refundsAtOnceStayWithinTheSumAndEachKeyCountsOnce() throws IOException {
        payAndLose(100, 100);
        pay(300);

        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            world.send(i % 2, Calls.refund(merchant, "r" + i / 2, order, 100), World.BUDGET, replies::add);
        }
        world.time.runUntil(() -> replies.size() == 20);

        assertThat(replies.stream().map(World::answer).filter(Response::hasRefunded))
                .hasSize(6);
        assertThat(world.balance(merchant)).isEqualTo(2_000);
    }

    @Test
    void aRefundOfALostCreditGetsAFinalAnswer() throws IOException {
        Shard merchants = world.shards.getLast();
        Shard.Rollback rollback = merchants.copyTo(folder.resolve("copy"));
        pay(100);
        lose(merchants, rollback);
        world.time.pass(Duration.ofMinutes(1));
        Rejection.Reason reason = refund(100).getRejection().getReason();

        assertThat(world.balance(merchant)).isEqualTo(2_000);
        assertThat(reason).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
    }

    @Test
    void oldDataDoesNotSayThatItsEventsAreComplete() throws IOException {
        Shard.Rollback rollback = world.shards.getLast().copyTo(folder.resolve("copy"));
        pay(100);
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));

        Response page = world.ask(Calls.events(merchant, 0, 10));

        assertThat(page.getEvents().getEventsCount()).isOne();
        assertThat(page.getEvents().getCompleteThroughMs()).isZero();
    }

    @Test
    void anOrderThatOldDataLacksIsUnknownOnlyOnceTheLossIsAccepted() throws IOException {
        Shard shoppers = world.shards.getFirst();
        Shard.Rollback rollback = shoppers.copyTo(folder.resolve("copy"));
        pay(100);
        order = place(buyTea("unsettled", 1, 100));
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        assertThat(refund(100).getRejection().getReason()).isEqualTo(Rejection.Reason.ORDER_NOT_SETTLED);

        lose(shoppers, () -> {});

        assertThat(refund(100).getRejection().getReason()).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
    }

    @Test
    void oldDataDeniesNoOrderOrCursorUntilTheLossIsAccepted() throws IOException {
        Shard shoppers = world.shards.getFirst();
        Shard.Rollback rollback = shoppers.copyTo(folder.resolve("copy"));
        pay(100);
        long cursor = world.ask(Calls.events(shopper, 0, 10)).getEvents().getNext();
        order = place(buyTea("unsettled", 1, 100));
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        var reads = List.of(
                Calls.order(shopper, order),
                Calls.events(shopper, cursor, 10),
                Calls.orders(shopper, cursor, 10),
                Calls.order(merchant, order));

        assertThat(reads)
                .extracting(read -> world.ask(read).getRejection().getReason())
                .containsOnly(Rejection.Reason.HISTORY_LOST);

        lose(shoppers, () -> {});

        assertThat(reads)
                .extracting(read -> world.ask(read).getRejection().getReason())
                .containsOnly(Rejection.Reason.UNKNOWN_ORDER, Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void oldDataStatesNothingThatALostWriteMayHaveChanged() throws IOException {
        Shard merchants = world.shards.getLast();
        String neighbour = world.subjectOn(1, "shopper:n");
        String refunded = place(Calls.checkout(neighbour, "kept", merchant, "tea", 1, 100));
        Shard.Rollback rollback = merchants.copyTo(folder.resolve("copy"));
        world.ask(Calls.setPrice(merchant, "new", "jam", 7));
        world.ask(Calls.setPrice(merchant, "raised", "tea", 200));
        world.ask(Calls.addToCart(neighbour, "line", merchant, "jam", 1));
        world.ask(Calls.refund(merchant, "back", refunded, 100));
        place(Calls.checkout(shopper, "witness", merchant, "jam", 1, 7));
        settle();
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        var reads = List.of(
                Calls.product(merchant, "jam"),
                Calls.product(merchant, "tea"),
                Calls.products(merchant, "", 10),
                Calls.account(merchant),
                Calls.cart(neighbour),
                Calls.orders(merchant, 0, 10),
                Calls.order(merchant, refunded),
                Calls.order(neighbour, refunded));

        assertThat(reads).extracting(this::rejection).containsOnly(Rejection.Reason.HISTORY_LOST);
        assertThat(world.ask(Calls.lookUp(neighbour, "kept")).hasRejection()).isFalse();

        lose(merchants, () -> {});

        assertThat(rejection(reads.getFirst())).isEqualTo(Rejection.Reason.UNKNOWN_PRODUCT);
        assertThat(reads.stream().skip(1)).noneMatch(read -> world.ask(read).hasRejection());
    }

    @Test
    void aCursorIsVoidIfItsEventWasLostThoughAnotherHasItsSequence() throws IOException {
        settle();
        Events kept = world.ask(Calls.events(merchant, 0, 10)).getEvents();
        Shard merchants = world.shards.getLast();
        Shard.Rollback rollback = merchants.copyTo(folder.resolve("copy"));
        place(buyTea("lost", 1, 100));
        pay(100);
        Events end = world.ask(Calls.events(merchant, 0, 10)).getEvents();
        var lost = List.of(
                end,
                world.ask(readsAfter(end).getFirst()).getEvents(),
                world.ask(Calls.orders(merchant, 0, 10)).getOrders(),
                world.ask(Calls.orders(merchant, 0, 2)).getOrders());
        assertThat(lost).extracting(Events::getNext).containsExactly(3L, 3L, 3L, 2L);
        assertThat(lost)
                .flatMap(this::readsAfter)
                .noneMatch(read -> world.ask(read).hasRejection());

        lose(merchants, rollback);
        List.of("a", "b", "c").forEach(key -> place(buyTea(key, 1, 100)));
        settle();

        assertThat(lost)
                .flatMap(this::readsAfter)
                .extracting(read -> world.ask(read).getRejection().getReason())
                .containsOnly(Rejection.Reason.UNKNOWN_CURSOR);
        assertThat(world.ask(readsAfter(kept).getFirst()).getEvents().getEventsCount())
                .isEqualTo(3);
        assertThat(world.ask(Calls.events(merchant, 1, 10)).getEvents().getEventsCount())
                .isEqualTo(3);
    }

    private List<Request.Builder> readsAfter(Events page) {
        Page next = Page.newBuilder()
                .setAfter(page.getNext())
                .setAfterDigest(page.getNextDigest())
                .setLimit(10)
                .build();
        return List.of(
                Calls.events(merchant, 0, 10).setListEvents(next),
                Calls.orders(merchant, 0, 10).setListOrders(next));
    }

    @Test
    void aTopUpWhoseCreditIsLostGetsAFinalAnswerOnceThatIsAccepted() throws IOException {
        Shard shoppers = world.shards.getFirst();
        Shard.Rollback rollback = shoppers.copyTo(folder.resolve("copy"));
        Response first = World.answer(topUp());
        settle();
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        assertThat(topUp()).isInstanceOf(Reply.Unknown.class);

        lose(shoppers, () -> {});

        assertThat(World.answer(topUp()))
                .isEqualTo(
                        first.toBuilder().setReplayed(true).setCreditLost(true).build());
    }

    @Test
    void aTopUpThatIsHeldUpIsNotTakenForLost() {
        Host shoppers = world.shardOf(shopper);
        Service healthy = Objects.requireNonNull(shoppers.handler);
        shoppers.handler = (call, done) -> {
            if (RequestHeads.isDelivery(call.body())) {
                done.accept(new Reply.Refused(Cause.UNAVAILABLE));
            } else {
                healthy.call(call, done);
            }
        };
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(topUp()).isInstanceOf(Reply.Unknown.class);
        }
        shoppers.handler = healthy;
        world.time.pass(Duration.ofSeconds(5));

        assertThat(World.answer(topUp()).getCreditLost()).isFalse();
    }

    private Reply topUp() {
        List<Reply> replies = new ArrayList<>();
        world.sendAndAwaitCredit(
                0, Calls.topUp(world.subjectOn(1, "operator:o"), "t", shopper, 5), Duration.ofSeconds(3), replies::add);
        world.time.runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    @Test
    void aCreditThatIsHeldUpForLongIsNotTakenForLost() {
        Host merchants = world.shardOf(merchant);
        Service healthy = Objects.requireNonNull(merchants.handler);
        merchants.handler = (call, done) -> {
            if (call.context().flow() == Flow.SETTLEMENT) {
                done.accept(new Reply.Refused(Cause.UNAVAILABLE));
            } else {
                healthy.call(call, done);
            }
        };
        order = world.ask(buyTea("k", 1, 100)).getReceipt().getOrderId();

        for (int attempt = 0; attempt < 3; attempt++) {
            world.time.pass(Duration.ofSeconds(20));
            assertThat(refund(100).getRejection().getReason()).isEqualTo(Rejection.Reason.ORDER_NOT_SETTLED);
        }
        merchants.handler = healthy;
        world.time.pass(Duration.ofSeconds(5));
        assertThat(refund(100).hasRefunded()).isTrue();
    }

    @Test
    void anExcessiveRefundIsOneCallToTheStore() {
        pay(100);
        List<Call> calls = paymentCallsFromNow();

        assertThat(refund(101).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refund(60).hasRefunded()).isTrue();
        assertThat(refund(41).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(calls).hasSize(3);
    }

    @Test
    void soIsOneOfAnOrderThatWasPaidTwice() throws IOException {
        payAndLose(100, 0);
        pay(100);
        List<Call> calls = paymentCallsFromNow();

        assertThat(refund(201).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(calls).hasSize(1);
    }

    @Test
    void aRefundWithinOnePaymentIsOneCallToTheStore() {
        pay(100);
        List<Call> calls = paymentCallsFromNow();

        assertThat(refund(60).hasRefunded()).isTrue();
        assertThat(refund(40).hasRefunded()).isTrue();
        assertThat(calls).hasSize(2);
    }

    private List<Call> paymentCallsFromNow() {
        List<Call> calls = new ArrayList<>();
        world.onServed = (call, _) -> {
            if (call.context().flow() == Flow.PAYMENT) {
                calls.add(call);
            }
        };
        return calls;
    }

    private void assertExactlyRefundable(long amount) {

        assertThat(refund(amount + 1).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refund(amount - 1).hasRefunded()).isTrue();
        assertThat(refund(1).hasRefunded()).isTrue();
        assertThat(refund(1).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(world.balance(merchant)).isEqualTo(2_000);
    }

    private void payAndLose(long total, long refunded) throws IOException {
        Shard shoppers = world.shards.getFirst();
        Shard.Rollback rollback = shoppers.copyTo(folder.resolve("copy" + keys++));
        pay(total);
        if (refunded > 0) {
            assertThat(refund(refunded).hasRefunded()).isTrue();
            settle();
        }
        lose(shoppers, rollback);
    }

    private void lose(Shard shard, Shard.Rollback rollback) throws IOException {
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        shard.command(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()));
        world.time.pass(Duration.ofSeconds(5));
        var _ = AcceptedLosses.reconcile(world, folder);
    }

    private void pay(long total) {
        Response paid = world.ask(buyTea("k", total / 100, total));
        assertThat(paid.getReceipt().getTotal()).as("%s", paid).isEqualTo(total);
        order = paid.getReceipt().getOrderId();
        settle();
    }

    private Response refund(long amount) {
        return world.ask(Calls.refund(merchant, "refund" + keys++, order, amount));
    }
}
