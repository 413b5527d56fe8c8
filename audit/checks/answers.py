"""The form of every answer: its status, outcome, hints and problem document."""

from audit.checks.finding import Finding
from audit.checks.history import History
from audit.record import BUSY_STATUSES, SILENT, WRITES, Attempt, read_lines

_OUTCOMES = {200: {"applied"}, 201: {"applied"}, 429: {"refused"}}
_OUTCOMES |= {status: {"not_applied"} for status in (402, 409, 410)}
_OUTCOMES |= {status: {"refused", "unknown"} for status in (503, 504)}

# What the load's requests, which are all well formed, can be answered apart from being busy.
_STATUSES = {
    "checkout": {201, 402, 409, 410, 422},
    "refund": {201, 409, 410},
    "top_up": {201, 410},
    "cart_add": {200, 410},
    "cart_remove": {200, 410},
    "price": {200, 410},
}
_CODES = {
    402: {"insufficient_funds"},
    409: {"total_differs", "refund_exceeds_payment"},
    410: {"key_closed"},
    422: {"key_reused"},
    429: {"unfair", "retry_budget"},
    503: {"overloaded", "stalled", "unavailable", "order_not_settled"},
    504: {"expired"},
}


def answers(history: History) -> list[Finding]:
    form = Finding("answers: status, Outcome and problem document", "answers")
    hints = Finding("hints on every 429, 503 and 504", "answers")
    for call in history.calls + history.final:
        for attempt in call.attempts:
            if attempt.status == SILENT:
                continue
            fits = attempt.status in _STATUSES.get(call.kind, {200}) | BUSY_STATUSES
            if call.kind in WRITES:
                fits = fits and attempt.outcome in _OUTCOMES.get(attempt.status, {"refused"})
            echoed = attempt.headers.get("x-request-id") == attempt.id
            form.require(fits and echoed and _documented(attempt), "a wrong answer", call)
            if attempt.status in BUSY_STATUSES:
                hints.require(_hinted(attempt), "no hint", call, attempt.headers)
    return [form, hints]


def _documented(attempt: Attempt) -> bool:
    if attempt.status < 400:
        return True
    problem = attempt.json()
    return (
        attempt.headers.get("content-type") == "application/problem+json"
        and problem["status"] == attempt.status
        and problem["code"] in _CODES.get(attempt.status, ())
    )


def _hinted(attempt: Attempt) -> bool:
    seconds, millis = (attempt.headers.get(h, "") for h in ("retry-after", "retry-after-ms"))
    return seconds.isdigit() and int(seconds) >= 1 and millis.isdigit()


def probes(history: History) -> list[Finding]:
    findings = {
        "bad_input": Finding("bad input and limits", "requests"),
        "isolation": Finding("a caller sees and spends only its own", "requests"),
    }
    for probe in read_lines(history.folder / "probes.jsonl"):
        lines = f"expected {probe['expected']}", f"got {probe['got']}"
        findings[probe["topic"]].require(probe["held"], probe["request"], *lines)
    return list(findings.values())
