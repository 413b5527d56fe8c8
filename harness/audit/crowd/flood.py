"""Open-loop load whose rates can be changed without a gap, and the count of its answers."""

import gc
import json
import multiprocessing
import os
import random
import select
import time
from dataclasses import dataclass
from enum import IntEnum
from itertools import count

from audit.cluster import Listing, Void
from audit.load.hose import Head, Hose, encode
from audit.load.wire import token
from audit.record import BUSY_STATUSES

SHOPPERS, MERCHANTS = 2000, 256
SLOW_S = 0.1
LATE_S = 0.05
_HOSES = 8
_MOST_SECONDS = 300

# The last two are new checkouts that are marked as retries: by everybody, and by one shopper.
Stream = IntEnum(
    "Stream", "CHECKOUT CART QUOTE ACCOUNT HOT_SHOPPER HOT_MERCHANT RETRY LIAR", start=0
)
Count = IntEnum("Count", "SENT LATE GOOD SLOW_GOOD REFUSED SLOW_REFUSED WRONG", start=0)
_MARKED = (Stream.RETRY, Stream.LIAR)
_ONE_SHOPPER = (Stream.HOT_SHOPPER, Stream.LIAR)
PAYMENTS = [Stream.CHECKOUT, Stream.HOT_SHOPPER, Stream.HOT_MERCHANT, *_MARKED]


def _request(stream: Stream, bearer: str, merchant: int) -> tuple[bytes, bytes]:
    seller = {"merchant": "hot" if stream == Stream.HOT_MERCHANT else f"m{merchant}"}
    line = {"sku": "a", "quantity": 1}
    path, body = {
        Stream.CART: ("/v1/cart/items", seller | line),
        Stream.QUOTE: ("/v1/quotes", seller | {"items": [line]}),
        Stream.ACCOUNT: ("/v1/account", None),
    }.get(stream, ("/v1/checkouts", seller | {"items": [line], "expected_total": 1}))
    target = {":method": "POST" if body else "GET", ":scheme": "http", ":authority": "audit"}
    marks = {"attempt": "2" if stream in _MARKED else "1", "patience-ms": "1"}
    head = target | {":path": path, "authorization": bearer, "x-request-id": "flood"} | marks
    return encode(head), json.dumps(body).encode() if body else b""


def _cell(second: int, stream: Stream) -> int:
    return (second * len(Stream) + stream) * len(Count)


@dataclass
class Span:
    """Some streams' requests that were sent in some seconds, whenever they are answered."""

    flood: "Flood"
    seconds: range
    streams: list[Stream]

    def __getitem__(self, what: Count) -> int:
        cells = [_cell(second, s) + what for second in self.seconds for s in self.streams]
        return sum(int(counts[cell]) for counts in self.flood.counts for cell in cells)

    def share(self, part: Count, whole: Count = Count.SENT) -> float:
        return self[part] / max(1, self[whole])

    def of(self, *streams: Stream) -> "Span":
        return Span(self.flood, self.seconds, list(streams))

    def after(self, seconds: int) -> "Span":
        return Span(self.flood, self.seconds[seconds:], self.streams)

    def __str__(self) -> str:
        def counts(span: Span) -> str:
            return ", ".join(f"{span[what]} {what.name.lower()}" for what in Count if span[what])

        streams = [f"{s.name}: {counts(self.of(s))}" for s in self.streams if counts(self.of(s))]
        return "  ".join([f"{self.seconds.start} s", *streams])

    def each_second(self) -> list["Span"]:
        return [Span(self.flood, range(s, s + 1), self.streams) for s in self.seconds]


class Flood:
    def __init__(self, cluster: Listing, cpus: list[int]) -> None:
        forking = multiprocessing.get_context("fork")
        self._url = cluster.tier("gateway")[0].url
        bearers = ["Bearer " + token(cluster.token_key, f"shopper:s{i}") for i in range(SHOPPERS)]
        hot = "Bearer " + token(cluster.token_key, "shopper:hot")
        self._requests = [
            [
                _request(stream, hot if stream in _ONE_SHOPPER else bearer, i % MERCHANTS)
                for i, bearer in enumerate(bearers)
            ]
            for stream in Stream
        ]
        self._rates = forking.RawArray("d", len(Stream))
        self._second = forking.RawArray("i", 1)
        self.counts = [forking.RawArray("i", _cell(_MOST_SECONDS, Stream(0))) for _ in cpus]
        self._pumps = [forking.Process(target=self._pump, args=job) for job in enumerate(cpus)]

    def __enter__(self) -> "Flood":
        for pump in self._pumps:
            pump.start()
        return self

    def __exit__(self, *_: object) -> None:
        for pump in self._pumps:
            pump.kill()

    def offer(self, seconds: int, rates_per_s: dict[Stream, float]) -> Span:
        """The load stays as it is until the next offer."""
        self._rates[:] = [rates_per_s.get(stream, 0) / len(self._pumps) for stream in Stream]
        first = self._second[0]
        for _ in range(seconds):
            time.sleep(1)
            self._second[0] += 1
        if not all(pump.is_alive() for pump in self._pumps):
            raise Void("a process of the flood has ended")
        return Span(self, range(first, first + seconds), list(Stream))

    def _pump(self, index: int, cpu: int) -> None:
        os.sched_setaffinity(0, [cpu])
        gc.disable()
        counts, draws, keys = self.counts[index], random.Random(index), count()
        hoses = [Hose[tuple[int, float]](self._url) for _ in range(_HOSES)]
        by_socket = {hose.socket: hose for hose in hoses}
        due = time.monotonic()
        while True:
            now, rates = time.monotonic(), self._rates[:]
            total = sum(rates)
            hose = draws.choice(hoses)
            while total and due <= now:
                (stream,) = draws.choices(_STREAMS, rates)
                cell = _cell(self._second[0], stream)
                counts[cell + Count.SENT] += 1
                counts[cell + Count.LATE] += now - due > LATE_S
                head, body = draws.choice(self._requests[stream])
                hose.put(head, b"%d-%d" % (index, next(keys)), body, (cell, now))
                due += draws.expovariate(total)
            due = max(due, now)
            hose.flush()
            time.sleep(0.0005)
            readable, now = select.select(by_socket, [], [], 0)[0], time.monotonic()
            for ready in readable:
                for (cell, sent), answer in by_socket[ready].answers():
                    for what in _counted_as(answer.head, slow=now - sent > SLOW_S):
                        counts[cell + what] += 1
                by_socket[ready].flush()


_STREAMS = list(Stream)


def _counted_as(answer: Head, slow: bool) -> list[Count]:
    """A timeout is counted only as sent."""
    status = int(answer[":status"])
    if status < 300:
        return [Count.GOOD, Count.SLOW_GOOD][: 1 + slow]
    if status not in BUSY_STATUSES or "retry-after" not in answer:
        return [Count.WRONG]
    if answer.get("outcome", "unknown" if status == 504 else "refused") == "refused":
        return [Count.REFUSED, Count.SLOW_REFUSED][: 1 + slow]
    return []
