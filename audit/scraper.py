"""Reads every node's count of received calls, twice a second."""

import re
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from audit.cluster import Node
from audit.record import Clock, Sample

_RECEIVED = re.compile(r'^tallowpay_calls_received_total\{.*flow="(\w+)".*\} (\S+)$', re.M)
_BACKGROUND_FLOWS = ("settlement", "price_feed")


def _received(node: Node) -> float | None:
    page = node.admin("/metrics", timeout_s=0.3)
    if page is None:
        return None
    return sum(float(n) for flow, n in _RECEIVED.findall(page) if flow not in _BACKGROUND_FLOWS)


class Scraper(threading.Thread):
    def __init__(self, nodes: list[Node], clock: Clock) -> None:
        super().__init__(daemon=True)
        self._nodes = [node for node in nodes if node.tier != "gateway"]
        self._clock = clock
        self._finished = threading.Event()
        self._samples: list[Sample] = []

    def run(self) -> None:
        last: dict[str, float] = {}
        totals: Counter[str] = Counter()
        with ThreadPoolExecutor(len(self._nodes) or 1) as pool:
            while self._nodes and not self._finished.wait(0.5):
                start = self._clock.now()
                counts = list(pool.map(_received, self._nodes))
                for node, count in zip(self._nodes, counts):
                    if count is not None:
                        # A counter that fell belongs to a new process.
                        before = last.get(node.name, 0.0)
                        totals[node.tier] += int(count - before if count >= before else count)
                        last[node.name] = count
                silent = [node.name for node, n in zip(self._nodes, counts) if n is None]
                self._samples.append(Sample(start, self._clock.now(), dict(totals), silent))

    def finish(self) -> list[Sample]:
        self._finished.set()
        self.join()
        return self._samples
