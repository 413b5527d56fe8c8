package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import java.util.Map;
import java.util.function.Consumer;

/** A pricing-and-cart node. It holds a copy of the catalog and nothing else; what is not its own goes on to the ledger. */
public final class PricingRole implements Role {
    private final Node node;
    private final Service ledger;
    private final Service store;
    private final Catalog catalog;
    private final Baskets baskets;
    private final Carts carts;

    private PricingRole(Node node, PricingSettings settings) {
        this.node = node;
        ledger = node.dependency(Tier.LEDGER);
        store = node.dependency(Tier.STORE);
        catalog = new Catalog(node, settings);
        baskets = new Baskets(catalog, ledger);
        carts = new Carts(catalog);
    }

    public static Role start(Node node, byte[] clusterSecret) {
        return start(node, PricingSettings.forHeap(Runtime.getRuntime().maxMemory(), clusterSecret));
    }

    public static Role start(Node node, PricingSettings settings) {
        PricingRole role = new PricingRole(node, settings);
        node.serve(role::handle);
        node.advertise(Standing.SERVING);
        return role;
    }

    private void handle(Call call, Consumer<Reply> done) {
        if (call.context().flow() == Flow.PRICE_FEED) {
            done.accept(Reply.Answer.of(catalog.lend(call.shard(), call.as(WantedPrices.parser()))));
            return;
        }
        RequestView request = RequestView.of(call.body());
        switch (request.operationCase()) {
            case QUOTE -> baskets.quote(request, done);
            case CHECKOUT -> baskets.checkout(call, request, done);
            case SET_PRICE -> catalog.setPrice(exchange(call, done));
            case ADD_TO_CART -> carts.add(exchange(call, done));
            case REMOVE_FROM_CART -> Carts.remove(exchange(call, done));
            case READ_CART -> Carts.read(exchange(call, done));
            case REFUND, TOP_UP, READ_ACCOUNT, LIST_ORDERS, LIST_EVENTS, LOOK_UP_KEY, CLOSE_KEY ->
                ledger.call(call, done);
            case PRICED_CHECKOUT, OPERATION_NOT_SET ->
                throw new IllegalStateException("not a caller's operation: " + request.operationCase());
        }
    }

    private Exchange exchange(Call call, Consumer<Reply> done) {
        return new Exchange(call, call.as(Request.parser()), store, done);
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public Map<String, Object> status() {
        return Map.of(
                "prices_held",
                catalog.pricesHeld(),
                "oldest_copy_ms",
                catalog.oldestCopy().toMillis());
    }

    @Override
    public void stop(Runnable stopped) {
        node.advertise(Standing.DRAINING);
        stopped.run();
    }
}
