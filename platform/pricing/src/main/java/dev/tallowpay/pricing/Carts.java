package dev.tallowpay.pricing;

import dev.tallowpay.domain.Cart;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;

/** A cart is one row for each line, on its shopper's shard. The row's number is the quantity. */
final class Carts {
    static final String PREFIX = "c";

    private static final Span PREFIX_IN_UTF8 = Span.of(PREFIX);
    private static final Read ALL_LINES = Ops.scan(PREFIX, "", Limits.MAX_LINES);

    private final Catalog catalog;
    private final PriceWait priceWait;

    Carts(Catalog catalog, PriceWait priceWait) {
        this.catalog = catalog;
        this.priceWait = priceWait;
    }

    void add(Exchange exchange) {
        BasketView line = BasketView.ofCartLine(exchange.view().operation());
        catalog.lookUp(line, new CartAddition(exchange, line, priceWait, priceWait.now()));
    }

    /** The store keeps what was left under the key, so a replay shows the same cart. */
    static void remove(Exchange exchange) {
        exchange.write(
                Carts::writeCart,
                Branch.newBuilder()
                        .addMutations(Mutation.newBuilder()
                                .setDelete(row(BasketView.ofCartLine(
                                                exchange.view().operation()))
                                        .text()))
                        .addReads(ALL_LINES));
    }

    static void read(Exchange exchange) {
        exchange.read(ALL_LINES, found -> exchange.answer(writeCart(exchange.writer(), found)));
    }

    static Span row(BasketView line) {
        return Span.join(PREFIX_IN_UTF8, line.product(0));
    }

    private static FieldWriter writeCart(FieldWriter response, Span found) {
        response.begin(Response.CART_FIELD_NUMBER);
        for (var rows = new FieldReader(found); rows.seek(Found.ROWS_FIELD_NUMBER); ) {
            Span product =
                    FieldReader.spanOf(rows.span(), Row.NAME_FIELD_NUMBER).skip(PREFIX.length());
            response.begin(Cart.LINES_FIELD_NUMBER)
                    .span(CartLine.MERCHANT_FIELD_NUMBER, Product.merchant(product))
                    .span(CartLine.SKU_FIELD_NUMBER, Product.sku(product))
                    .integer(CartLine.QUANTITY_FIELD_NUMBER, FieldReader.sint64Of(rows.span(), Row.NUMBER_FIELD_NUMBER))
                    .end();
        }
        return response.end();
    }
}
