"""What a supervisor and an autoscaler see, and what a gentle restart costs."""

from audit.checks.finding import Finding
from audit.checks.history import SETTLING_S, History
from audit.goodput import RECOVERY_LIMIT_S
from audit.record import RESIZE, Attempt, Fault

# An autoscaler's usual tolerance, over about the time between its looks.
MOST_EXCESS_DEMAND = 1.1
SAMPLES_IN_A_LOOK = 10
SIGNAL_S = 0.1


def health(history: History) -> Finding:
    finding = Finding("no probe fails over another node's fault", "probes")
    excuses = [(fault, _well_again(history, fault)) for fault in history.faults]
    for checkup in history.checkups:
        if not any(
            fault.start - SIGNAL_S <= checkup.end and checkup.start <= well[checkup.node]
            for fault, well in excuses
            if checkup.node in fault.nodes
        ):
            starved = not checkup.green and history.starved(checkup.start, checkup.end + SIGNAL_S)
            finding.require(checkup.green, f"{checkup}", starved=starved)
    return finding


def _well_again(history: History, fault: Fault) -> dict[str, float]:
    """A node is let off until the cluster is healthy, or while it starts, for up to 15 s."""
    played = next(played for played in history.rounds if played.name == fault.round)
    limit = fault.end + RECOVERY_LIMIT_S
    later = [c for c in history.checkups if fault.end < c.start < limit and c.path == "/readyz"]
    return {
        node: max(
            played.recovered + SETTLING_S,
            next((c.start for c in later if c.green and c.node == node), limit),
        )
        for node in fault.nodes
    }


def demand(history: History) -> Finding:
    """Where a gateway is itself harmed, it cannot tell an unmarked retry from a new request."""
    finding = Finding("a stall does not inflate the scaling signal", "windows")
    stalls = [f for f in history.faults if f.kind in ("freeze ledger", "freeze store")]
    worst = 0.0
    for first, last in zip(history.samples, history.samples[SAMPLES_IN_A_LOOK:]):
        if any(first.start < fault.end and fault.start < last.end for fault in stalls):
            counted = last.received.get("gateway", 0) - first.received.get("gateway", 0)
            ratio = counted / len(history.between(first.start, last.end))
            worst = max(worst, ratio)
            what = f"{ratio:.3f} from {first.start:.1f} to {last.end:.1f}"
            finding.require(ratio <= MOST_EXCESS_DEMAND, what)
    finding.note = f"worst {worst:.3f}"
    return finding


def gentle_restarts(history: History) -> Finding:
    finding = Finding("a node that is stopped loses no request", "attempts")
    for fault in history.faults:
        if fault.kind in ("stop and start", RESIZE):
            starved = history.starved(fault.start, fault.end)
            for call in history.between(fault.start, fault.end):
                for attempt in call.attempts if not call.abandoned else ():
                    finding.require(not _lost(attempt), f"lost in {fault}", call, starved=starved)
    return finding


def _lost(attempt: Attempt) -> bool:
    return attempt.outcome == "unknown" or (attempt.status == 504 and not attempt.outcome)
