package dev.tallowpay.store.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.ChangeStock;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges a cluster in which nothing is under way any more, by what its queries show. */
record ShopAudit(ModelCluster cluster, Map<Text, Write> attempts) {
    void checkAll() {
        checkStock();
        checkMoney();
        checkReferrals();
        ShopSimulation.SHOPPERS.forEach(this::checkOrders);
    }

    private void checkMoney() {
        long sum = 0;
        for (Party party : ShopSimulation.PARTIES) {
            long balance = party.hasShopper() ? ModelCluster.OPENING_CREDIT : 0;
            for (Entry entry : cluster.entries(party)) {
                balance += entry.getChange();
                assertThat(balance >= 0 || party.hasOperator())
                        .as("overdraft of %s", party)
                        .isTrue();
            }
            Account account = cluster.find(Requests.about(party).setAccount(Nothing.getDefaultInstance()))
                    .getAccount();
            assertThat(account.getBalance()).as("balance of %s", party).isEqualTo(balance);
            assertThat(account.getHeld()).as("money left held by %s", party).isZero();
            sum += balance;
        }
        assertThat(sum).as("all money").isEqualTo(ShopSimulation.SHOPPERS.size() * ModelCluster.OPENING_CREDIT);
    }

    /** Or else closing the operator's key would say that it had no effect. */
    private void checkReferrals() {
        for (Write write : attempts.values()) {
            if (write.hasFund() && tookEffect(write)) {
                String key = Referrals.originOf(write.getKey().getText())
                        .orElseThrow()
                        .key();
                assertThat(cluster.find(Requests.about(ShopSimulation.OPERATOR).setLookUpKey(Names.text(key)))
                                .getKey()
                                .getReferredTo())
                        .as("the referral of a funding")
                        .isEqualTo(write.getOwner().getMerchant());
            }
        }
    }

    private void checkOrders(Party shopper) {
        List<Entry> own = cluster.entries(shopper);
        for (Entry sale : sales(own)) {
            OrderId order = orderOf(shopper, sale);
            List<Entry> paid = about(own, sale);
            List<Entry> received = about(cluster.entries(sale.getCounterparty()), sale).stream()
                    .filter(entry -> entry.getCounterparty().equals(shopper))
                    .toList();
            OrderStatus status = status(shopper, order);
            assertThat(status(sale.getCounterparty(), order))
                    .as("the merchant's view")
                    .isEqualTo(status);
            for (List<Entry> side : List.of(paid, received)) {
                assertThat(sales(side)).as("charges for one key").hasSize(1);
                assertThat(side.stream().filter(SaleLines::endsHold))
                        .as("what ended a hold")
                        .hasSize(OrderTerms.opensHold(sale) ? 1 : 0);
            }
            long cost = status.getCaptured() - status.getRefunded();
            List<Entry> funded = about(cluster.entries(ShopSimulation.OPERATOR), sale).stream()
                    .filter(entry ->
                            entry.hasStatus() && entry.getCounterparty().equals(shopper))
                    .toList();
            assertThat(List.of(changeIn(paid), changeIn(funded), changeIn(received)))
                    .as("what an order cost its shopper and its funder in the end, and what it earned")
                    .containsExactly(
                            sale.getTerms().getCard() ? 0 : -cost,
                            sale.getTerms().getCard() ? -cost : 0,
                            cost - status.getFee() + status.getFeeRefunded());
            assertThat(status.getCaptured()).as("captured").isBetween(status.getRefunded(), OrderTerms.totalOf(sale));
        }
    }

    private void checkStock() {
        Map<List<String>, Long> unaccounted = new HashMap<>();
        for (Party merchant : ShopSimulation.MERCHANTS) {
            for (Product product : cluster.find(Requests.about(merchant)
                            .setProducts(ProductsQuery.newBuilder().addAllSkus(ShopSimulation.LIMITED)))
                    .getProducts()
                    .getProductsList()) {
                assertThat(product.getStock()).as("stock left").isNotNegative();
                unaccounted.put(
                        List.of(merchant.getMerchant(), product.getSku()), ShopSimulation.STOCK - product.getStock());
            }
        }
        for (Write write : attempts.values()) {
            if (write.hasChangeStock() && tookEffect(write)) {
                ChangeStock change = write.getChangeStock();
                unaccounted.merge(
                        List.of(write.getOwner().getMerchant(), change.getSku()), change.getChange(), Long::sum);
            }
        }
        for (Party shopper : ShopSimulation.SHOPPERS) {
            for (Entry sale : sales(cluster.entries(shopper))) {
                if (status(shopper, orderOf(shopper, sale)).getState() == OrderStatus.State.PAID) {
                    sale.getLinesList()
                            .forEach(line -> unaccounted.computeIfPresent(
                                    List.of(sale.getCounterparty().getMerchant(), line.getSku()),
                                    (_, units) -> units - line.getQuantity()));
                }
            }
        }
        unaccounted.forEach((product, units) -> {
            assertThat(units).as("oversold %s", product).isNotNegative();
            assertThat(units).as("stranded %s", product).isZero();
        });
    }

    private boolean tookEffect(Write attempt) {
        KeyStatus key = cluster.find(Requests.about(attempt.getOwner())
                        .setLookUpKey(attempt.getKey().getText()))
                .getKey();
        return key.getState() == KeyStatus.State.APPLIED
                && key.getRequestId().equals(attempt.getKey().getRequestId());
    }

    private OrderStatus status(Party party, OrderId order) {
        Findings findings = cluster.find(Requests.about(party).setOrder(order));
        assertThat(findings.hasOrder()).as("%s has the order", party).isTrue();
        return findings.getOrder().getStatus();
    }

    private static long changeIn(List<Entry> entries) {
        return entries.stream().mapToLong(Entry::getChange).sum();
    }

    private static OrderId orderOf(Party shopper, Entry sale) {
        return OrderId.newBuilder()
                .setShopper(shopper.getShopper())
                .setSerial(sale.getSerial())
                .build();
    }

    private static List<Entry> sales(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> entry.getKind() == Entry.Kind.ORDER)
                .toList();
    }

    /** An operator's key may be spelled like a shopper's, and so have the same serial. */
    private static List<Entry> about(List<Entry> entries, Entry sale) {
        return entries.stream()
                .filter(entry -> entry.getSerial().equals(sale.getSerial())
                        && !entry.getCounterparty().hasOperator())
                .toList();
    }
}
