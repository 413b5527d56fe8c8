"""A decline is final, so one without cause is a wrong answer."""

from collections import Counter
from itertools import accumulate

from audit.checks.balances import Accounts
from audit.checks.books import Books
from audit.checks.finding import Finding
from audit.checks.history import History


def declines(history: History, books: Books, accounts: Accounts) -> Finding:
    finding = Finding("declines have a cause", "declined checkouts and refunds")
    left: Counter[str] = Counter()
    for owner, events in books.events.items():
        for event in events if owner.startswith("merchant:") else ():
            left[event["order_id"]] += event["change"]
    lowest_from = {
        owner: list(accumulate(reversed(books.running_balances(owner)), min))[::-1]
        for owner in accounts.at_once
    }
    for call in history.calls:
        answer, body = call.answer, call.body or {}
        if not answer or call.caller not in lowest_from:
            continue
        if call.kind == "checkout" and answer.status == 402:
            replayed = "idempotent-replayed" in answer.headers
            since = 0 if replayed else accounts.at_once[call.caller].before(answer.sent)
            lowest = lowest_from[call.caller][since]
            finding.require(lowest < body["expected_total"], f"there was always {lowest}", call)
        elif call.kind == "refund" and answer.status == 409:
            unrefunded = left[body["order_id"]]
            finding.require(unrefunded < body["amount"], f"{unrefunded} is still left", call)
    return finding
