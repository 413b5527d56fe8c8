"""Callers who can wait are served after a stall, and those who come when told are let in."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from audit.checks.deadlines import blocks
from audit.checks.finding import Finding, percentile
from audit.checks.history import History, PlayedRound
from audit.checks.keys import Keys
from audit.checks.recovery import REFUSAL_P99_LIMIT_S
from audit.record import SILENT, WAITS_OVER_S, WRITES, Attempt, Call, Fault, Manner

# A backlog takes this many times its stall to clear.
CLEARING = 7
LEAST_SERVED = 0.99
# Nobody waits much longer than the stall.
MOST_WAIT = 1.25
LEAST_LET_IN = 0.9
# A gateway takes a moment to notice a stall, and then goes on sending a few requests as probes.
NOTICING_S = 1.0
MOST_PROBES = 0.05
HANGING_UP_S = 0.2
LEAST_CASES = 30
_TIER_STALLS = ("freeze pricing", "freeze ledger", "freeze store")


def _stalled(history: History, fault: Fault) -> Iterator[tuple[Call, Attempt]]:
    """The first attempts of writes that could have waited for the frozen tier."""
    for call in history.between(fault.start, fault.end):
        for attempt in call.attempts[:1] if call.kind in WRITES else ():
            if attempt.deadline_s > WAITS_OVER_S and blocks(fault, call, attempt):
                yield call, attempt


def _alone(history: History, fault: Fault) -> bool:
    """A later fault of the same round can cut the waiting short."""
    return fault.kind in _TIER_STALLS and sum(f.round == fault.round for f in history.faults) == 1


def _queue_s(history: History, time: float) -> float:
    """The queue is no longer than the recent faults. A deadline must cover it as well."""
    recent = (f for f in history.faults if f.start < time)
    spans = ((min(f.end, time) - f.start, time - f.end) for f in recent)
    return sum(length for length, ago in spans if ago < CLEARING * length)


def _covers_queue(history: History, attempt: Attempt) -> bool:
    return attempt.deadline_s > WAITS_OVER_S + _queue_s(history, attempt.sent)


def served_after_waiting(
    history: History, counts: Callable[[History, Attempt], bool] = _covers_queue
) -> Finding:
    finding = Finding("a long deadline outlasts a stall", "shares and waits")
    shares = []
    for fault in (fault for fault in history.faults if _alone(history, fault)):
        waiters = [
            (call, attempt)
            for call, attempt in _stalled(history, fault)
            if not call.abandoned and counts(history, attempt)
        ]
        if len(waiters) >= LEAST_CASES:
            unserved = [call for call, attempt in waiters if not attempt.definite]
            shares.append(1 - len(unserved) / len(waiters))
            what = f"{len(unserved)} of {len(waiters)} were not served in {fault.round}"
            starved = history.starved(fault.start, fault.end + WAITS_OVER_S)
            finding.require(shares[-1] >= LEAST_SERVED, what, *unserved[:3], starved=starved)
            wait_s = percentile([a.ended - a.sent for _, a in waiters], LEAST_SERVED)
            limit_s = MOST_WAIT * _queue_s(history, fault.end) + NOTICING_S
            what = f"waits had a p99 of {wait_s:.1f} s in {fault.round}, not {limit_s:.1f} s"
            finding.require(wait_s <= limit_s, what, starved=starved)
    finding.note = f"at least {min(shares):.1%} served" if shares else ""
    return finding


def served_or_told(history: History) -> Finding:
    """The others, whose deadline may not cover the queue, must not wait for nothing."""
    finding = Finding("a deadline too short for the queue is served or refused fast", "stalls")
    for fault in (fault for fault in history.faults if _alone(history, fault)):
        doubtful = [
            (call, attempt)
            for call, attempt in _stalled(history, fault)
            if not call.abandoned and not _covers_queue(history, attempt)
        ]
        if len(doubtful) >= LEAST_CASES:
            let_down = [call for call, a in doubtful if not a.definite and not _told_at_once(a)]
            what = f"{len(let_down)} of {len(doubtful)} waited for nothing in {fault.round}"
            starved = history.starved(fault.start, fault.end + WAITS_OVER_S)
            held = 1 - len(let_down) / len(doubtful) >= LEAST_SERVED
            finding.require(held, what, *let_down[:3], starved=starved)
    return finding


def _told_at_once(attempt: Attempt) -> bool:
    return attempt.outcome == "refused" and attempt.ended - attempt.sent <= REFUSAL_P99_LIMIT_S


def hang_ups(history: History, keys: Keys) -> Finding:
    finding = Finding("a caller who hangs up leaves the queue", "stalls")
    applied = {effect.attempt.id for effect in keys.effects}
    notes = []
    for fault in (fault for fault in history.faults if fault.kind in _TIER_STALLS):
        gone = [
            call
            for call, attempt in _stalled(history, fault)
            if call.manner == Manner.LEAVING and attempt.status == SILENT
            if fault.start + NOTICING_S < attempt.sent and attempt.ended + HANGING_UP_S < fault.end
        ]
        if len(gone) >= LEAST_CASES:
            served = [call for call in gone if call.attempts[0].id in applied]
            notes.append(f"{len(served)} of {len(gone)}")
            what = f"{notes[-1]} were applied all the same in {fault.round}"
            finding.require(len(served) <= MOST_PROBES * len(gone), what, *served[:3])
    finding.note = "applied: " + ", ".join(notes) if notes else ""
    return finding


def booked_returns(history: History) -> list[Finding]:
    return [
        _let_in(history, Manner.POLITE, "a ticket is good where it was given"),
        _let_in(history, Manner.ROAMING, "a ticket is good at any gateway"),
        _let_in(history, Manner.OBEDIENT, "a caller who comes when told needs no ticket"),
    ]


def _let_in(history: History, manner: Manner, promise: str) -> Finding:
    finding = Finding(promise, "rounds")
    returns: dict[str, list[tuple[Call, Attempt]]] = defaultdict(list)
    for call in (call for call in history.organic if call.manner == manner):
        for refusal, retry in pairwise(call.attempts):
            counts = manner != Manner.ROAMING or retry.gateway != refusal.gateway
            if "retry-ticket" in refusal.headers and counts:
                if played := _booking_round(history, refusal, retry):
                    returns[played.name].append((call, retry))
    shares = []
    for name, tries in returns.items():
        if len(tries) >= LEAST_CASES:
            turned_away = [call for call, retry in tries if not retry.definite]
            shares.append(1 - len(turned_away) / len(tries))
            what = f"{len(turned_away)} of {len(tries)} were turned away after {name}"
            sent = [retry.sent for _, retry in tries]
            starved = history.starved(min(sent), max(sent))
            finding.require(shares[-1] >= LEAST_LET_IN, what, *turned_away[:3], starved=starved)
    finding.note = f"at least {min(shares):.1%} let in" if shares else ""
    return finding


def _booking_round(history: History, refusal: Attempt, retry: Attempt) -> PlayedRound | None:
    """Only if the caller returns to a healthy cluster before the next round begins."""
    begun = [played for played in history.rounds if played.start <= retry.sent]
    if not begun or refusal.ended < begun[-1].start or not history.healthy(retry.sent, retry.ended):
        return None
    return begun[-1]
