"""Samples what the scheduler has counted for each thread and each core."""

import os
import re
import threading
import time
from bisect import bisect
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self

from phases.drill import Process

PERIOD_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
WRITE_BYTES = 11
DISCARD_MS = 17
REQUEST_THREADS = ("loop", "io", "apply", "log")
KINDS = {
    r"(gateway|pricing|ledger|store|load)-[-\d]+": "loop",
    r"gateway-\d+-io.*": "io",
    r"C[12] Compiler.*": "compiler",
    r"VM Thread|GC Thread.*|G1 .*|Z[A-Z].*": "collector",
    r"rocksdb:.*": "rocksdb",
    r"OkHttp.*|BatchSpan.*|HttpClient.*|otel.*": "tracing",
}


class Thread(NamedTuple):
    pid: int
    tid: int
    kind: str


@dataclass(frozen=True)
class Counts:
    """Nanoseconds of threads, and ticks of cores. A queued thread could run, but has no core."""

    at: float
    device_bytes: int
    discard_ms: int
    running: Counter[Thread]
    queued: Counter[Thread]
    written_bytes: Counter[Thread]
    idle: Counter[int]
    stolen: Counter[int]


@dataclass(frozen=True)
class Use:
    """Shares of a span of time, by thread and by core."""

    device_bytes_per_s: float
    discarding: float
    running: dict[Thread, float]
    queued: dict[Thread, float]
    written_bytes_per_s: dict[Thread, float]
    idle: dict[int, float]
    stolen: dict[int, float]


def kind_of(name: str) -> str:
    named = (kind for pattern, kind in KINDS.items() if re.fullmatch(pattern, name))
    return next(named, re.sub(r"[-#\d]+$", "", name))


class Sampler:
    def __init__(self, processes: dict[int, Process]) -> None:
        self.processes = processes
        self.cores = {pid: os.sched_getaffinity(pid) for pid in processes}
        self.samples: list[Counts] = []
        self.on_disk: list[tuple[float, Thread]] = []
        self.threads: dict[str, Thread] = {}
        self.done = threading.Event()
        self.worker = threading.Thread(target=self.run)

    def __enter__(self) -> Self:
        self.worker.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.done.set()
        self.worker.join()

    def run(self) -> None:
        counts = Counts(0, 0, 0, Counter(), Counter(), Counter(), Counter(), Counter())
        while not self.done.wait(PERIOD_S - time.time() % PERIOD_S):
            # A thread that has ended keeps its last counts.
            kept = counts.running.copy(), counts.queued.copy(), counts.written_bytes.copy()
            counts = Counts(time.time(), device_bytes(), discard_ms(), *kept, Counter(), Counter())
            for pid in self.processes:
                for tid in os.listdir(f"/proc/{pid}/task"):
                    with suppress(OSError):
                        self.count_thread(pid, tid, counts)
            for line in Path("/proc/stat").read_text().splitlines():
                if core := re.match(r"cpu(\d+)", line):
                    ticks = list(map(int, line.split()[1:]))
                    counts.idle[int(core[1])] = ticks[3] + ticks[4]
                    counts.stolen[int(core[1])] = ticks[7]
            self.samples.append(counts)

    def count_thread(self, pid: int, tid: str, counts: Counts) -> None:
        task = f"/proc/{pid}/task/{tid}/"
        if tid not in self.threads:
            self.threads[tid] = Thread(pid, int(tid), kind_of(read(task + "comm").strip()))
        thread = self.threads[tid]
        running, queued, _ = map(int, read(task + "schedstat").split())
        if running != counts.running[thread]:
            counts.written_bytes[thread] = int(read(task + "io").split()[WRITE_BYTES])
        counts.running[thread], counts.queued[thread] = running, queued
        if thread.kind in REQUEST_THREADS and read(task + "stat").rpartition(") ")[2][0] == "D":
            self.on_disk.append((counts.at, thread))

    def use(self, start: float, end: float) -> Use:
        """Between the last sample before the start and the first after the end."""
        times = [sample.at for sample in self.samples]
        first = self.samples[max(0, min(len(times) - 2, bisect(times, start) - 1))]
        last = self.samples[max(1, min(len(times) - 1, bisect(times, end)))]
        seconds = last.at - first.at
        nanos, ticks = seconds * 1e9, seconds * TICKS_PER_S
        return Use(
            (last.device_bytes - first.device_bytes) / seconds,
            (last.discard_ms - first.discard_ms) / 1e3 / seconds,
            {t: (n - first.running[t]) / nanos for t, n in last.running.items()},
            {t: (n - first.queued[t]) / nanos for t, n in last.queued.items()},
            {t: (n - first.written_bytes[t]) / seconds for t, n in last.written_bytes.items()},
            {core: (n - first.idle[core]) / ticks for core, n in last.idle.items()},
            {core: (n - first.stolen[core]) / ticks for core, n in last.stolen.items()},
        )


def device_bytes() -> int:
    """All that has been written to disks. A thread is charged more: each folio that it dirties."""
    counters = dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))
    return int(counters["pgpgout"]) * 1024


def discard_ms() -> int:
    disks = Path("/proc/diskstats").read_text().splitlines()
    return max(int(disk.split()[DISCARD_MS]) for disk in disks)


def read(path: str) -> str:
    file = os.open(path, os.O_RDONLY)
    try:
        return os.read(file, 512).decode(errors="replace")
    finally:
        os.close(file)
