"""One process of load: opens its market, trades until told to stop, and reads everything back."""

import asyncio
import gc
import json
import os
import random
from collections import Counter
from collections.abc import Awaitable, Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any, TextIO

from audit.cluster import Listing, Node
from audit.goodput import ARRIVED, GOOD, Tally
from audit.load import requests
from audit.load.callers import Callers
from audit.load.devices import INSISTENCE_S, Devices
from audit.load.http1 import Http1
from audit.load.http2 import Http2
from audit.load.market import Market
from audit.load.polite import PoliteCall
from audit.load.wire import Gateway
from audit.record import GATEWAYS, WRITES, Call, Clock, Manner

ABANDONED_SHARE = 0.01
FOLLOW_PAUSE_S = 0.2
MOST_EARLY_CLOSES = 5
READERS = 16


@dataclass
class Assignment:
    name: str
    seed: int
    rate_per_s: float
    callers: Callers
    http2: bool
    cluster: Listing
    clock: Clock
    out: Path
    tally: Tally
    trading: Event
    stop: Event
    # While it is set, each settled write is put by to be sent again at the end.
    keeps_replays: Event


def work(job: Assignment) -> None:
    # A collection would stall the loop, and be taken for the cluster's latency.
    gc.disable()
    # Nor should JVMs that are starting keep it from its CPU. Linux may share CPUs by session.
    os.setsid()
    with suppress(PermissionError):
        os.nice(-10)
    with (job.out / f"calls-{job.name}.jsonl").open("w") as calls:
        with (job.out / f"final-{job.name}.jsonl").open("w") as final:
            asyncio.run(_Worker(job, calls, final).run())


class _Worker:
    def __init__(self, job: Assignment, calls: TextIO, final: TextIO) -> None:
        self._job, self._calls, self._final = job, calls, final
        gateways = list(map(self._gateway, job.cluster.tier("gateway")))
        self._devices = Devices(job.name, gateways, job.cluster.token_key, job.clock, job.seed)
        self._market = Market(job.name, job.seed, self._send)
        self._random = random.Random(f"{job.seed} {job.name} callers")
        self._keys_used: Counter[str] = Counter()
        self._last_word: list[Call] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self._early_closes = 0
        self._late_s = 0.0
        self._insistence_s = INSISTENCE_S

    def _gateway(self, node: Node) -> Gateway:
        return (Http2 if self._job.http2 else Http1)(node, self._job.clock)

    async def run(self) -> None:
        opening = [self._keyed(call) for call in self._market.opening()]
        await _in_parallel(self._insist(call, self._calls) for call in opening)
        self._job.trading.set()
        if self._job.callers.varied:
            for party in (self._market.merchants[0], self._market.shoppers[0]):
                self._spawn(self._follow(party))
        self._spawn(self._follow_gateways())
        await self._trade()
        await _in_parallel(self._insist(call, self._final) for call in self._last_word)
        await asyncio.sleep(2)
        market = self._market
        parties = [market.operator, *market.merchants, *market.shoppers]
        await _in_parallel(map(self._read_back, parties))

    async def _trade(self) -> None:
        arrivals = random.Random(f"{self._job.seed} {self._job.name} arrivals")
        due = self._job.clock.now()
        while not self._job.stop.is_set():
            await asyncio.sleep(max(0.001, due - self._job.clock.now()))
            now = self._job.clock.now()
            self._late_s = round(max(0.0, now - due), 4)
            while due <= now:
                self._spawn(self._market.wish())
                due += arrivals.expovariate(self._job.rate_per_s)
        self._devices.going_home.set()
        while self._tasks:
            await asyncio.gather(*self._tasks)

    async def _follow(self, party: str) -> None:
        """Polls a feed from its last cursor, through every fault."""
        query = ""
        while not self._devices.going_home.is_set():
            page = await self._send(requests.read(party, "events", query))
            if page.succeeded:
                query = f"?after={page.result()['next']}"
            await asyncio.sleep(FOLLOW_PAUSE_S)

    async def _follow_gateways(self) -> None:
        directory, model = self._job.out / GATEWAYS, self._job.cluster.tier("gateway")[0]
        while await self._devices.wait(1):
            if directory.exists():
                known = {gateway.url.geturl(): gateway for gateway in self._devices.gateways}
                self._devices.gateways = [
                    known.get(url) or self._gateway(replace(model, name=name, url=url))
                    for name, url in json.loads(directory.read_text()).items()
                ]

    def _spawn(self, wish: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(wish)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        # A task that failed stays, so that the run fails with it.
        if task.cancelled() or task.exception() is None:
            self._tasks.discard(task)

    def _keyed(self, call: Call) -> Call:
        """Every caller uses the same keys, k1, k2 and so on: they must not meet."""
        if call.kind in WRITES and not call.key:
            self._keys_used[call.caller] += 1
            call.key = f"k{self._keys_used[call.caller]}"
        return call

    async def _send(self, call: Call) -> Call:
        self._keyed(call)
        call.planned, call.late_s = self._job.clock.now(), self._late_s
        shares = self._job.callers.shares
        (call.manner,) = self._random.choices(list(shares), list(shares.values()))
        self._job.tally.add(ARRIVED, call.kind, call.planned)
        if self._job.callers.varied and self._random.random() < ABANDONED_SHARE:
            call.manner = Manner.STOCK
            await self._devices.abandon(call)
        elif call.stock:
            await self._devices.stock(call, self._job.callers.patience_s)
        else:
            await PoliteCall(self._devices, call, self._job.callers.patience_s).send()
        if call.answer and call.answer.good:
            self._job.tally.add(GOOD, call.kind, call.answer.ended)
        self._calls.write(call.line())
        if call.key:
            self._follow_up(call)
        return call

    def _follow_up(self, call: Call) -> None:
        if call.answer and call.answer.settles and self._job.keeps_replays.is_set():
            self._last_word.append(replace(call, attempts=[]))
        outcomes = {attempt.outcome for attempt in call.attempts}
        if "unknown" in outcomes and not (call.answer and call.answer.settles):
            self._last_word.append(requests.close(call.caller, call.key))
            if self._early_closes < MOST_EARLY_CLOSES:
                self._early_closes += 1
                self._spawn(self._close_early(call))
        elif call.kind == "price" or self._random.random() < 0.03:
            self._last_word.append(requests.look_up(call.caller, call.key))

    async def _close_early(self, unknown: Call) -> None:
        call = requests.close(unknown.caller, unknown.key)
        call.kind = "early_close"
        await self._insist(call, self._calls)
        await asyncio.sleep(0.5)
        self._early_closes -= 1

    async def _insist(self, call: Call, record: TextIO) -> Call:
        call.planned, call.manner = self._job.clock.now(), Manner.STOCK
        await self._devices.insist(call, self._insistence_s)
        if record is self._final and not call.answer:
            # That fails the audit. The rest get one try each, so that there is a record to show it.
            self._insistence_s = 0
        record.write(call.line())
        return call

    async def _read_back(self, party: str) -> None:
        for feed in ("events", "orders"):
            query = "?limit=500"
            while (
                page := await self._insist(requests.read(party, feed, query), self._final)
            ).succeeded:
                if not (result := page.result())["more"]:
                    break
                query = f"?limit=500&after={result['next']}"
        await self._insist(requests.read(party, "account"), self._final)
        if party.startswith("shopper:"):
            await self._insist(requests.read(party, "cart"), self._final)


async def _in_parallel(jobs: Iterable[Awaitable[object]]) -> None:
    queue = iter(jobs)

    async def drain() -> None:
        for job in queue:
            await job

    await asyncio.gather(*(drain() for _ in range(READERS)))
