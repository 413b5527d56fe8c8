"""Calls that each tier received, over those that the same window's organic requests need."""

from bisect import bisect_left

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.record import Sample

LIMIT = 1.2
LEAST_ORGANIC_CALLS = 1000
# How long after a fault its nodes may still be reading what was sent to them during it.
BACKLOG_S = 1.0
_NOT_VISITING = {
    "pricing": (),
    "ledger": ("quote", "cart", "cart_add", "cart_remove", "price"),
    "store": ("quote",),
}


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
            base = bisect_left(organic, last.end) - bisect_left(organic, first.start)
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
