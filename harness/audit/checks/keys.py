"""Works out the fate of every key, and requires that all answers about it agree."""

import math
from collections import defaultdict
from dataclasses import dataclass

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.load.devices import INSISTENCE_S
from audit.record import WRITES, Attempt, Call

KEY_QUERIES = ("look_up", "close", "early_close")
CLOSE_LIMIT_S = 15


@dataclass
class Effect:
    """An applied write. It took effect after `sent`, and had done so by `known`.

    `answered` is when the write itself was first answered 2xx, if ever."""

    call: Call
    attempt: Attempt
    known: float
    answered: float
    order_id: str | None

    @property
    def sent(self) -> float:
        return self.attempt.sent


class Keys:
    def __init__(self, history: History) -> None:
        self.once = Finding("durable_once: keys", "answers about settled keys")
        self.final = Finding("refusal_final", "keys")
        self.replays = Finding("replays and reused keys", "answers")
        self.effects: list[Effect] = []
        self.without_effect: list[Call] = []
        self.unresolved: list[Call] = []
        by_key = defaultdict(list)
        for call in history.calls + history.final:
            if call.kind in WRITES or call.kind in KEY_QUERIES:
                by_key[call.caller, call.key or call.path.split("/")[3]].append(call)
        for calls in by_key.values():
            self._judge(calls)
        writes = [a for c in history.calls if c.kind in WRITES for a in c.attempts]
        refused, unknown = (sum(a.outcome == o for a in writes) for o in ("refused", "unknown"))
        self.final.note = f"{refused:,} attempts refused, {unknown / len(writes):.1%} unknown"

    def _judge(self, calls: list[Call]) -> None:
        writes = [call for call in calls if call.kind in WRITES]
        told = [(call, call.answer, _state(call)) for call in calls if call.answer]
        settled = [(c, a, state) for c, a, state in told if state in ("applied", "not_applied")]
        if not settled:
            if any(a.outcome == "unknown" for call in writes for a in call.attempts):
                self.unresolved += writes
            else:
                self.final.checked += 1
                self.without_effect += writes
            return
        states = {state for _, _, state in settled}
        known = min(answer.ended for _, answer, _ in settled)
        results = [(c, a, a.json()) for c, a, _ in settled if a.status != 410]
        deciders = {result["request_id"] for _, _, result in results}
        attempts = [(c, a) for c in calls for a in c.attempts if a.id in deciders]
        self.once.require(
            len(attempts) == len(deciders) <= 1, "decided twice, or by nobody", *calls
        )
        for _, answer, state in told:
            if answer.sent > known:
                self.once.require(state != "open", "a settled key is open again", *calls)
        refused = any(attempt.outcome == "refused" for _, attempt in attempts)
        self.final.require(len(states) == 1 and not refused, "a refusal was not final", *calls)
        if attempts:
            self._judge_replays(calls, attempts[0][0], attempts[0][1])
        if "applied" in states and attempts:
            order_id = next((r["order_id"] for _, _, r in results if "order_id" in r), None)
            answered = min((a.ended for c, a, _ in settled if c.kind in WRITES), default=math.inf)
            self.effects.append(Effect(*attempts[0], known, answered, order_id))
        else:
            self.without_effect += writes

    def _judge_replays(self, calls: list[Call], winner: Call, decider: Attempt) -> None:
        first = None
        for call in calls:
            answer = call.answer
            if call.kind not in WRITES or not answer:
                continue
            same = (call.path, call.body) == (winner.path, winner.body)
            if winner.kind in KEY_QUERIES:
                self.replays.require(answer.status == 410, "a closed key was not 410", *calls)
            elif not same:
                self.replays.require(answer.status == 422, "another body was not 422", *calls)
            elif answer.id != decider.id or len(calls) > 1:
                first = first or answer
                marked = answer.headers.get("idempotent-replayed") == "true"
                alike = (answer.status, answer.body) == (first.status, first.body)
                right = answer.settles and alike and marked == (answer.id != decider.id)
                self.replays.require(right, "a replay differs", *calls)


def _state(call: Call) -> str:
    if call.kind in KEY_QUERIES and call.succeeded:
        return str(call.result()["state"])
    return call.attempts[-1].outcome


def closing(history: History) -> Finding:
    """These callers wait as long as they are told to. Only time between the rounds counts."""
    finding = Finding("refusal_final: closing within 15 s", "closes")
    early = [call for call in history.calls if call.kind == "early_close"]
    slowest_s = 0.0
    for call in early + [call for call in history.final if call.kind == "close"]:
        ended = call.answer.ended if call.answer else call.planned + INSISTENCE_S
        overlaps = (min(ended, r.end) - max(call.planned, r.start) for r in history.rounds)
        took_s = ended - call.planned - sum(overlap for overlap in overlaps if overlap > 0)
        took_s = max([took_s, *(_put_off_s(history, attempt) for attempt in call.attempts)])
        slowest_s = max(slowest_s, took_s)
        in_time = call.answer and took_s <= CLOSE_LIMIT_S
        hints = [attempt.headers.get("retry-after-ms") for attempt in call.attempts[:-1]]
        what = f"took {took_s:.1f} s, with hints of {hints} ms"
        finding.require(in_time and _state(call) != "open", what, call)
    finding.note = f"slowest {slowest_s:.1f} s"
    return finding


def _put_off_s(history: History, attempt: Attempt) -> float:
    """How far past the end of its own round a hint points. A later round is no excuse for it."""
    ends = (r.end for r in history.rounds if r.start <= attempt.ended <= r.end)
    due = attempt.ended + int(attempt.headers.get("retry-after-ms", 0)) / 1000
    return due - next(ends, attempt.ended)
