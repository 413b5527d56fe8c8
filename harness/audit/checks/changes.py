"""A change of shape is no fault: goodput holds through it, unless a fault is done meanwhile."""

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.goodput import ALL, CHECKOUTS, RECOVERY_LIMIT_S, STEPS_PER_S
from audit.record import CHANGE, RESIZE

LEAST_SHARE = 0.9


def steady_through_changes(history: History) -> Finding:
    finding = Finding("goodput stays at 90% through a change", "changes")
    harms = [fault for fault in history.faults if fault.kind not in (CHANGE, RESIZE, "backup")]
    lowest: list[float] = []
    for change in (fault for fault in history.faults if fault.kind in (CHANGE, RESIZE)):
        windows = [
            (_share(history, step), start)
            for step in range(int(change.start * STEPS_PER_S), int(change.end * STEPS_PER_S) + 1)
            for start in [step / STEPS_PER_S]
            if not any(f.start - 1 <= start <= f.end + RECOVERY_LIMIT_S for f in harms)
        ]
        if windows:
            share, start = min(windows)
            lowest.append(share)
            what = f"{share:.1%} in the second from {start:.1f}, in {change.round}"
            failed = [c for c in history.between(start, start + 1) if len(c.attempts) > 1]
            starved = history.starved(start - 1, start + 1)
            finding.require(share >= LEAST_SHARE, what, *failed[:2], starved=starved)
    finding.note = f"lowest {min(lowest):.1%}" if lowest else ""
    return finding


def _share(history: History, step: int) -> float:
    goodput = history.goodput
    return min(goodput.share(kind, step) / goodput.baseline(kind) for kind in (ALL, CHECKOUTS))
