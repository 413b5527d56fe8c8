package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.ReadAccount;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import java.util.Map;

/** A ledger node: the rules for money, and the relay that carries credits between shards. It keeps no state. */
public final class LedgerRole implements Role {
    private final Node node;
    private final Restores restores;
    private final History history;
    private final LostOrders lostOrders;
    private final Checkouts checkouts;
    private final TokenStandings standings;
    private final Funds funds;
    private final Settlement settlement;
    private final CreditWatch credits;

    private LedgerRole(Node node, Routing routing, long openingCredit, Restores restores, long heapBytes) {
        this.node = node;
        this.restores = restores;
        var reads = new Background(node, Flow.EVENT_WAIT, openingCredit);
        var completeness = new Completeness(reads);
        history = new History(reads, completeness);
        lostOrders = new LostOrders(reads, routing, completeness);
        standings = new TokenStandings(reads, routing);
        var store = new Background(node, Flow.SETTLEMENT, openingCredit);
        settlement = new Settlement(node, store, heapBytes);
        ReservationSweep.start(store, routing, settlement);
        checkouts = new Checkouts(node.loop(), settlement, new Shortages(store, routing, settlement));
        funds = new Funds(node.loop(), settlement, lostOrders);
        credits = new CreditWatch(store, settlement, completeness);
    }

    /** Starts serving. {@code openingCredit} is the balance of a shopper whose account has not moved yet. */
    public static Role start(Node node, long openingCredit, Restores restores) {
        return start(node, openingCredit, restores, Runtime.getRuntime().maxMemory());
    }

    /** For a ledger that has only so much of its process's heap. */
    public static Role start(Node node, long openingCredit, Restores restores, long heapBytes) {
        if (openingCredit < 0 || openingCredit > Limits.MAX_AMOUNT) {
            throw new IllegalArgumentException("the opening credit must be from 0 to " + Limits.MAX_AMOUNT);
        }
        var routing = new Routing(node);
        LedgerRole role = new LedgerRole(node, routing, openingCredit, restores, heapBytes);
        node.serve(Exchange.service(node, routing, openingCredit, role::handle));
        node.advertise(Standing.SERVING);
        return role;
    }

    private void handle(Exchange exchange) {
        settlement.stir();
        Request.OperationCase operation = exchange.view().operationCase();
        switch (operation) {
            case PRICED_CHECKOUT -> UnvouchedOffers.checkOut(checkouts, standings, exchange);
            case BARRED_CHECKOUT -> Checkouts.replayOnly(exchange);
            case REFUND -> Payments.refund(exchange, lostOrders);
            case CAPTURE -> Payments.capture(exchange, lostOrders);
            case VOID_HOLD -> Payments.voidHold(exchange, lostOrders);
            case FUND -> funds.fund(exchange);
            case TOP_UP -> Payments.topUp(exchange);
            case REVOKE -> Revoking.revoke(exchange);
            case PAYOUT -> Payments.payOut(exchange);
            case READ_ACCOUNT -> readAccount(exchange);
            case READ_ORDER -> Orders.read(exchange);
            case READ_ANY_ORDER -> Orders.readAsItsMerchant(exchange);
            case READ_FEED -> FeedRound.read(node, restores, exchange);
            case LIST_ORDERS -> Orders.list(exchange);
            case LIST_EVENTS -> history.listEvents(exchange);
            case WATCH -> history.watch(exchange);
            case CHECK_TOKENS -> standings.check(exchange);
            case LOOK_UP_KEY -> Keys.lookUp(exchange);
            case CLOSE_KEY -> Keys.close(exchange);
            default -> throw new IllegalStateException("not a ledger operation: " + operation);
        }
    }

    private void readAccount(Exchange exchange) {
        ReadAccount read = Trusted.parse(ReadAccount.parser(), exchange.view().operation());
        if (read.hasAwaited()) {
            credits.await(exchange, read.getAwaited());
        } else {
            exchange.relay(Query.newBuilder().setAccount(Nothing.getDefaultInstance()), Response.ACCOUNT_FIELD_NUMBER);
        }
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public Map<String, Object> status() {
        return Map.of("settlement_lag_ms", settlement.lagMillis(), "settlement_backlog", settlement.backlog());
    }

    /** A parcel in flight can be left: its lease runs out, and another ledger carries it. */
    @Override
    public void stop(Runnable stopped) {
        node.advertise(Standing.DRAINING);
        settlement.stop();
        stopped.run();
    }
}
