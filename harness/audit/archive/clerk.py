"""One process that settles new keys, goes back to old ones, and in the end to every one."""

import collections
import json
import random
import time
import zlib
from collections.abc import Callable, Sequence
from multiprocessing.synchronize import Event
from typing import TypeVar

from audit.archive.counter import Counter
from audit.archive.writes import MERCHANTS, OPENING_CREDIT, Ask, Kind, Writes
from audit.checks.finding import Finding
from audit.goodput import ARRIVED, GOOD, Tally
from audit.load.hose import Answer
from audit.record import BUSY_STATUSES, Clock

BATCH = 400
RIVAL_SHARE = 0.1
PAUSE_S = 0.1
# A gateway admits what it once left unanswered only in proportion to other requests.
RETRIES_IN_A_BATCH = BATCH // 8
INSISTENCE_S = 120
SETTLEMENT_S = 2

_Item = TypeVar("_Item")


class Clerk:
    def __init__(self, name: str, seed: int, counter: Counter, clock: Clock, tally: Tally) -> None:
        self.fresh = Finding("old keys: a new key is decided afresh", "keys")
        self.replays = Finding("old keys: replays and rivals find the key", "answers")
        self.balances = Finding("old keys: each checkout is paid once", "balances read")
        self._counter, self._clock, self._tally = counter, clock, tally
        self._writes = Writes(name)
        self._random = random.Random(f"{seed} {name} clerk")
        self._issued = 0
        # When each key's result was first heard, and its checksum.
        self._results: dict[int, tuple[float, int]] = {}
        self._in_doubt: set[int] = set()

    def work(self, stop: Event) -> list[Finding]:
        self._insist(range(MERCHANTS), self._open_shops, self.fresh)
        while not stop.is_set():
            self._issued += BATCH // 2
            new = range(self._issued - BATCH // 2, self._issued)
            self._send([*new, *self._earlier(BATCH // 2)])
        self._insist(range(self._issued), self._send, self.replays)
        accounts = list(self._expected_balances().items())
        settled = self._clock.now() + SETTLEMENT_S
        while self._clock.now() < settled:
            self._send(self._earlier(BATCH))
        self._insist(accounts, self._read_balances, self.balances)
        return [self.fresh, self.replays, self.balances]

    def _earlier(self, count: int) -> list[int]:
        """Half are of any age. The rest favour young keys, which are on their way to the disk."""
        draw, issued = self._random.random, self._issued
        ages = [issued * draw() if i % 2 else issued ** draw() for i in range(count)]
        return [max(0, issued - 1 - int(age)) for age in ages]

    def _insist(
        self, items: Sequence[_Item], send: Callable[[list[_Item]], list[_Item]], finding: Finding
    ) -> None:
        """`send` returns the items that got no definite answer."""
        batches = (list(items[at : at + BATCH]) for at in range(0, len(items), BATCH))
        left = collections.deque(item for batch in batches for item in send(batch))
        give_up = self._clock.now() + INSISTENCE_S
        while left and self._clock.now() < give_up:
            again = [left.popleft() for _ in range(min(len(left), RETRIES_IN_A_BATCH))]
            company = self._random.choices(items, k=BATCH - len(again))
            left.extend(set(send(again + company)).intersection(again))
        finding.cases += [f"{item} was not answered in {INSISTENCE_S} s" for item in left]

    def _exchange(self, asks: list[Ask]) -> list[Answer | None]:
        answers = self._counter.exchange(asks)
        now = self._clock.now()
        definite = sum(map(_definite, answers))
        self._tally.add(ARRIVED, "checkout", now, len(asks))
        self._tally.add(GOOD, "checkout", now, definite)
        if definite < len(asks) / 2:
            time.sleep(PAUSE_S)
        return answers

    def _open_shops(self, numbers: list[int]) -> list[int]:
        answers = self._exchange([self._writes.opening(number) for number in numbers])
        return [number for number, answer in zip(numbers, answers) if not _definite(answer)]

    def _send(self, numbers: list[int]) -> list[int]:
        numbers = list(dict.fromkeys(numbers))
        asks = [self._ask(number) for number in numbers]
        unanswered = []
        for number, ask, answer in zip(numbers, asks, self._exchange(asks)):
            if answer and _definite(answer):
                self._judge(number, ask, answer)
                continue
            unanswered.append(number)
            if not answer or answer.head.get("outcome") != "refused":
                self._in_doubt.add(number)
        return unanswered

    def _ask(self, number: int) -> Ask:
        rival = number in self._results and self._random.random() < RIVAL_SHARE
        return self._writes.rival(number) if rival else self._writes.deciding(number)

    def _judge(self, number: int, ask: Ask, answer: Answer) -> None:
        right, checksum = answer.status == ask.status, zlib.crc32(answer.body)
        replayed = answer.head.get("idempotent-replayed") == "true"
        if number not in self._results:
            self._results[number] = self._clock.now(), checksum
            right = right and (not replayed or number in self._in_doubt)
            self.fresh.require(right, "a first answer is wrong", self._clock.now(), ask, answer)
            return
        heard, first_checksum = self._results[number]
        if ask.status not in (410, 422):
            closing = self._writes.kind(number) == Kind.CLOSE
            right = right and checksum == first_checksum and (replayed or closing)
        self.replays.require(right, "first heard, and now", (heard, self._clock.now()), ask, answer)

    def _expected_balances(self) -> dict[str, int]:
        writes, changes = self._writes, collections.Counter[str]()
        for number in range(self._issued):
            paid = writes.kind(number) == Kind.CHECKOUT
            changes[writes.shopper(number)] -= paid
            changes[writes.merchant(number)] += paid
        return {p: n + OPENING_CREDIT * p.startswith("shopper:") for p, n in changes.items()}

    def _read_balances(self, accounts: list[tuple[str, int]]) -> list[tuple[str, int]]:
        asks = [Ask(party, "GET", "/v1/account", "", "", 200) for party, _ in accounts]
        unanswered = []
        for (party, balance), answer in zip(accounts, self._exchange(asks)):
            if answer and _definite(answer):
                right = json.loads(answer.body).get("balance") == balance
                self.balances.require(right, f"{party} should have {balance}", answer)
            else:
                unanswered.append((party, balance))
        return unanswered


def _definite(answer: Answer | None) -> bool:
    return answer is not None and answer.status not in BUSY_STATUSES
