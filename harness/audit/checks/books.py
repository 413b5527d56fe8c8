"""Holds every account's final events and balance against the writes that were applied."""

from collections import Counter, defaultdict
from itertools import accumulate
from urllib.parse import parse_qs, urlsplit

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.checks.keys import Keys
from audit.record import Call, Json

# Owner, type, change, counterparty and order id. The last two are None where not known.
Entry = tuple[str, str, int, str | None, str | None]


class Books:
    def __init__(self, history: History) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        self.orders: dict[str, list[Json]] = defaultdict(list)
        self.balances: dict[str, int] = {}
        for call in history.final:
            if call.succeeded and call.kind in ("events", "orders"):
                lists = self.events if call.kind == "events" else self.orders
                lists[call.caller] += call.result()[call.kind]
            elif call.succeeded and call.kind == "account":
                self.balances[call.caller] = call.result()["balance"]

    def running_balances(self, owner: str) -> list[int]:
        return list(accumulate((event["change"] for event in self.events[owner]), initial=0))


def _entry(owner: str, event: Json) -> Entry:
    return owner, event["type"], event["change"], event["counterparty"], event.get("order_id")


def _own_entry(call: Call, order_id: str | None) -> Entry | None:
    """What the write puts into its sender's events, as far as the sender can know."""
    body = call.body or {}
    if call.kind == "checkout":
        merchant = "merchant:" + body["merchant"]
        return call.caller, "order", -body["expected_total"], merchant, order_id
    if call.kind == "refund":
        return call.caller, "refund", -body["amount"], None, body["order_id"]
    if call.kind == "top_up":
        return call.caller, "top_up", -body["amount"], "shopper:" + body["shopper"], None
    return None


def exactly_once(books: Books, keys: Keys) -> Finding:
    """Also adds to `keys.final` the events that only a refused write can explain."""
    finding = Finding("durable_once: money writes", "applied writes and events")
    debits = defaultdict(list)
    for owner, events in books.events.items():
        for event in events:
            if event["change"] < 0:
                debits[owner, event["type"], event["change"]].append(_entry(owner, event))
    # Writes whose order id is known choose first, so that the others cannot take their events.
    for effect in sorted(keys.effects, key=lambda effect: effect.order_id is None):
        if wanted := _own_entry(effect.call, effect.order_id):
            found = _take(debits[wanted[:3]], wanted)
            finding.require(found, "an applied write has no event with its amount", effect.call)
    for call in keys.unresolved:
        if wanted := _own_entry(call, None):
            _take(debits[wanted[:3]], wanted)
    unexplained = [entry for entries in debits.values() for entry in entries]
    for entry in unexplained:
        finding.require(False, "an event has no applied write", entry)
    for call in keys.without_effect if unexplained else ():
        if (wanted := _own_entry(call, None)) and _take(debits[wanted[:3]], wanted):
            keys.final.require(False, "a write that was turned down has an event", call)
    return finding


def _take(entries: list[Entry], wanted: Entry) -> bool:
    for entry in entries:
        if all(want is None or want == have for want, have in zip(wanted, entry)):
            entries.remove(entry)
            return True
    return False


def conservation(books: Books) -> Finding:
    finding = Finding("durable_once: money is conserved", "accounts, transfers and refunded orders")
    entries = Counter(_entry(owner, e) for owner, events in books.events.items() for e in events)
    paid: Counter[str | None] = Counter()
    refunded: Counter[str | None] = Counter()
    for entry, count in entries.items():
        owner, kind, change, counterparty, order_id = entry
        mirror = str(counterparty), kind, -change, owner, order_id
        finding.require(entries[mirror] == count, "the parties' events differ", entry)
        if change < 0 and kind != "top_up":
            (paid if kind == "order" else refunded)[order_id] -= change * count
    for order_id, amount in refunded.items():
        finding.require(
            amount <= paid[order_id], f"{order_id} got {amount} of {paid[order_id]} back"
        )
    for owner, balance in books.balances.items():
        running = books.running_balances(owner)
        finding.require(running[-1] == balance, f"{owner} has {balance}; events give {running[-1]}")
        finding.require(
            owner.startswith("operator:") or min(running) >= 0, f"{owner} was overdrawn"
        )
    total = sum(books.balances.values())
    finding.require(total == 0, f"all balances sum to {total}")
    return finding


def cursor_of(read: Call) -> int:
    """A cursor begins with a position among the owner's events."""
    return int(parse_qs(urlsplit(read.path).query).get("after", ["0"])[0].partition("-")[0])


def feeds(history: History, books: Books) -> Finding:
    finding = Finding("events and orders: in order, no gap or repeat", "lists and pages")
    for owner, events in books.events.items():
        sequences = [event["sequence"] for event in events]
        finding.require(sequences == list(range(1, len(events) + 1)), f"{owner}: a gap or repeat")
        orders = [(e["order_id"], abs(e["change"])) for e in events if e["type"] == "order"]
        listed = [(order["order_id"], order["total"]) for order in books.orders[owner]]
        finding.require(orders == listed, f"{owner}: the orders differ from the events")
    for call in history.calls:
        if call.kind in ("events", "orders") and call.succeeded:
            page = call.result()[call.kind]
            whole = (books.events if call.kind == "events" else books.orders)[call.caller]
            start = cursor_of(call)
            final = whole[start : start + len(page)]
            same = len(page) == len(final) and all(map(_is_earlier_state, page, final))
            finding.require(same, "a page differs", call)
    return finding


def _is_earlier_state(read: Json, final: Json) -> bool:
    """Only an order's `refunded` may change, and that has a check of its own."""
    return read.keys() == final.keys() and {**read, "refunded": 0} == {**final, "refunded": 0}
