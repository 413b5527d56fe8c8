"""Balances read during the run: each is one that the account had, and is recent enough."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from audit.checks.books import Books
from audit.checks.finding import Finding
from audit.checks.history import History
from audit.checks.keys import Keys

SETTLEMENT_LIMIT_S = 1.0


class _Progress:
    """How far into an account's events the orders known at each time reach."""

    def __init__(self, known_and_sequence: list[tuple[float, int]]) -> None:
        ordered = sorted(known_and_sequence)
        self._times = [time for time, _ in ordered]
        self._reach = list(accumulate((sequence for _, sequence in ordered), max, initial=0))

    def before(self, time: float) -> int:
        return self._reach[bisect_left(self._times, time)]


def balances(history: History, books: Books, keys: Keys) -> list[Finding]:
    fresh = Finding("balances: none misses an acknowledged checkout", "reads")
    settled = Finding("settlement within 1 s when healthy", "reads of merchants' balances")
    known = {e.order_id: e.known for e in keys.effects if e.call.kind == "checkout"}
    reads = defaultdict(list)
    for call in history.calls:
        if call.kind == "account" and call.succeeded:
            reads[call.caller].append(call)
    for owner, calls in reads.items():
        orders = [e for e in books.events[owner] if e["type"] == "order" and e["order_id"] in known]
        progress = _Progress([(known[e["order_id"]], e["sequence"]) for e in orders])
        latest = {balance: i for i, balance in enumerate(books.running_balances(owner))}
        for call in calls:
            read = call.attempts[-1]
            position = latest.get(call.result()["balance"], -1)
            needed = progress.before(read.sent) if owner.startswith("shopper:") else 0
            fresh.require(position >= needed, f"at event {position}, not {needed}", call)
            due = read.sent - SETTLEMENT_LIMIT_S
            if owner.startswith("merchant:") and history.healthy(due, read.ended):
                arrived = position >= progress.before(due)
                starved = not arrived and history.starved(due, read.ended)
                settled.require(arrived, "a credit is over 1 s late", call, starved=starved)
    return [fresh, settled]
