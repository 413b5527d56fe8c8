package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.domain.Decline;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    @ParameterizedTest
    @CsvSource({"100,100", "300,100"})
    void aRefundByAnOlderLedgerCounts(long lost, long again) throws IOException {
        payAndLose(lost, lost);
        forgetWhichCreditWasRefunded();
        pay(again);

        assertExactlyRefundable(again);
    }

    /** A known issue: see journal/ops-paid-again-shares-order-id.md. */
    @Test
    void expectedToFailALargerPaymentAfterARefundByAnOlderLedgerCanBeRefundedWhole() throws IOException {
        payAndLose(100, 100);
        forgetWhichCreditWasRefunded();
        pay(300);
        Response whole = refund(300);

        assertThatThrownBy(() -> assertThat(whole.hasRefunded()).isTrue()).isInstanceOf(AssertionError.class);
        assertThat(whole.getDecline().getReason()).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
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
        rollback.run();
        world.time.pass(Duration.ofSeconds(5));
        shoppers.serve(StoreRequest.newBuilder()
                .setAcceptLoss(AcceptLoss.getDefaultInstance())
                .build()
                .toByteArray());
        world.time.pass(Duration.ofSeconds(5));
    }

    /** Leaves the order's rows as a ledger of 0.4.0 does. */
    private void forgetWhichCreditWasRefunded() {
        world.shards
                .getLast()
                .serve(StoreRequest.newBuilder()
                        .setTransaction(Transaction.newBuilder()
                                .setOwner(merchant)
                                .addBranches(Branch.newBuilder()
                                        .addMutations(Mutation.newBuilder().setDelete("b" + order))))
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
}
