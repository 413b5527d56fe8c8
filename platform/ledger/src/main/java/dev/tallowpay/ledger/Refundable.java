package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.SoleCredit;
import dev.tallowpay.store.api.StoreRequest;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a merchant may still refund under an order id. The first refund makes a row of the latest credit, the base, and
 * every refund is taken from that row. A key that is paid again after an accepted loss gives the id further credits, and
 * the row may go below zero by their sum. Credits only accrue, so a sum that was read earlier is never too high.
 *
 * <p>Format 1 made the row with the payment, whose credit the store does not list, so there the base is 0. Neither it nor
 * release 0.4.0 noted the base: see {@link BaseSearch}.
 */
final class Refundable {
    /** Bounds on the sum of all credits but the base. They differ only while the base is not noted. */
    record Further(long least, long most) {}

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

    String id() {
        return orderId;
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

    Condition fallsShort(long amount, long furtherCredits) {
        return Ops.atMost(left, amount - furtherCredits - 1);
    }

    /** An order of format 1 always has a row, and never a base above 0. */
    SoleCredit ifPaidOnce(Branch.Builder branch) {
        return SoleCredit.newBuilder()
                .setReference(orderId)
                .setBranch(branch)
                .addProofs(untouched())
                .addProofs(Ops.atLeast(Ops.row(base.getRow()), 1))
                .build();
    }

    Mutation take(long amount) {
        return Ops.add(left, -amount);
    }

    /** Only for the refund that finds the order {@link #untouched}. */
    Mutation noteBase() {
        return Ops.add(base, 0);
    }

    /** From the findings of a {@link #query}, and what was refundable at their instant. */
    Mutation noteBase(Findings findings, long refundable) {
        long further = refundable - findings.getFound(0).getRows(0).getNumber();
        return Mutation.newBuilder()
                .setPut(Mutation.Put.newBuilder().setRow(base.getRow()).setNumber(allCredits(findings) - further))
                .build();
    }

    /** Of the findings of a {@link #query}. A leader of 0.4.0 lists no credits, and then no base can be found. */
    boolean lacksBase(Findings findings) {
        return findings.getCreditsCount() > 0
                && findings.getFound(0).getRowsCount() > 0
                && findings.getFound(1).getRowsCount() == 0;
    }

    Query.Builder query(String merchant) {
        return Query.newBuilder()
                .setOwner(merchant)
                .setCreditReference(orderId)
                .addReads(Read.newBuilder().setRow(left.getRow()))
                .addReads(Read.newBuilder().setRow(base.getRow()));
    }

    /** The consumer must answer. */
    void readFurtherCredits(Exchange exchange, Consumer<Further> further) {
        exchange.ask(
                StoreRequest.newBuilder()
                        .setQuery(query(exchange.view().caller().text()))
                        .build()
                        .toByteArray(),
                answer -> further.accept(furtherCredits(Trusted.parse(Findings.parser(), answer))));
    }

    private Further furtherCredits(Findings findings) {
        List<Long> credits = findings.getCreditsList();
        if (credits.isEmpty()) {
            return new Further(0, 0);
        }
        long all = allCredits(findings);
        if (lacksBase(findings)) {
            long leastBase = findings.getCreditsMayLackFormat1() ? 0 : Collections.min(credits);
            return new Further(all - Collections.max(credits), all - leastBase);
        }
        boolean untouched = findings.getFound(0).getRowsCount() == 0;
        long further = all
                - (untouched
                        ? credits.getLast()
                        : findings.getFound(1).getRows(0).getNumber());
        return new Further(further, further);
    }

    private static long allCredits(Findings findings) {
        return findings.getCreditsList().stream().mapToLong(Long::longValue).sum();
    }
}
