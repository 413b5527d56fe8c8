"""Every quote, charge and declined total must come from a price that was recent enough."""

from collections import defaultdict

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.checks.keys import Effect, Keys
from audit.load.requests import VOLATILE, bare, stable_total
from audit.record import Call

NEVER_USED_AFTER_S = 30
HEALTHY_LIMIT_S = 1


class _Prices:
    def __init__(self, history: History, keys: Keys) -> None:
        self._history = history
        self.right = Finding("prices: right, and never over 30 s out of date", "totals")
        self.quick = Finding("prices: a change is used within 1 s when healthy", "totals")
        self.at_once = Finding("prices: usable at once", "declines and new products")
        self.oldest_s = 0.0
        changes = defaultdict(list)
        for effect in keys.effects:
            if effect.call.path == f"/v1/products/{VOLATILE}":
                changes[bare(effect.call.caller)].append(effect)
        self._replaced = {
            (merchant, (effect.call.body or {})["price"]): _replaced_by(effect, effects)
            for merchant, effects in changes.items()
            for effect in effects
        }

    def used(self, call: Call, sent: float, total: int, declined: bool = False) -> None:
        body = call.body or {}
        price = total - stable_total(body["items"])
        if body["items"][-1]["sku"] != VOLATILE:
            self.right.require(price == 0, "a wrong total", call)
            return
        replaced = self._replaced.get((body["merchant"], price))
        if replaced is None:
            self.right.require(False, f"nobody set the price {price}", call)
            return
        age_s = sent - replaced
        what = f"the price {price} was replaced by {replaced:.3f}"
        self.oldest_s = max(self.oldest_s, age_s)
        self.right.require(age_s <= NEVER_USED_AFTER_S, what, call)
        if declined:
            self.at_once.require(age_s <= 0, what, call)
        if self._history.healthy(sent - HEALTHY_LIMIT_S, sent):
            self.quick.require(age_s <= HEALTHY_LIMIT_S, what, call)


def _replaced_by(change: Effect, changes: list[Effect]) -> float:
    return min((c.known for c in changes if c.sent > change.known), default=float("inf"))


def prices(history: History, keys: Keys) -> list[Finding]:
    judge = _Prices(history, keys)
    for effect in keys.effects:
        if effect.call.kind == "checkout" and effect.call.body:
            judge.used(effect.call, effect.sent, effect.call.body["expected_total"])
    for call in history.calls:
        answer = call.answer
        if not answer or not call.body:
            continue
        if call.kind == "quote" and call.body["items"][0]["sku"].startswith("new"):
            judge.at_once.require(call.succeeded, "a new product is unknown", call)
        elif call.kind == "quote" and call.succeeded:
            judge.used(call, answer.sent, answer.json()["total"])
        elif call.kind == "checkout" and answer.status in (201, 409):
            total = answer.json()["total"]
            accepted = total == call.body["expected_total"]
            judge.right.require(accepted == (answer.status == 201), "a wrong status", call)
            if not accepted and "idempotent-replayed" not in answer.headers:
                judge.used(call, answer.sent, total, declined=True)
    judge.right.note = f"the oldest had been replaced for {judge.oldest_s:.1f} s"
    return [judge.right, judge.quick, judge.at_once]
