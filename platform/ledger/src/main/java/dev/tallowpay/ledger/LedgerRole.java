package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.ReadAccount;
import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Trusted;
import java.time.InstantSource;
import java.util.Map;

/** A ledger node: the rules for money, and the relay that carries credits between shards. It keeps no state. */
public final class LedgerRole implements Role {
    private final Node node;
    private final Accounts accounts;
    private final Payments payments;
    private final Settlement settlement;
    private final CreditWatch credits;

    private LedgerRole(Node node, long openingCredit) {
        this.node = node;
        accounts = new Accounts(openingCredit, InstantSource.system());
        payments = new Payments(accounts, new BaseSearch(node.loop()));
        settlement = new Settlement(node);
        credits = new CreditWatch(node.loop(), settlement);
    }

    /** Starts serving. {@code openingCredit} is the balance of a shopper whose account has not moved yet. */
    public static Role start(Node node, long openingCredit) {
        if (openingCredit < 0 || openingCredit > Limits.MAX_AMOUNT) {
            throw new IllegalArgumentException("the opening credit must be from 0 to " + Limits.MAX_AMOUNT);
        }
        LedgerRole role = new LedgerRole(node, openingCredit);
        Exchange.serve(node, role::handle);
        return role;
    }

    private void handle(Exchange exchange) {
        Request.OperationCase operation = exchange.view().operationCase();
        switch (operation) {
            case PRICED_CHECKOUT -> payments.checkout(exchange);
            case REFUND -> payments.refund(exchange);
            case TOP_UP -> payments.topUp(exchange);
            case READ_ACCOUNT -> readAccount(exchange);
            case LIST_ORDERS -> History.listOrders(exchange);
            case LIST_EVENTS -> History.listEvents(exchange);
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
            accounts.readBalance(exchange);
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
