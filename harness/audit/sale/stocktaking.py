"""Reads everything back after the sale, and holds it against what the traders were told."""

from collections import Counter, defaultdict

from audit.caller import Caller
from audit.record import Json
from audit.sale.quiet import read_all
from audit.sale.traders import BANK, HOLDERS, PRICE, SHOPPERS, STOCKS, Traders, Write

_STATE_AFTER = {"capture": "paid", "void": "voided", "expiry": "expired"}


async def take_stock(traders: Traders) -> None:
    caller = traders.caller
    _keys(caller, traders.writes)
    applied = [write for write in traders.writes if write.fate == "applied"]
    caller.topic = "sale_money"
    events = {p: await read_all(caller, p, "events") for p in (*STOCKS, *SHOPPERS, BANK)}
    await _money(caller, applied, events)
    caller.topic = "sale_orders"
    sales = {merchant: await read_all(caller, merchant, "orders") for merchant in STOCKS}
    await _orders(caller, applied, sales)
    for merchant, orders in sales.items():
        caller.topic = "sale_holds"
        _states(caller, merchant, orders, events[merchant])
        caller.topic = "sale_units"
        await _units(caller, merchant, orders, applied)
    caller.topic = "sale_complete"
    for party, pages in traders.pages.items():
        _completeness(caller, party, pages, events[party])


def _keys(caller: Caller, writes: list[Write]) -> None:
    for write in writes:
        for attempt in write.attempts:
            if attempt.definite:
                held = attempt.outcome == write.fate and f'"{write.decided_by}"' in attempt.body
            else:
                held = attempt.outcome == "unknown" or attempt.id != write.decided_by
            caller.note(held, f"{write.line} {attempt.id}", write.fate, attempt)


async def _money(caller: Caller, applied: list[Write], events: dict[str, list[Json]]) -> None:
    for party, feed in events.items():
        balance = sum(event["change"] for event in feed)
        await caller.expect(200, f'{{"balance":{balance}}}', party, "GET /v1/account")
        caller.note(balance >= 0 or party == BANK, party, "not overdrawn", balance)
    everything = [event for feed in events.values() for event in feed]
    total = sum(event["change"] for event in everything)
    caller.note(total == 0, "all balances", "0", total)
    sides = Counter(event["reference"] for event in everything if "reference" in event)
    sides.subtract(2 * [write.body["reference"] for write in applied if "reference" in write.body])
    for reference, excess in sides.items():
        caller.note(not excess, reference, "two events if applied, and else none", excess)
    ends = Counter(write.line for write in applied if write.kind in _STATE_AFTER)
    for event in (event for merchant in STOCKS for event in events[merchant]):
        if event["type"] in ("capture", "void"):
            ends[f"POST /v1/orders/{event['order_id']}/{event['type']}"] -= 1
    for line, excess in ends.items():
        caller.note(not excess, line, "an event if applied, and else none", excess)


async def _orders(caller: Caller, applied: list[Write], sales: dict[str, list[Json]]) -> None:
    asked = {write.body["reference"]: write.body for write in applied if write.kind == "order"}
    sold = {order["order_id"]: order for orders in sales.values() for order in orders}
    for shopper in SHOPPERS:
        bought = await read_all(caller, shopper, "orders", "&order=newest&limit=40")
        times = [order["time"] for order in bought]
        caller.note(times == sorted(times, reverse=True), shopper, "the newest first", times)
        for order in bought:
            items = asked.get(order["reference"], {}).get("items", [])
            as_asked = order["items"] == [item | {"price": PRICE} for item in items]
            alike = order == sold.get(order["order_id"])
            caller.note(as_asked and alike, "an order", "as asked, for both parties", order)
        for order in bought[:3]:
            read = await caller.expect(200, "", shopper, f"GET /v1/orders/{order['order_id']}")
            caller.note(read.json() == order, "an order by its id", "as in the list", read)


def _states(caller: Caller, merchant: str, orders: list[Json], feed: list[Json]) -> None:
    by_order = defaultdict(list)
    for event in feed:
        by_order[event.get("order_id")].append(event)
    for order in orders:
        events = by_order[order["order_id"]]
        ends = [_STATE_AFTER[event["type"]] for event in events if event["type"] in _STATE_AFTER]
        refunded = -sum(event["change"] for event in events if event["type"] == "refund")
        kept = sum(event["change"] for event in events)
        held = (
            ends + ["paid"] * (merchant not in HOLDERS) == [order["state"]]
            and (order["refunded"], order["captured"]) == (refunded, kept + refunded)
            and 0 <= kept <= order["total"]
        )
        caller.note(held, str(order), "the sum of its events", events)


async def _units(caller: Caller, merchant: str, orders: list[Json], applied: list[Write]) -> None:
    added = sum(w.body["change"] for w in applied if w.kind == "restock" and w.party == merchant)
    sold = sum(order["items"][0]["quantity"] for order in orders if order["state"] == "paid")
    product = await caller.expect(200, "", merchant, "GET /v1/products/pot")
    left = STOCKS[merchant] + added - sold
    caller.note(0 <= left == product.json().get("stock"), merchant, f"{left} left", product)


def _completeness(caller: Caller, party: str, pages: list[Json], feed: list[Json]) -> None:
    earliest_after = ["9999"] * (len(feed) + 1)
    for index in reversed(range(len(feed))):
        earliest_after[index] = min(earliest_after[index + 1], feed[index]["time"])
    for page in pages:
        position = int(page["next"].partition("-")[0])
        through, earliest = page["complete_through"], earliest_after[position]
        caller.note(through <= earliest, f"{party} after {page['next']}", through, earliest)
    latest = max(page["complete_through"] for page in pages)
    caller.note(latest > feed[0]["time"], f"{party}'s history", "complete in part", latest)
