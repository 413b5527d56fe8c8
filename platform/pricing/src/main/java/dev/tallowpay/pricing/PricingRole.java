package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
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
    private final Catalog catalog;
    private final Baskets baskets;
    private final Carts carts;
    private final Assortment assortment;
    private final RevocationHub revocations;

    private PricingRole(Node node, Routing routing, PricingSettings settings) {
        this.node = node;
        ledger = node.dependency(Tier.LEDGER);
        catalog = new Catalog(node, routing, settings);
        baskets = new Baskets(node, catalog, ledger);
        carts = new Carts(catalog);
        assortment = new Assortment(new BarRounds(node, routing));
        revocations = new RevocationHub(node);
    }

    public static Role start(Node node, byte[] clusterSecret) {
        return start(node, PricingSettings.forHeap(Runtime.getRuntime().maxMemory(), clusterSecret));
    }

    public static Role start(Node node, PricingSettings settings) {
        Routing routing = new Routing(node);
        PricingRole role = new PricingRole(node, routing, settings);
        Service attempts = Exchange.service(node, routing, 0, role::handle);
        node.serve((call, done) -> {
            if (call.shard() >= node.roster().shards()) {
                // The caller has heard of a new shard before this node.
                done.accept(new Reply.Refused(Cause.UNAVAILABLE));
            } else if (call.context().flow() == Flow.PRICE_FEED) {
                role.feed(call, done);
            } else {
                attempts.call(call, new RetiredKeys(call.context(), done));
            }
        });
        node.advertise(Standing.SERVING);
        return role;
    }

    private void feed(Call call, Consumer<Reply> done) {
        WantedPrices wanted = call.as(WantedPrices.parser());
        if (wanted.hasRevocations()) {
            revocations.answer(call, wanted.getRevocations(), done);
        } else {
            done.accept(Reply.Answer.of(catalog.lend(call.shard(), wanted)));
        }
    }

    /** What needs no prices and no cart is the ledger's. */
    private void handle(Exchange exchange) {
        Request.OperationCase operation = exchange.view().operationCase();
        switch (operation) {
            case QUOTE, SHOW_PRODUCT -> baskets.quote(exchange);
            case CHECKOUT, OFFERED_CHECKOUT -> baskets.checkout(exchange);
            case SET_PRICE -> assortment.put(exchange);
            case REMOVE_PRODUCT -> assortment.remove(exchange);
            case CHANGE_STOCK -> assortment.changeStock(exchange);
            case READ_PRODUCT -> Assortment.read(exchange);
            case LIST_PRODUCTS -> Assortment.list(exchange);
            case SET_CART_LINE -> carts.set(exchange);
            case ADD_TO_CART -> carts.add(exchange);
            case REMOVE_FROM_CART -> Carts.remove(exchange);
            case READ_CART -> Carts.read(exchange);
            case PRICED_CHECKOUT, OPERATION_NOT_SET ->
                throw new IllegalStateException("not a caller's operation: " + operation);
            default -> ledger.call(exchange.call(), exchange.done());
        }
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
