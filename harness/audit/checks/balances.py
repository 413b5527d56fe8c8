"""Balances and ends of feeds read during the run: the account had each, and recently enough."""

import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from audit.checks.books import Books, cursor_of
from audit.checks.finding import Finding
from audit.checks.history import History
from audit.checks.keys import Effect, Keys
from audit.record import Call, Json

SETTLEMENT_LIMIT_S = 1.0

# An event's type, and its order or else its amount.
Likeness = tuple[str, object]


class Progress:
    """How far into an account's events the transfers known at each time must reach."""

    def __init__(self, events: list[Json], known: dict[Likeness, list[float]]) -> None:
        # Of transfers that look alike, n known ones reach at least to the nth event.
        times = {likeness: sorted(when, reverse=True) for likeness, when in known.items()}
        pending = [(times.get(_likeness(event), []), event["sequence"]) for event in events]
        ordered = sorted((when.pop(), sequence) for when, sequence in pending if when)
        self._times = [time for time, _ in ordered]
        self._reach = list(accumulate((sequence for _, sequence in ordered), max, initial=0))

    def before(self, time: float) -> int:
        return self._reach[bisect_left(self._times, time)]


def _likeness(event: Json) -> Likeness:
    return event["type"], event.get("order_id") or abs(event["change"])


def _transfer(effect: Effect, payers: dict[str, str]) -> tuple[str, Likeness] | None:
    """The payee, and what both parties' events look like."""
    body = effect.call.body or {}
    if effect.call.kind == "checkout" and effect.order_id:
        return "merchant:" + body["merchant"], ("order", effect.order_id)
    if effect.call.kind == "refund":
        return payers.get(body["order_id"], ""), ("refund", body["order_id"])
    if effect.call.kind == "top_up":
        return "shopper:" + body["shopper"], ("top_up", body["amount"])
    return None


class Accounts:
    """Each owner's progress through what must show at once, which is its own payments and the
    top-ups that were answered, and through all credits from others."""

    def __init__(self, history: History, books: Books, keys: Keys) -> None:
        # An earlier release answered a top-up before its credit had arrived.
        upgraded = max((r.end for r in history.rounds if r.name == "upgrade"), default=-math.inf)
        checkouts = (effect for effect in keys.effects if effect.call.kind == "checkout")
        payers = {str(effect.order_id): effect.call.caller for effect in checkouts}
        paid: dict[str, dict[Likeness, list[float]]] = defaultdict(lambda: defaultdict(list))
        got: dict[str, dict[Likeness, list[float]]] = defaultdict(lambda: defaultdict(list))
        for effect in keys.effects:
            if transfer := _transfer(effect, payers):
                payee, likeness = transfer
                paid[effect.call.caller][likeness].append(effect.known)
                got[payee][likeness].append(effect.known)
                if effect.call.kind == "top_up" and effect.sent > upgraded:
                    paid[payee][likeness].append(effect.answered)
        self.at_once = {owner: Progress(es, paid[owner]) for owner, es in books.events.items()}
        self.credits = {owner: Progress(es, got[owner]) for owner, es in books.events.items()}


def balances(history: History, books: Books, accounts: Accounts) -> list[Finding]:
    fresh = Finding("balances and feeds miss no acknowledged payment", "reads")
    settled = Finding("settlement within 1 s when healthy", "reads")
    reads = defaultdict(list)
    for call in history.calls:
        if call.succeeded and call.caller in accounts.at_once and _shows_the_end(call):
            reads[call.caller].append(call)
    for owner, calls in reads.items():
        latest = {balance: i for i, balance in enumerate(books.running_balances(owner))}
        for call in calls:
            read, result = call.attempts[-1], call.result()
            if call.kind == "account":
                position = latest.get(result["balance"], -1)
            else:
                position = cursor_of(call) + len(result["events"])
            needed = accounts.at_once[owner].before(read.sent)
            fresh.require(position >= needed, f"at event {position}, not {needed}", call)
            due = read.sent - SETTLEMENT_LIMIT_S
            if history.healthy(due, read.ended):
                arrived = position >= accounts.credits[owner].before(due)
                starved = not arrived and history.starved(due, read.ended)
                settled.require(arrived, "a credit is over 1 s late", call, starved=starved)
    return [fresh, settled]


def _shows_the_end(read: Call) -> bool:
    return read.kind == "account" or (read.kind == "events" and not read.result()["more"])
