"""What can be seen of `no_expired_work` from outside: writes that decide a key too late."""

from audit.checks.finding import Finding
from audit.checks.history import LONGEST_CALL_S, History
from audit.checks.keys import Keys
from audit.record import WRITES, Attempt, Call, Fault

ALLOWANCE_S = 0.005


def deadlines(history: History, keys: Keys) -> Finding:
    """An attempt that spends its whole life in front of a frozen tier must have no effect."""
    finding = Finding("no_expired_work: writes", "attempts that expired at a frozen tier")
    applied = {effect.attempt.id for effect in keys.effects}
    for fault in history.faults:
        if not fault.kind.startswith("freeze"):
            continue
        for call in history.between(fault.start - LONGEST_CALL_S, fault.end):
            for attempt in call.attempts if call.kind in WRITES else ():
                expires = attempt.sent + attempt.deadline_s + ALLOWANCE_S
                within = fault.start + ALLOWANCE_S < attempt.sent and expires < fault.end
                if within and blocks(fault, call, attempt):
                    finding.require(attempt.id not in applied, f"applied after {fault}", call)
    return finding


def blocks(fault: Fault, call: Call, attempt: Attempt) -> bool:
    if fault.kind == "freeze ledger":
        return call.kind in ("checkout", "refund", "top_up")
    return fault.kind in ("freeze pricing", "freeze store") or attempt.gateway in fault.nodes
