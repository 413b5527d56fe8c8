package dev.tallowpay.pricing;

import dev.tallowpay.domain.Branches;
import dev.tallowpay.domain.Decline;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Transaction;
import java.util.function.Consumer;

/** Adds to a line of a cart, once it is told that the product exists. It is the most common write, so it builds no messages. */
record CartAddition(Exchange exchange, BasketView line, PriceWait priceWait, long askedAt) implements Consumer<Lookup> {
    private static final Span ROOM_FOR_A_LINE =
            Span.of(Ops.fewerRows(Carts.PREFIX, Limits.MAX_LINES).toByteArray());
    private static final Span CART_FULL =
            Span.of(Branches.decline(Decline.Reason.CART_FULL).build().toByteArray());

    @Override
    public void accept(Lookup lookup) {
        if (PriceWait.defers(exchange, lookup)) {
            return;
        }
        Success added = new Success.Echo(Response.ADDED_TO_CART_FIELD_NUMBER, exchange.view());
        switch (lookup) {
            case Lookup.Prices _ -> exchange.decide(added, transaction());
            case Lookup.Unknown unknown -> exchange.write(added, Branches.reject(unknown.rejection()));
            case Lookup.Lost lost -> exchange.write(added, Branches.reject(lost.rejection()));
            case Lookup.Failed failed when failed.onCallersShard(exchange) -> exchange.refuse(failed.cause());
            case Lookup.Failed _ ->
                priceWait.missed(exchange, askedAt, it -> it.write(added, Branches.reject(Lookup.Failed.ELSEWHERE)));
        }
    }

    /** A new line if there is room for one; or else more of a line, up to its limit; or else a decline. */
    private byte[] transaction() {
        Span row = Carts.row(line);
        long quantity = line.lines().getFirst().quantity();
        FieldWriter out = exchange.beginTransaction();

        out.begin(Transaction.BRANCHES_FIELD_NUMBER);
        require(out, Condition.ROW_MISSING_FIELD_NUMBER, row);
        out.presentSpan(Branch.CONDITIONS_FIELD_NUMBER, ROOM_FOR_A_LINE);
        add(out, row, quantity);
        out.end();

        out.begin(Transaction.BRANCHES_FIELD_NUMBER);
        require(out, Condition.ROW_EXISTS_FIELD_NUMBER, row);
        requireAtMost(out, row, Limits.MAX_QUANTITY - quantity);
        add(out, row, quantity);
        out.end();

        return out.presentSpan(Transaction.BRANCHES_FIELD_NUMBER, CART_FULL)
                .end()
                .finish();
    }

    private static void require(FieldWriter branch, int kind, Span row) {
        branch.begin(Branch.CONDITIONS_FIELD_NUMBER).presentSpan(kind, row).end();
    }

    private static void requireAtMost(FieldWriter branch, Span row, long max) {
        branch.begin(Branch.CONDITIONS_FIELD_NUMBER).begin(Condition.IN_RANGE_FIELD_NUMBER);
        counter(branch, Condition.InRange.COUNTER_FIELD_NUMBER, row)
                .presentSint64(Condition.InRange.MAX_FIELD_NUMBER, max)
                .end()
                .end();
    }

    private static void add(FieldWriter branch, Span row, long delta) {
        branch.begin(Branch.MUTATIONS_FIELD_NUMBER).begin(Mutation.ADD_FIELD_NUMBER);
        counter(branch, Mutation.Add.COUNTER_FIELD_NUMBER, row)
                .sint64(Mutation.Add.DELTA_FIELD_NUMBER, delta)
                .end()
                .end();
    }

    private static FieldWriter counter(FieldWriter out, int field, Span row) {
        return out.begin(field).presentSpan(Counter.ROW_FIELD_NUMBER, row).end();
    }
}
