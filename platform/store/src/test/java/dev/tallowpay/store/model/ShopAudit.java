package dev.tallowpay.store.model;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges a cluster in which nothing is under way any more, by what its queries show. */
record ShopAudit(ModelCluster cluster, Map<Text, Write> attempts) {
    private static final Set<Entry.Kind> ENDINGS = EnumSet.of(Entry.Kind.CAPTURE, Entry.Kind.VOID, Entry.Kind.EXPIRY);

    void checkAll() {
        checkStock();
        checkMoney();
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
                assertThat(side.stream().filter(entry -> ENDINGS.contains(entry.getKind())))
                        .as("what ended a hold")
                        .hasSize(sale.getHoldS() > 0 ? 1 : 0);
                assertThat(Math.abs(side.stream().mapToLong(Entry::getChange).sum()))
                        .as("what an order cost in the end")
                        .isEqualTo(status.getCaptured() - status.getRefunded());
            }
            assertThat(status.getCaptured()).as("captured").isBetween(status.getRefunded(), -sale.getChange());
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
