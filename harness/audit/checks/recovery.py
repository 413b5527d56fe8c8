"""Goodput comes back in time, and until then refusals are quick."""

from audit.checks.finding import Finding, percentile
from audit.checks.history import LONGEST_CALL_S, History, PlayedRound
from audit.goodput import ALL, CHECKOUTS, RECOVERY_LIMIT_S
from audit.record import BUSY_STATUSES, Attempt

REFUSAL_P99_LIMIT_S = 0.1
# A p99 of fewer refusals is just their maximum.
LEAST_REFUSALS = 100
# The load asks for some things that are rightly refused, such as a key with another body.
LEAST_WARM_SHARE = 0.95
LEAST_SPARED_SHARE = 0.99
_LEDGERLESS = ("quote", "cart_add", "cart_remove")


def recovery(history: History) -> list[Finding]:
    back = Finding("recovery within 15 s", "rounds")
    quick = Finding("recovery: refusal p99 at most 100 ms", "rounds")
    warm = min(history.goodput.baseline(traffic) for traffic in (ALL, CHECKOUTS))
    if warm < LEAST_WARM_SHARE:
        back.doubts.append(f"only {warm:.1%} of answers were good before the first fault")
    for played in history.rounds:
        took_s = played.recovery_s
        in_time = took_s is not None and took_s <= RECOVERY_LIMIT_S
        starved = history.starved(played.end, played.end + RECOVERY_LIMIT_S)
        back.require(in_time, f"{played}", _shares(history, played), starved=starved)
        latencies = refusal_latencies(history, played)
        if len(latencies) >= LEAST_REFUSALS:
            p99_s = percentile(latencies, 0.99)
            starved = history.starved(played.start, played.recovered)
            what = f"{played.name}: {p99_s * 1000:.0f} ms over {len(latencies)} refusals"
            slowest = max(refusals(history, played), key=lambda a: _latency_s(history, a))
            quick.require(p99_s <= REFUSAL_P99_LIMIT_S, what, slowest, starved=starved)
    return [back, quick]


def spared_by_the_ledger(history: History) -> Finding:
    finding = Finding("a stalled ledger costs no quote or cart edit", "stalls")
    for fault in history.faults:
        if fault.kind == "freeze ledger":
            calls = [c for c in history.between(fault.start, fault.end) if c.kind in _LEDGERLESS]
            turned_away = [c for c in calls if any(a.status in BUSY_STATUSES for a in c.attempts)]
            spared = len(turned_away) <= (1 - LEAST_SPARED_SHARE) * len(calls)
            what = f"{len(turned_away)} of {len(calls)} were turned away in {fault.round}"
            starved = history.starved(fault.start, fault.end)
            finding.require(spared, what, *turned_away[:2], starved=starved)
    return finding


def _shares(history: History, played: PlayedRound) -> str:
    first = int(played.end * 10)
    shares = (history.goodput.share(ALL, step) for step in range(first, first + 250, 10))
    return "good share in each second: " + " ".join(f"{share:.2f}" for share in shares)


def refusal_latencies(history: History, played: PlayedRound) -> list[float]:
    return [_latency_s(history, attempt) for attempt in refusals(history, played)]


def _latency_s(history: History, attempt: Attempt) -> float:
    return attempt.ended - attempt.sent - _out_of_reach_s(history, attempt)


def refusals(history: History, played: PlayedRound) -> list[Attempt]:
    return [
        attempt
        for call in history.between(played.start - LONGEST_CALL_S, played.recovered)
        for attempt in call.attempts
        if played.start <= attempt.sent <= played.recovered and _is_refusal(attempt)
    ]


def _is_refusal(attempt: Attempt) -> bool:
    if attempt.outcome:
        return attempt.outcome == "refused" and attempt.status in BUSY_STATUSES
    return attempt.status in (429, 503)


def _out_of_reach_s(history: History, attempt: Attempt) -> float:
    met = [f for f in history.faults if attempt.gateway in f.nodes]
    met = [f for f in met if f.start < attempt.ended and attempt.sent < f.end]
    # After a cut, it is TCP that decides when the request arrives.
    ends = [attempt.ended if f.kind == "cut from clients" else f.end for f in met]
    return sum(min(end, attempt.ended) - max(f.start, attempt.sent) for f, end in zip(met, ends))
