"""The clerks, in the place of the usual traffic, and the findings that they leave."""

import gc
import json
import multiprocessing
import time
from pathlib import Path

from audit.archive.clerk import Clerk
from audit.archive.counter import Counter
from audit.checks.finding import Finding
from audit.cluster import Listing, Void
from audit.goodput import Goodput, Tally
from audit.record import Clock, Fault, Json, read_lines, write_lines

TOPOLOGY = Path(__file__).with_name("topology.yaml")
CLERKS = 3
FILLING_S = 45
LAST_PASS_S = 600


class Office:
    def __init__(self, cluster: Listing, seed: int, clock: Clock, out: Path) -> None:
        self._cluster, self._seed, self._clock, self._out = cluster, seed, clock, out
        forking = multiprocessing.get_context("fork")
        self._stop = forking.Event()
        # The clerks send every key again in any case.
        self.keeps_replays = forking.Event()
        self._tallies = [Tally() for _ in range(CLERKS)]
        self._clerks = [
            forking.Process(target=self._work, args=(index,), daemon=True)
            for index in range(CLERKS)
        ]

    def start(self) -> Goodput:
        for clerk in self._clerks:
            clerk.start()
        time.sleep(FILLING_S)
        return Goodput(self._tallies, self._clock.now())

    def finish(self, faults: list[Fault], remarks: Json) -> None:
        write_lines(self._out / "faults.jsonl", faults)
        (self._out / "old-keys.json").write_text(json.dumps(remarks))
        self._stop.set()
        self._clock.say("sending every key again")
        for clerk in self._clerks:
            clerk.join(LAST_PASS_S)
            if clerk.exitcode != 0:
                raise Void("a clerk did not finish")

    def _work(self, index: int) -> None:
        gc.disable()
        name, counter = f"c{index}", Counter(self._cluster, index)
        clerk = Clerk(name, self._seed, counter, self._clock, self._tallies[index])
        write_lines(self._out / f"old-keys-{name}.jsonl", clerk.work(self._stop))


def findings_in(folder: Path) -> list[Finding]:
    merged: dict[str, Finding] = {}
    for path in sorted(folder.glob("old-keys-*.jsonl")):
        for part in (Finding(**line) for line in read_lines(path)):
            whole = merged.setdefault(part.name, Finding(part.name, part.unit))
            whole.checked += part.checked
            whole.cases += part.cases
    return list(merged.values())
