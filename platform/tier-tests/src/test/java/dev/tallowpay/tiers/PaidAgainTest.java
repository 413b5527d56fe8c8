package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.domain.Decline;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"100,100,100", "300,300,100", "100,100,300", "100,50,300", "300,250,100"})
    void aRefundByAnOlderLedgerCounts(long lost, long refunded, long again) throws IOException {
        payAndLose(lost, refunded);
        forgetWhichCreditWasRefunded();
        pay(again);

        assertExactlyRefundable(lost - refunded + again, this::refundOfAnOlderRelease);
    }

    @ParameterizedTest
    @CsvSource({"100,300", "300,100"})
    void soDoesOneThatCameAfterBothPayments(long lost, long again) throws IOException {
        payAndLose(lost, 0);
        pay(again);
        assertThat(refund(50).hasRefunded()).isTrue();
        forgetWhichCreditWasRefunded();

        assertExactlyRefundable(350, this::refundOfAnOlderRelease);
    }

    @ParameterizedTest
    @CsvSource({"100,0,100", "100,100,100", "100,50,300", "300,0,100"})
    void aPaymentOfFormat1Counts(long lost, long refunded, long again) throws IOException {
        payInFormat1AndLose(lost);
        if (refunded > 0) {
            assertThat(refund(refunded).hasRefunded()).isTrue();
        }
        pay(again);

        assertExactlyRefundable(lost - refunded + again, this::refundOfAnOlderRelease);
    }

    @Test
    void anOrderThatWasPaidOnceGainsNothingBesideDataOfFormat1() {
        world.shards.getLast().beganInFormat1();
        pay(300);
        assertThat(refund(100).hasRefunded()).isTrue();
        forgetWhichCreditWasRefunded();

        assertExactlyRefundable(200, this::refundOfAnOlderRelease);
    }

    @Test
    void refundsAndPaymentsDuringTheSearchOfALongHistoryCountOnce() throws IOException {
        payAndLose(100, 50);
        forgetWhichCreditWasRefunded();
        for (int i = 0; i < 2_000; i++) {
            changeMerchant(orderEvent("another" + i, 0));
        }
        payAndLose(300, 0);
        List<Reply> meanwhile = new ArrayList<>();

        Response first = world.ask(Calls.refund(merchant, "whole", order, 350));
        world.send(0, Calls.refund(merchant, "part", order, 30), World.BUDGET, meanwhile::add);
        pay(200);

        assertThat(first.getRejection().getReason()).isEqualTo(Rejection.Reason.ORDER_NOT_SETTLED);
        assertThat(World.answer(meanwhile.getFirst()).hasRefunded()).isTrue();
        assertExactlyRefundable(520, this::refundOfAnOlderRelease);
    }

    @Test
    void ordersThatWaitTogetherShareASearchAndEachGetsItsOwnSum() throws IOException {
        payInFormat1AndLose(100);
        pay(300);
        List<String> orders = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            order = world.ask(buyTea("old" + i, 2, 200)).getReceipt().getOrderId();
            settle();
            assertThat(refund(200 - i).hasRefunded()).isTrue();
            forgetWhichCreditWasRefunded();
            orders.add(order);
        }
        orders.add(world.ask(buyTea("k", 3, 300)).getReceipt().getOrderId());
        for (int i = 0; i < 5_000; i++) {
            changeMerchant(orderEvent("another" + i, 0));
        }
        List<StoreRequest> pages = new ArrayList<>();
        world.onServed = (_, request) -> {
            if (request.getQuery().getReadsCount() == 1
                    && request.getQuery().getReads(0).hasPage()) {
                pages.add(request);
            }
        };

        List<Reply> replies = new ArrayList<>();
        for (String id : orders) {
            world.send(0, Calls.refund(merchant, "again" + keys++, id, 200), World.BUDGET, replies::add);
        }
        world.time.runUntil(() -> replies.size() == orders.size());
        settle();

        for (int i = 0; i < 10; i++) {
            order = orders.get(i);
            assertThat(refund(i + 1).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
            assertThat(i == 0 || refund(i).hasRefunded()).isTrue();
        }
        order = orders.getLast();
        assertExactlyRefundable(400);
        // A reading has 20 pages, and each of the two ledgers makes at most two.
        assertThat(pages).hasSizeBetween(20, 80);
    }

    @Test
    void aSearchThatIsBrokenOffIsMadeAgain() throws IOException {
        payAndLose(100, 100);
        forgetWhichCreditWasRefunded();
        pay(300);

        world.ask(Calls.refund(merchant, "whole", order, 300));
        world.shardOf(merchant).freeze();
        world.time.pass(Duration.ofSeconds(10));
        world.shardOf(merchant).thaw();

        assertExactlyRefundable(300, this::refundOfAnOlderRelease);
    }

    /** A known issue: see journal/bugs/ops-refund-of-lost-credit-waits-for-ever.md. */
    @Test
    void expectedToFailARefundOfALostCreditGetsAFinalAnswer() throws IOException {
        Shard merchants = world.shards.getLast();
        Shard.Rollback rollback = merchants.copyTo(folder.resolve("copy"));
        pay(100);
        lose(merchants, rollback);
        world.time.pass(Duration.ofMinutes(1));
        Rejection.Reason reason = refund(100).getRejection().getReason();

        assertThat(world.balance(merchant)).isEqualTo(2_000);
        assertThatThrownBy(() -> assertThat(reason).isNotEqualTo(Rejection.Reason.ORDER_NOT_SETTLED))
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExcessiveRefundIsOneCallToTheStore(boolean format1) {
        if (format1) {
            world.shards.getLast().beganInFormat1();
        }
        pay(100);
        List<StoreRequest> calls = paymentCallsFromNow();

        assertThat(refund(101).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refund(60).hasRefunded()).isTrue();
        assertThat(refund(41).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(calls).hasSize(3);
    }

    /** A known issue: see journal/bugs/record-excessive-refunds-overdraw-retry-budget.md. */
    @Test
    void expectedToFailSoIsOneOfAnOrderThatWasPaidTwice() throws IOException {
        payAndLose(100, 0);
        pay(100);
        List<StoreRequest> calls = paymentCallsFromNow();

        assertThat(refund(201).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThatThrownBy(() -> assertThat(calls).hasSize(1)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aRefundWithinOnePaymentIsOneCallToTheStore() {
        pay(100);
        List<StoreRequest> calls = new ArrayList<>();
        world.onServed = (_, request) -> {
            if (request.getTransaction().hasOnce()
                    || request.getQuery().getOwner().equals(merchant)) {
                calls.add(request);
            }
        };

        assertThat(refund(60).hasRefunded()).isTrue();
        assertThat(refund(40).hasRefunded()).isTrue();
        assertThat(calls).hasSize(2);
    }

    private List<StoreRequest> paymentCallsFromNow() {
        List<StoreRequest> calls = new ArrayList<>();
        world.onServed = (call, request) -> {
            if (call.context().flow() == Flow.PAYMENT) {
                calls.add(request);
            }
        };
        return calls;
    }

    private void assertExactlyRefundable(long amount) {
        assertExactlyRefundable(amount, this::refund);
    }

    private void assertExactlyRefundable(long amount, LongFunction<Response> refund) {
        assertThat(refund.apply(amount + 1).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refund.apply(amount - 1).hasRefunded()).isTrue();
        assertThat(refund.apply(1).hasRefunded()).isTrue();
        assertThat(refund.apply(1).getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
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
        shard.serve(StoreRequest.newBuilder()
                .setAcceptLoss(AcceptLoss.getDefaultInstance())
                .build()
                .toByteArray());
        world.time.pass(Duration.ofSeconds(5));
    }

    /** Leaves the order's rows as a ledger of 0.4.0 does. */
    private void forgetWhichCreditWasRefunded() {
        changeMerchant(Mutation.newBuilder().setDelete("b" + order).build());
    }

    /** Format 1 sent the merchant these mutations, and no credit. The shopper's shard never hears of the payment. */
    private void payInFormat1AndLose(long total) throws IOException {
        try (World other = new World(1, 1, 1, 2)) {
            other.ask(Calls.setPrice(merchant, "price", "tea", 100));
            order = other.ask(buyTea("k", 1, 100)).getReceipt().getOrderId();
        }
        world.shards.getLast().beganInFormat1();
        changeMerchant(
                Ops.add(Transfers.balance(0), total),
                orderEvent(order, total),
                Mutation.newBuilder()
                        .setPut(Mutation.Put.newBuilder().setRow("o" + order).setNumber(total))
                        .build());
    }

    private Mutation orderEvent(String id, long total) {
        return Ops.append(
                Transfers.ACCOUNT,
                Event.newBuilder()
                        .setKind(Event.Kind.ORDER)
                        .setOrderId(id)
                        .setChange(total)
                        .setCounterparty(shopper)
                        .build()
                        .toByteString());
    }

    private void changeMerchant(Mutation... mutations) {
        world.shards
                .getLast()
                .serve(StoreRequest.newBuilder()
                        .setTransaction(Transaction.newBuilder()
                                .setOwner(merchant)
                                .addBranches(Branch.newBuilder().addAllMutations(List.of(mutations))))
                        .build()
                        .toByteArray());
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

    /** Comes back once if it is told to, since the ledger may have to search the merchant's events. */
    private Response refundOfAnOlderRelease(long amount) {
        Request.Builder refund = Calls.refund(merchant, "refund" + keys++, order, amount);
        Response first = world.ask(refund);
        if (first.getRejection().getReason() != Rejection.Reason.ORDER_NOT_SETTLED) {
            return first;
        }
        settle();
        return world.ask(refund);
    }
}
