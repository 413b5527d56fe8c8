package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.ProductList;
import dev.tallowpay.domain.ProductPage;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.StockChange;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Applied;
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

    private Assortment() {}

    static void put(Exchange exchange) {
        SetPrice wanted = exchange.request().getSetPrice();
        Product.Builder product = Product.newBuilder()
                .setSku(wanted.getSku())
                .setPrice(wanted.getPrice())
                .setHoldS(Math.toIntExact(wanted.getHoldS()));
        if (wanted.hasStock()) {
            product.setStock(wanted.getStock());
        }
        exchange.write(
                new Success.Echo(Response.PRICE_SET_FIELD_NUMBER, exchange.view()),
                Write.newBuilder().setPutProduct(product));
    }

    static void remove(Exchange exchange) {
        exchange.write(
                REMOVED,
                Write.newBuilder()
                        .setRemoveProduct(exchange.request().getRemoveProduct().getSku()));
    }

    static void changeStock(Exchange exchange) {
        StockChange change = exchange.request().getChangeStock();
        if (change.hasPrice()) {
            changePrice(exchange, change);
            return;
        }
        Success changed = (response, applied) -> response.begin(Response.STOCK_CHANGED_FIELD_NUMBER)
                .span(Product.SKU_FIELD_NUMBER, Span.of(change.getSku()))
                .presentInteger(Product.STOCK_FIELD_NUMBER, FieldReader.integerOf(applied, Applied.STOCK_FIELD_NUMBER))
                .end();
        exchange.write(
                changed,
                Write.newBuilder()
                        .setChangeStock(
                                ChangeStock.newBuilder().setSku(change.getSku()).setChange(change.getChange())));
    }

    private static void changePrice(Exchange exchange, StockChange wanted) {
        ChangePrice.Builder change =
                ChangePrice.newBuilder().setSku(wanted.getSku()).setPrice(wanted.getPrice());
        if (wanted.hasHoldS()) {
            change.setHoldS(Math.toIntExact(wanted.getHoldS()));
        }
        SetPrice set = SetPrice.newBuilder()
                .setSku(wanted.getSku())
                .setPrice(wanted.getPrice())
                .build();
        exchange.write(
                (response, _) -> response.presentSpan(Response.PRICE_SET_FIELD_NUMBER, Span.of(set.toByteArray())),
                Write.newBuilder().setChangePrice(change));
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
