"""The load on a running cluster, from its opening to the final reads, and the record it leaves."""

import json
import multiprocessing
import resource
import time
from dataclasses import dataclass
from pathlib import Path

from audit import probes
from audit.cluster import Listing, Void
from audit.goodput import Goodput, Tally
from audit.load.callers import CALLERS
from audit.load.worker import Assignment, work
from audit.record import Clock, Fault, Json, write_lines
from audit.scraper import Prober, Scraper

WARM_UP_S = 13
# This leaves a process room for the greetings that follow a silence.
RATE_PER_WORKER = 300
TLS_COST = 4
READ_BACK_LIMIT_S = 180


@dataclass(frozen=True)
class Load:
    seed: int
    rate_per_s: int
    callers: str


class Traffic:
    def __init__(self, cluster: Listing, load: Load, clock: Clock, out: Path) -> None:
        self._cluster, self._load, self._clock, self._out = cluster, load, clock, out
        forking = multiprocessing.get_context("fork")
        self._stop = forking.Event()
        self.keeps_replays = forking.Event()
        callers = CALLERS[load.callers]
        cost = TLS_COST if cluster.tier("gateway")[0].url.startswith("https") else 1
        count = -(-load.rate_per_s * cost * callers.cost // RATE_PER_WORKER)
        self._jobs = [
            Assignment(
                name=f"w{index}",
                seed=load.seed,
                rate_per_s=load.rate_per_s / count,
                callers=callers,
                http2=callers.varied and index % 4 != 3,
                cluster=cluster,
                clock=clock,
                out=out,
                tally=Tally(),
                trading=forking.Event(),
                stop=self._stop,
                keeps_replays=self.keeps_replays,
            )
            for index in range(count)
        ]
        self._workers = [forking.Process(target=work, args=(j,), daemon=True) for j in self._jobs]
        self._scraper = Scraper(cluster, clock)
        self._prober = Prober(cluster, clock)

    def start(self) -> Goodput:
        """Returns once the cluster is warm."""
        for worker in self._workers:
            worker.start()
        if not all(job.trading.wait(90) for job in self._jobs):
            raise Void("the market did not open")
        self._scraper.start()
        self._prober.start()
        time.sleep(WARM_UP_S)
        write_lines(self._out / "probes.jsonl", probes.run(self._cluster, self._clock))
        return Goodput([job.tally for job in self._jobs], self._clock.now())

    def finish(self, faults: list[Fault], remarks: Json) -> None:
        write_lines(self._out / "samples.jsonl", self._scraper.finish())
        write_lines(self._out / "checkups.jsonl", self._prober.finish())
        write_lines(self._out / "faults.jsonl", faults)
        now = self._clock.now()
        summary = {"seed": self._load.seed, "stopped": now, "began_unix": time.time() - now}
        self._stop.set()
        self._clock.say("reading everything back")
        for worker in self._workers:
            worker.join(READ_BACK_LIMIT_S)
            if worker.exitcode != 0:
                raise Void("a load process did not finish")
        # Last, so that nobody can judge a record that is still being written.
        (self._out / "run.json").write_text(json.dumps(summary | remarks))


def allow_many_files() -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
