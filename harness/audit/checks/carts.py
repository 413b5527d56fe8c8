"""Every line of every cart that was read must hold what the applied edits allow."""

from collections import defaultdict

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.checks.keys import Effect, Keys
from audit.record import Attempt, Call


def carts(history: History, keys: Keys) -> Finding:
    finding = Finding("durable_once: carts", "lines read")
    edits: dict[str, dict[tuple[str, ...], list[Effect]]] = defaultdict(lambda: defaultdict(list))
    for effect in keys.effects:
        call = effect.call
        if call.kind == "cart_add" and call.body:
            edits[call.caller][call.body["merchant"], call.body["sku"]].append(effect)
        elif call.kind == "cart_remove":
            edits[call.caller][tuple(call.path.split("/")[-2:])].append(effect)
    in_doubt = {call.caller for call in keys.unresolved}
    for call in history.calls + history.final:
        if _shows_cart(call) and call.caller not in in_doubt:
            cart: dict[tuple[str, ...], int]
            cart = {(i["merchant"], i["sku"]): i["quantity"] for i in call.result()["items"]}
            for line in cart.keys() | edits[call.caller].keys():
                effects = edits[call.caller][line]
                least, most = _bounds(effects, call.attempts[-1])
                what = f"{line} should hold {least} to {most}"
                lines = [call, *(effect.call for effect in effects[-4:])]
                finding.require(least <= cart.get(line, 0) <= most, what, *lines)
    return finding


def _shows_cart(call: Call) -> bool:
    """A removal answers with the cart that is left; its replay shows an earlier time."""
    shows = call.kind in ("cart", "cart_remove") and call.succeeded
    return shows and "idempotent-replayed" not in call.attempts[-1].headers


def _bounds(effects: list[Effect], read: Attempt) -> tuple[int, int]:
    possible = [effect for effect in effects if effect.sent <= read.ended]
    removals = [effect for effect in possible if effect.call.kind == "cart_remove"]
    maybe_cleared_until = max((r.known for r in removals), default=-1.0)
    surely_cleared_until = max((r.sent for r in removals if r.known < read.sent), default=-1.0)
    least = most = 0
    for add in possible:
        if add.call.body:
            quantity = add.call.body["quantity"]
            least += quantity * (maybe_cleared_until < add.sent and add.known < read.sent)
            most += quantity * (add.known >= surely_cleared_until)
    return least, most
