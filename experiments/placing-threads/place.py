"""Tries ways of sharing the cores, in turn on one running cluster. Run it as root, in a built checkout.

Usage: PYTHONPATH=bench place.py TOPOLOGY RATE MERCHANTS WAY...
"""

import ctypes
import os
import struct
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import fmean

from phases import drill, threads
from phases.traces import Collector

SCHED_SETATTR = 314
BACKGROUND = {"seal", "flush", "merge", "merge-history", "parity", "compiler", "history", "digest"}
drill.CLIMB_S = 2
topology, rate, merchants, *ways = sys.argv[1:]
plan = drill.Plan([int(rate)] * len(ways), Path(topology), 6, 20, int(merchants))


def schedule(tid, cores, policy, nice, slice_ns):
    with suppress(OSError):
        os.sched_setaffinity(tid, cores)
        attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0)
        ctypes.CDLL(None).syscall(SCHED_SETATTR, tid, attributes, 0)


def place(way, sampler, first):
    tier = lambda thread: sampler.processes[thread.pid].tier
    mine = [t for t in list(sampler.threads.values()) if tier(t) != drill.GENERATOR]
    cores = sorted(sampler.cores[mine[0].pid])
    loops = sorted((t for t in mine if t.kind == "loop"), key=lambda t: -sampler.samples[-1].running[t])
    stores = [t for t in loops if tier(t) == "store"]
    pinned = [t for t in loops if tier(t) == "gateway"] * ("g" in way)
    pinned += stores[: len(stores) // 3] * ("l" in way)
    pinned += [t for t in loops if tier(t) in ("pricing", "ledger")] * ("m" in way)
    followers = {t.pid for t in stores[len(stores) // 3 :]}
    for t in mine:
        with suppress(OSError):
            allowed = first.setdefault(t, os.sched_getaffinity(t.tid))
            policy, slice_ns = os.SCHED_OTHER, 0
            nice = 0 if tier(t) == "gateway" or "n" in way else 5
            if t in pinned:
                allowed = {cores[pinned.index(t)]}
            elif pinned:
                allowed = cores[len(pinned) :]
            if t.kind in BACKGROUND or ("f" in way and t.kind == "apply" and t.pid in followers):
                if "i" in way:
                    policy, allowed = os.SCHED_IDLE, cores
                if "b" in way:
                    policy, nice = os.SCHED_BATCH, 15
                if "q" in way:
                    allowed = cores[-len(cores) // 4 :]
                if "t" in way:
                    allowed = cores[-len(cores) // 3 :]
            else:
                if "s" in way and tier(t) != "gateway":
                    slice_ns = 300_000
                if "x" in way:
                    allowed = cores[: -len(cores) // (3 if "t" in way else 4)]
            schedule(t.tid, allowed, policy, nice, slice_ns)


def switch(sampler):
    began, first = time.time(), {}
    time.sleep(0.5)
    for step, way in enumerate(ways):
        time.sleep(max(0, began + plan.start_of(step) - drill.CLIMB_S - time.time()))
        place(way, sampler, first)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
    collector = Collector()
    with collector, drill.Drill(plan, Path(name), collector.url) as run:
        run.warm_up()
        with threads.Sampler(run.processes()) as sampler:
            os.sched_setaffinity(sampler.worker.native_id, {max(os.sched_getaffinity(0))})
            threading.Thread(target=switch, args=[sampler], daemon=True).start()
            steps = run.steps(joined=False)
for way, step in zip(ways, steps):
    use, waits = sampler.use(step.start, step.end), defaultdict(list)
    for t, cores in use.running.items():
        if t.kind in ("loop", "apply") and cores > 0.2:
            waits[sampler.processes[t.pid].tier[0] + t.kind[0]].append(use.queued[t])
    print(
        way,
        f"{fmean(p.good for p in step.periods) / 1e3:.0f}k",
        *(f"{p.p50_ms}/{p.p99_ms}" for p in step.periods),
        "wait",
        *(f"{kind}{100 * fmean(shares):.0f}" for kind, shares in sorted(waits.items())),
        f"idle {sum(use.idle.values()):.1f} st {sum(use.stolen.values()):.1f}",
    )
