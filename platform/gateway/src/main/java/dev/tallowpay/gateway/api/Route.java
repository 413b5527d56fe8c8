package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.rpc.Flow;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The endpoints of the API: where each is found, and its {@link Operation}. */
enum Route {
    CHECKOUT("POST", "/v1/checkouts", OperationCase.CHECKOUT),
    QUOTE("POST", "/v1/quotes", OperationCase.QUOTE),
    /** To the inner tiers it is its shopper's quote. */
    MAKE_OFFER("POST", "/v1/offers", OperationCase.QUOTE),
    ADD_TO_CART("POST", "/v1/cart/items", OperationCase.ADD_TO_CART),
    READ_CART("GET", "/v1/cart", OperationCase.READ_CART),
    REMOVE_FROM_CART("DELETE", "/v1/cart/items/{merchant}/{sku}", OperationCase.REMOVE_FROM_CART),
    SET_CART_LINE("PUT", "/v1/cart/items/{merchant}/{sku}", OperationCase.SET_CART_LINE),
    SET_PRICE("PUT", "/v1/products/{sku}", OperationCase.SET_PRICE),
    READ_PRODUCT("GET", "/v1/products/{sku}", OperationCase.READ_PRODUCT),
    REMOVE_PRODUCT("DELETE", "/v1/products/{sku}", OperationCase.REMOVE_PRODUCT),
    LIST_PRODUCTS("GET", "/v1/products", OperationCase.LIST_PRODUCTS, "after", "limit"),
    CHANGE_STOCK("POST", "/v1/products/{sku}/stock", OperationCase.CHANGE_STOCK),
    CHANGE_PRICE("POST", "/v1/products/{sku}/price", OperationCase.CHANGE_STOCK),
    REFUND("POST", "/v1/refunds", OperationCase.REFUND),
    CAPTURE("POST", "/v1/orders/{order_id}/capture", OperationCase.CAPTURE),
    VOID_HOLD("POST", "/v1/orders/{order_id}/void", OperationCase.VOID_HOLD),
    FUND("POST", "/v1/orders/{order_id}/fund", OperationCase.FUND),
    PAYOUT("POST", "/v1/payouts", OperationCase.PAYOUT),
    TOP_UP("POST", "/v1/top-ups", OperationCase.TOP_UP),
    REVOKE("POST", "/v1/revocations", OperationCase.REVOKE),
    SHOW_PRODUCT("GET", "/v1/merchants/{merchant}/products/{sku}", OperationCase.SHOW_PRODUCT),
    READ_ACCOUNT("GET", "/v1/account", OperationCase.READ_ACCOUNT),
    READ_ORDER("GET", "/v1/orders/{order_id}", OperationCase.READ_ORDER),
    LIST_ORDERS("GET", "/v1/orders", OperationCase.LIST_ORDERS, "after", "limit", "order"),
    LIST_EVENTS("GET", "/v1/events", OperationCase.LIST_EVENTS, "after", "limit", "wait_ms"),
    READ_FEED("GET", "/v1/feed", OperationCase.READ_FEED, "after", "since", "wait_ms", "part", "parts"),
    LOOK_UP_KEY("GET", "/v1/keys/{key}", OperationCase.LOOK_UP_KEY),
    CLOSE_KEY("POST", "/v1/keys/{key}/close", OperationCase.CLOSE_KEY),
    /** Answered by the gateway itself. */
    OPENAPI("GET", "/openapi.json", OperationCase.OPERATION_NOT_SET),
    /** For balancers; also answered here. */
    READY("GET", "/readyz", OperationCase.OPERATION_NOT_SET),
    /** The same, and it fails while the fleet finds this gateway unfit. */
    FIT("GET", "/fitz", OperationCase.OPERATION_NOT_SET);

    static final Route[] ALL = values();

    final String method;
    final String template;

    @SuppressWarnings("ImmutableEnumChecker") // Nothing changes a row once the table is made.
    private final Operation operation;

    /** The names that its query may have. */
    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> parameters;

    final Flow flow;
    final boolean keyed;
    final String label = name().toLowerCase(Locale.ROOT);

    Route(String method, String template, OperationCase operation, String... parameters) {
        this.method = method;
        this.template = template;
        this.operation = Operation.of(operation);
        this.parameters = List.of(parameters);
        this.flow = this.operation.flow();
        this.keyed = this.operation.keyed();
    }

    /** The methods of all routes with this path. */
    String allowed() {
        return Stream.of(ALL)
                .filter(route -> route.template.equals(template))
                .map(route -> route.method.equals("GET") ? "GET, HEAD" : route.method)
                .collect(Collectors.joining(", "));
    }

    boolean takes(Inbound request) {
        return request.methodIs(method) || (method.equals("GET") && request.methodIs("HEAD"));
    }

    boolean permits(Party caller) {
        return this == MAKE_OFFER ? caller == Party.OPERATOR : operation.permits(caller);
    }

    boolean waits() {
        return parameters.contains("wait_ms");
    }

    /** Whether answers carry an {@code Outcome}. */
    boolean write() {
        return operation.writes();
    }

    /** Whether a token that can only read is refused. */
    boolean changesAnything() {
        return write() || this == MAKE_OFFER;
    }
}
