package dev.tallowpay.pricing;

import dev.tallowpay.domain.Branches;
import dev.tallowpay.domain.Cart;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Decline;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;
import java.util.List;
import java.util.function.BiConsumer;

/** A cart is one row for each line, on its shopper's shard. The row's number is the quantity. */
final class Carts {
    private static final String PREFIX = "c";
    private static final Read ALL_LINES = Ops.scan(PREFIX, "", Limits.MAX_LINES);

    private final Catalog catalog;

    Carts(Catalog catalog) {
        this.catalog = catalog;
    }

    void add(Exchange exchange) {
        CartLine line = exchange.request().getAddToCart();
        BiConsumer<Response.Builder, Decision> added = (response, _) -> response.setAddedToCart(line);
        var basket = new BasketView(
                Span.of(line.getMerchant()), List.of(new BasketView.Line(Span.of(line.getSku()), line.getQuantity())));
        catalog.lookUp(basket, lookup -> {
            switch (lookup) {
                case Lookup.Failed failed -> exchange.refuse(failed.cause());
                case Lookup.Unknown unknown -> exchange.write(added, Branches.reject(unknown.rejection()));
                case Lookup.Prices _ -> {
                    Counter quantity = Ops.row(row(line));
                    Mutation add = Ops.add(quantity, line.getQuantity());
                    exchange.write(
                            added,
                            Branch.newBuilder()
                                    .addConditions(Ops.missing(quantity.getRow()))
                                    .addConditions(Ops.fewerRows(PREFIX, Limits.MAX_LINES))
                                    .addMutations(add),
                            Branch.newBuilder()
                                    .addConditions(Ops.exists(quantity.getRow()))
                                    .addConditions(Ops.atMost(quantity, Limits.MAX_QUANTITY - line.getQuantity()))
                                    .addMutations(add),
                            Branches.decline(Decline.Reason.CART_FULL));
                }
            }
        });
    }

    /** The store keeps what was left under the key, so a replay shows the same cart. */
    static void remove(Exchange exchange) {
        exchange.write(
                (response, decision) -> response.setCart(cart(decision.getFound(0))),
                Branch.newBuilder()
                        .addMutations(Mutation.newBuilder()
                                .setDelete(row(exchange.request().getRemoveFromCart())))
                        .addReads(ALL_LINES));
    }

    static void read(Exchange exchange) {
        exchange.read(ALL_LINES, found -> Response.newBuilder().setCart(cart(found)));
    }

    private static String row(CartLine line) {
        return PREFIX + Product.name(line.getMerchant(), line.getSku());
    }

    private static Cart.Builder cart(Found found) {
        Cart.Builder cart = Cart.newBuilder();
        for (Row row : found.getRowsList()) {
            String product = row.getName().substring(PREFIX.length());
            cart.addLines(CartLine.newBuilder()
                    .setMerchant(Product.merchant(product))
                    .setSku(Product.sku(product))
                    .setQuantity(row.getNumber()));
        }
        return cart;
    }
}
