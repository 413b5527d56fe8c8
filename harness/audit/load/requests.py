"""The API's requests, and the catalog that every merchant of the audit offers."""

from audit.record import Call, Json

STABLE_PRICES = {f"s{i}": 100 + 137 * i for i in range(8)}
VOLATILE = "v"


def stable_total(items: list[Json]) -> int:
    return sum(STABLE_PRICES.get(item["sku"], 0) * int(item["quantity"]) for item in items)


def bare(party: str) -> str:
    return party.split(":", 1)[1]


def price(merchant: str, sku: str, amount: int) -> Call:
    return Call("price", merchant, "PUT", f"/v1/products/{sku}", {"price": amount})


def quote(shopper: str, merchant: str, items: list[Json]) -> Call:
    body = {"merchant": bare(merchant), "items": items}
    return Call("quote", shopper, "POST", "/v1/quotes", body)


def checkout(shopper: str, merchant: str, items: list[Json], total: int) -> Call:
    body = {"merchant": bare(merchant), "items": items, "expected_total": total}
    return Call("checkout", shopper, "POST", "/v1/checkouts", body)


def refund(merchant: str, order_id: str, amount: int) -> Call:
    return Call("refund", merchant, "POST", "/v1/refunds", {"order_id": order_id, "amount": amount})


def top_up(operator: str, shopper: str, amount: int) -> Call:
    body = {"shopper": bare(shopper), "amount": amount}
    return Call("top_up", operator, "POST", "/v1/top-ups", body)


def cart_add(shopper: str, merchant: str, sku: str, quantity: int) -> Call:
    body = {"merchant": bare(merchant), "sku": sku, "quantity": quantity}
    return Call("cart_add", shopper, "POST", "/v1/cart/items", body)


def cart_remove(shopper: str, merchant: str, sku: str) -> Call:
    return Call("cart_remove", shopper, "DELETE", f"/v1/cart/items/{bare(merchant)}/{sku}")


def read(caller: str, what: str, query: str = "") -> Call:
    return Call(what, caller, "GET", f"/v1/{what}{query}")


def look_up(caller: str, key: str) -> Call:
    return Call("look_up", caller, "GET", f"/v1/keys/{key}")


def close(caller: str, key: str) -> Call:
    return Call("close", caller, "POST", f"/v1/keys/{key}/close")
