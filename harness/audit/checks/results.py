"""The body of a success speaks of its own request, and of no other."""

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.load.requests import STABLE_PRICES
from audit.record import Call, Json


def results(history: History) -> Finding:
    finding = Finding("results match their requests", "successes")
    buyers: dict[str, tuple[str, str]] = {}
    for call in history.calls:
        if not (call.succeeded and call.body):
            continue
        result = call.result()
        if call.kind == "checkout":
            buyer = buyers.setdefault(result["order_id"], (call.caller, call.key))
            finding.require(buyer == (call.caller, call.key), f"{buyer} has this order id", call)
        elif call.kind == "quote":
            finding.require(_adds_up(call.body, result), "a wrong quote", call)
        else:
            echoed = all(result.get(name) == value for name, value in _echo(call).items())
            finding.require(echoed, "another request's result", call)
    return finding


def _adds_up(basket: Json, quote: Json) -> bool:
    lines = quote["items"]
    return bool(
        [{"sku": line["sku"], "quantity": line["quantity"]} for line in lines] == basket["items"]
        and all(STABLE_PRICES.get(line["sku"], line["price"]) == line["price"] for line in lines)
        and sum(line["price"] * line["quantity"] for line in lines) == quote["total"]
    )


def _echo(call: Call) -> Json:
    echo = dict(call.body or {})
    if call.kind == "cart_add":
        echo["added"] = echo.pop("quantity")
    elif call.kind == "price":
        echo["sku"] = call.path.rsplit("/", 1)[1]
    return echo
