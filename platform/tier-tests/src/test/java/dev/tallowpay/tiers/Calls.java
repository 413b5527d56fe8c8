package dev.tallowpay.tiers;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Capture;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Funding;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Payout;
import dev.tallowpay.domain.ProductPage;
import dev.tallowpay.domain.ProductRef;
import dev.tallowpay.domain.ReadAccount;
import dev.tallowpay.domain.Refund;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.Revocation;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.StockChange;
import dev.tallowpay.domain.TopUp;

/** Requests as a gateway would build them. Parties are given as subjects. */
final class Calls {
    private Calls() {}

    static Request.Builder setPrice(String merchant, String key, String sku, long price) {
        return by(merchant, key).setSetPrice(SetPrice.newBuilder().setSku(sku).setPrice(price));
    }

    static Request.Builder limit(String merchant, String key, String sku, long price, long stock) {
        return by(merchant, key)
                .setSetPrice(SetPrice.newBuilder().setSku(sku).setPrice(price).setStock(stock));
    }

    static Request.Builder changePrice(String merchant, String key, String sku, long price) {
        Request.Builder request = changeStock(merchant, key, sku, Requests.NO_CHANGE);
        request.getChangeStockBuilder().setPrice(price);
        return request;
    }

    static Request.Builder changeStock(String merchant, String key, String sku, long change) {
        return by(merchant, key)
                .setChangeStock(StockChange.newBuilder().setSku(sku).setChange(change));
    }

    static Request.Builder product(String merchant, String sku) {
        return by(merchant, "").setReadProduct(ProductRef.newBuilder().setSku(sku));
    }

    static Request.Builder products(String merchant, String after, int limit) {
        return by(merchant, "")
                .setListProducts(ProductPage.newBuilder().setAfter(after).setLimit(limit));
    }

    static Request.Builder removeProduct(String merchant, String key, String sku) {
        return by(merchant, key).setRemoveProduct(ProductRef.newBuilder().setSku(sku));
    }

    static Request.Builder setCartLine(String shopper, String key, String merchant, String sku, long quantity) {
        return by(shopper, key).setSetCartLine(line(merchant, sku, quantity));
    }

    static Request.Builder order(String subject, String orderId) {
        return by(subject, "").setReadOrder(OrderRef.newBuilder().setOrderId(orderId));
    }

    static Request.Builder capture(String merchant, String key, String orderId, long amount) {
        return by(merchant, key)
                .setCapture(Capture.newBuilder().setOrderId(orderId).setAmount(amount));
    }

    static Request.Builder voidHold(String merchant, String key, String orderId) {
        return by(merchant, key).setVoidHold(OrderRef.newBuilder().setOrderId(orderId));
    }

    static Request.Builder payout(String subject, String key, String operator, long amount) {
        return by(subject, key)
                .setPayout(Payout.newBuilder()
                        .setOperator(Party.OPERATOR.id(operator))
                        .setAmount(amount));
    }

    static Request.Builder quote(String merchant, String sku, long quantity) {
        return by("shopper:browser", "").setQuote(basket(merchant, sku, quantity));
    }

    static Request.Builder checkout(
            String shopper, String key, String merchant, String sku, long quantity, long total) {
        return by(shopper, key)
                .setCheckout(Checkout.newBuilder()
                        .setBasket(basket(merchant, sku, quantity))
                        .setExpectedTotal(total));
    }

    /** With an offer for its expected total. */
    static Request.Builder offered(Request.Builder checkout, String operator, long fee, long expiresMs) {
        Checkout.Builder offered = checkout.getCheckout().toBuilder();
        offered.getTermsBuilder()
                .setOperator(Party.OPERATOR.id(operator))
                .setTotal(offered.getExpectedTotal())
                .setFee(fee)
                .setExpiresMs(expiresMs);
        return checkout.clone().setOfferedCheckout(offered);
    }

    static Request.Builder fund(String operator, String key, String orderId) {
        return by(operator, key).setFund(Funding.newBuilder().setOrderId(orderId));
    }

    static Request.Builder addToCart(String shopper, String key, String merchant, String sku, long quantity) {
        return by(shopper, key).setAddToCart(line(merchant, sku, quantity));
    }

    static Request.Builder removeFromCart(String shopper, String key, String merchant, String sku) {
        return by(shopper, key).setRemoveFromCart(line(merchant, sku, 0));
    }

    static Request.Builder cart(String shopper) {
        return by(shopper, "").setReadCart(Nothing.getDefaultInstance());
    }

    static Request.Builder refund(String merchant, String key, String orderId, long amount) {
        return by(merchant, key)
                .setRefund(Refund.newBuilder().setOrderId(orderId).setAmount(amount));
    }

    static Request.Builder topUp(String operator, String key, String shopper, long amount) {
        return by(operator, key)
                .setTopUp(
                        TopUp.newBuilder().setShopper(Party.SHOPPER.id(shopper)).setAmount(amount));
    }

    static Request.Builder revoke(String operator, String key, String subject) {
        return by(operator, key).setRevoke(Revocation.newBuilder().setSubject(subject));
    }

    static Request.Builder show(String merchant, String sku) {
        return by("shopper:browser", "").setShowProduct(basket(merchant, sku, 1));
    }

    static Request.Builder account(String subject) {
        return by(subject, "").setReadAccount(ReadAccount.getDefaultInstance());
    }

    static Request.Builder events(String subject, long after, int limit) {
        return by(subject, "").setListEvents(Page.newBuilder().setAfter(after).setLimit(limit));
    }

    static Request.Builder orders(String subject, long after, int limit) {
        return by(subject, "").setListOrders(Page.newBuilder().setAfter(after).setLimit(limit));
    }

    static Request.Builder lookUp(String subject, String key) {
        return by(subject, key).setLookUpKey(Nothing.getDefaultInstance());
    }

    static Request.Builder close(String subject, String key) {
        return by(subject, key).setCloseKey(Nothing.getDefaultInstance());
    }

    private static CartLine line(String merchant, String sku, long quantity) {
        return CartLine.newBuilder()
                .setMerchant(Party.MERCHANT.id(merchant))
                .setSku(sku)
                .setQuantity(quantity)
                .build();
    }

    private static Basket.Builder basket(String merchant, String sku, long quantity) {
        return Basket.newBuilder()
                .setMerchant(Party.MERCHANT.id(merchant))
                .addItems(Item.newBuilder().setSku(sku).setQuantity(quantity));
    }

    private static Request.Builder by(String caller, String key) {
        return Request.newBuilder().setCaller(caller).setKey(key);
    }
}
