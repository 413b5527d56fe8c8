package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.ProductList;
import dev.tallowpay.domain.ProductPage;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.StockChange;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.ChangePrice;
import dev.tallowpay.store.api.v4.ChangeStock;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.Products;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Write;

/** A merchant's own products. These calls go to its shard, and never to a copy, so it always sees what it has written. */
final class Assortment {
    private static final Success REMOVED =
            new Success.Kept(Response.PRODUCT_FIELD_NUMBER, Applied.REMOVED_FIELD_NUMBER);

    private final BarRounds rounds;

    Assortment(BarRounds rounds) {
        this.rounds = rounds;
    }

    void put(Exchange exchange) {
        SetPrice wanted = exchange.request().getSetPrice();
        Product.Builder product = Product.newBuilder()
                .setSku(wanted.getSku())
                .setPrice(wanted.getPrice())
                .setHoldS(Math.toIntExact(wanted.getHoldS()));
        if (wanted.hasStock()) {
            product.setStock(wanted.getStock());
        }
        edit(
                exchange,
                wanted.getSku(),
                new Success.Echo(Response.PRICE_SET_FIELD_NUMBER, exchange.view()),
                Write.newBuilder().setPutProduct(product));
    }

    void remove(Exchange exchange) {
        String sku = exchange.request().getRemoveProduct().getSku();
        edit(exchange, sku, REMOVED, Write.newBuilder().setRemoveProduct(sku));
    }

    void changeStock(Exchange exchange) {
        StockChange change = exchange.request().getChangeStock();
        if (change.hasPrice()) {
            changePrice(exchange, change);
            return;
        }
        Success changed = (response, applied) -> response.begin(Response.STOCK_CHANGED_FIELD_NUMBER)
                .span(Product.SKU_FIELD_NUMBER, Span.of(change.getSku()))
                .presentInteger(Product.STOCK_FIELD_NUMBER, FieldReader.integerOf(applied, Applied.STOCK_FIELD_NUMBER))
                .end();
        edit(
                exchange,
                change.getSku(),
                changed,
                Write.newBuilder()
                        .setChangeStock(
                                ChangeStock.newBuilder().setSku(change.getSku()).setChange(change.getChange())));
    }

    private void changePrice(Exchange exchange, StockChange wanted) {
        ChangePrice.Builder change =
                ChangePrice.newBuilder().setSku(wanted.getSku()).setPrice(wanted.getPrice());
        if (wanted.hasHoldS()) {
            change.setHoldS(Math.toIntExact(wanted.getHoldS()));
        }
        SetPrice set = SetPrice.newBuilder()
                .setSku(wanted.getSku())
                .setPrice(wanted.getPrice())
                .build();
        edit(
                exchange,
                wanted.getSku(),
                (response, _) -> response.presentSpan(Response.PRICE_SET_FIELD_NUMBER, Span.of(set.toByteArray())),
                Write.newBuilder().setChangePrice(change));
    }

    /** The seller hears of success only once no later checkout can have the product's old stock or hold. */
    private void edit(Exchange exchange, String sku, Success success, Write.Builder write) {
        exchange.send(exchange.beginWrite(0).fields(Span.of(write.build().toByteArray())), decided -> {
            long unbarredMs = FieldReader.integerOf(decided, Answer.UNBARRED_MS_FIELD_NUMBER);
            if (unbarredMs == 0) {
                exchange.answer(success, decided);
                return;
            }
            Bar.Item item = Bar.Item.newBuilder()
                    .setMerchant(Party.MERCHANT.id(exchange.view().caller()).text())
                    .setSku(sku)
                    .setBeforeMs(unbarredMs)
                    .build();
            rounds.bar(item, barred -> {
                if (barred) {
                    exchange.answer(success, decided);
                } else {
                    exchange.answer(Response.newBuilder().setAwaited(SentCredit.getDefaultInstance()));
                }
            });
        });
    }

    static void read(Exchange exchange) {
        String sku = exchange.request().getReadProduct().getSku();
        exchange.read(Query.newBuilder().setProducts(ProductsQuery.newBuilder().addSkus(sku)), findings -> {
            Products found = Trusted.parse(Findings.parser(), findings).getProducts();
            exchange.answer(
                    found.getProductsCount() == 0
                            ? Response.newBuilder().setRejection(new Lookup.Unknown(sku).rejection())
                            : Response.newBuilder().setProduct(found.getProducts(0)));
        });
    }

    static void list(Exchange exchange) {
        ProductPage page = exchange.request().getListProducts();
        ProductsQuery.Builder query =
                ProductsQuery.newBuilder().setAfter(page.getAfter()).setLimit(page.getLimit());
        exchange.read(Query.newBuilder().setProducts(query), findings -> {
            Products found = Trusted.parse(Findings.parser(), findings).getProducts();
            String next = found.getProductsCount() == 0
                    ? page.getAfter()
                    : found.getProductsList().getLast().getSku();
            exchange.answer(Response.newBuilder()
                    .setProducts(ProductList.newBuilder().setFound(found).setNext(next)));
        });
    }
}
