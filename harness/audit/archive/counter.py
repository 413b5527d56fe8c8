"""Sends requests in batches, to whichever gateway takes a connection."""

import itertools
import select
import time
from contextlib import suppress
from functools import lru_cache

from audit.archive.writes import Ask
from audit.cluster import Listing
from audit.load.devices import DEFAULT_DEADLINE_S
from audit.load.hose import Answer, Hose, encode
from audit.load.wire import GRACE_S, token


class Counter:
    def __init__(self, cluster: Listing, first_gateway: int) -> None:
        urls = [gateway.url for gateway in cluster.tier("gateway")]
        self._urls = itertools.islice(itertools.cycle(urls), first_gateway, None)
        self._token_key = cluster.token_key
        self._bearer = lru_cache(maxsize=None)(self._sign)
        self._hose: Hose[int] | None = None
        self._batches = itertools.count()

    def exchange(self, asks: list[Ask]) -> list[Answer | None]:
        """None stands for silence. Each batch has a request id of its own."""
        answers: dict[int, Answer] = {}
        with suppress(OSError):
            self._hose = self._hose or Hose(next(self._urls))
            self._exchange(self._hose, asks, answers)
        if self._hose and len(answers) < len(asks):
            self._hose.socket.close()
            self._hose = None
        return [answers.get(place) for place in range(len(asks))]

    def _exchange(self, hose: Hose[int], asks: list[Ask], answers: dict[int, Answer]) -> None:
        marks = encode({"x-request-id": f"b{next(self._batches)}", "patience-ms": "1"})
        give_up = time.monotonic() + DEFAULT_DEADLINE_S + GRACE_S
        sent = 0
        while len(answers) < len(asks) and (left_s := give_up - time.monotonic()) > 0:
            for ask in asks[sent:]:
                head = _target(ask.method, ask.path) + self._bearer(ask.caller) + marks
                if not hose.put(head, ask.key.encode(), ask.body.encode(), sent):
                    break
                sent += 1
            hose.flush()
            if select.select([hose.socket], [], [], left_s)[0]:
                answers.update(hose.answers())

    def _sign(self, caller: str) -> bytes:
        return encode({"authorization": "Bearer " + token(self._token_key, caller)})


@lru_cache(maxsize=1024)
def _target(method: str, path: str) -> bytes:
    return encode({":method": method, ":scheme": "http", ":authority": "audit", ":path": path})
