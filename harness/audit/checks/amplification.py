"""What each tier was sent, over what the same window's organic requests need."""

from bisect import bisect_left
from collections import Counter
from math import ceil

from audit.checks.finding import Finding, count_between
from audit.checks.history import History
from audit.goodput import BASELINE_S, STEPS_PER_S
from audit.record import Call, Sample

LIMIT = 1.2
LEAST_ORGANIC_CALLS = 1000
# How long after a fault its nodes may still be reading what was sent to them during it.
BACKLOG_S = 1.0
_NOT_VISITING = {
    "pricing": (),
    "ledger": ("quote", "cart", "cart_add", "cart_remove", "price"),
    "store": ("quote",),
}


def at_the_gateways(history: History) -> Finding:
    """Binds the callers who follow docs/client.md. Their attempts count as they are sent."""
    finding = Finding("amplification at the gateways", "windows")
    ours = [call for call in history.organic if not call.stock]
    ratios = _gateway_ratios(history, ours)
    for ratio, start, end in sorted(ratios, reverse=True):
        starved = ratio > LIMIT and history.starved(start - 1, end)
        what = f"{ratio:.3f} from {start:.1f} to {end:.1f}"
        if ratio > LIMIT:
            what += f": {_kinds(ours, start, end)}"
        finding.require(ratio <= LIMIT, what, starved=starved)
    worst, raw = (
        max(r, default=[0])[0] for r in (ratios, _gateway_ratios(history, history.organic))
    )
    finding.note = f"worst {worst:.3f}; with foreign callers {raw:.3f}"
    return finding


def _kinds(calls: list[Call], start: float, end: float) -> dict[str, int]:
    def kind(call: Call, index: int) -> str:
        if index:
            return "booked" if "retry-ticket" in call.attempts[index - 1].headers else "unbooked"
        return "first, late to connect" if call.attempts[0].sent > call.planned + 0.1 else "first"

    sent = (
        (call, i) for call in calls for i, a in enumerate(call.attempts) if start <= a.sent < end
    )
    return dict(Counter(kind(*attempt) for attempt in sent))


def _gateway_ratios(history: History, calls: list[Call]) -> list[tuple[float, float, float]]:
    organic = [call.planned for call in calls]
    sent = sorted(attempt.sent for call in calls for attempt in call.attempts)
    warm = history.goodput.first_fault - BASELINE_S
    warm_per_s = count_between(organic, warm, warm + BASELINE_S) / BASELINE_S
    ratios = []
    for step in range(int(warm * STEPS_PER_S), int(history.run["stopped"] * STEPS_PER_S)):
        start = step / STEPS_PER_S
        enough = bisect_left(organic, start) + LEAST_ORGANIC_CALLS
        if enough < len(organic):
            end = max(start + 1, ceil(organic[enough] * STEPS_PER_S) / STEPS_PER_S)
            base = max(count_between(organic, start, end), warm_per_s * (end - start))
            ratios.append((count_between(sent, start, end) / base, start, end))
    return ratios


def amplification(history: History) -> Finding:
    finding = Finding("amplification behind the gateway", "windows")
    worst = {tier: _judge_tier(history, tier, finding) for tier in _NOT_VISITING}
    finding.note = "worst " + ", ".join(f"{tier} {ratio:.3f}" for tier, ratio in worst.items())
    return finding


def _judge_tier(history: History, tier: str, finding: Finding) -> float:
    # The audit's own closes are outside the counted traffic, so each is added to the base.
    organic = sorted(
        [call.planned for call in history.organic if call.kind not in _NOT_VISITING[tier]]
        + [a.sent for call in history.calls if call.kind == "early_close" for a in call.attempts]
    )
    worst = 0.0
    for index, first in enumerate(history.samples):
        for last in history.samples[index + 1 :]:
            # Counters are read at some time within a sample; the base covers all of that time.
            base = count_between(organic, first.start, last.end)
            if last.start - first.start >= 1 and base >= LEAST_ORGANIC_CALLS:
                if _counts_on_time(history, tier, first, last) and _alone(history, first, last):
                    ratio = (last.received.get(tier, 0) - first.received.get(tier, 0)) / base
                    worst = max(worst, ratio)
                    what = f"{tier}: {ratio:.3f} x {base} from {first.start:.1f} to {last.end:.1f}"
                    starved = ratio > LIMIT and history.starved(first.start - 1, last.end)
                    finding.require(ratio <= LIMIT, what, starved=starved)
                break
    return worst


def _alone(history: History, first: Sample, last: Sample) -> bool:
    """Ballast is traffic that the record does not have."""
    ballast = (fault for fault in history.faults if fault.kind == "ballast")
    return not any(fault.start <= last.end and first.start <= fault.end for fault in ballast)


def _counts_on_time(history: History, tier: str, first: Sample, last: Sample) -> bool:
    """The promise counts calls when they are sent, and a frozen or cut-off node counts late."""
    answering_again = set(first.silent) - set(last.silent)
    return not any(name.startswith(tier) for name in answering_again) and not any(
        fault.start <= first.end and first.start <= fault.end + BACKLOG_S and last.end >= fault.end
        for fault in history.faults
        if any(name.startswith(tier) for name in fault.nodes)
    )
