package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What a merchant may still refund under an order id. The first refund makes a row of the latest credit, the base, and
 * every refund is taken from that row. A key that is paid again after an accepted loss gives the id further credits, and
 * the row may go below zero by their sum. Credits only accrue, so a sum that was read earlier is never too high.
 */
final class Refundable {
    /** What is refundable of an order whose credit has not arrived. */
    private static final long NOT_SETTLED = -1;

    private final String orderId;
    private final Counter left;
    private final Counter base;

    Refundable(String orderId) {
        this.orderId = orderId;
        left = Ops.row("o" + orderId).toBuilder()
                .setInitialCredit(orderId)
                .setInitial(NOT_SETTLED)
                .build();
        base = left.toBuilder().setRow("b" + orderId).build();
    }

    Condition untouched() {
        return Condition.newBuilder().setRowMissing(left.getRow()).build();
    }

    List<Condition> notSettled() {
        return List.of(untouched(), Ops.atMost(left, NOT_SETTLED));
    }

    Condition covers(long amount, long furtherCredits) {
        return Ops.atLeast(left, amount - furtherCredits);
    }

    Mutation take(long amount) {
        return Ops.add(left, -amount);
    }

    /** Only for the refund that finds the order {@link #untouched}. */
    Mutation noteBase() {
        return Ops.add(base, 0);
    }

    /** The consumer is given the sum of all credits but the base, and must answer. */
    void readFurtherCredits(Exchange exchange, LongConsumer sum) {
        Query.Builder query = Query.newBuilder()
                .setOwner(exchange.view().caller().text())
                .setCreditReference(orderId)
                .addReads(Read.newBuilder().setRow(left.getRow()))
                .addReads(Read.newBuilder().setRow(base.getRow()));
        exchange.ask(
                StoreRequest.newBuilder().setQuery(query).build().toByteArray(),
                answer -> sum.accept(furtherCredits(Trusted.parse(Findings.parser(), answer))));
    }

    private static long furtherCredits(Findings findings) {
        List<Long> credits = findings.getCreditsList();
        if (credits.size() < 2) {
            return 0;
        }
        long all = credits.stream().mapToLong(Long::longValue).sum();
        if (findings.getFound(0).getRowsCount() == 0) {
            return all - credits.getLast();
        }
        Found noted = findings.getFound(1);
        // Release 0.4.0 noted no base. Taking the largest for it never allows too much.
        return all
                - (noted.getRowsCount() == 0
                        ? Collections.max(credits)
                        : noted.getRows(0).getNumber());
    }
}
