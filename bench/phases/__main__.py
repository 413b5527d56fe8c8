"""Sends checkouts at each rate in turn, and shows where their time goes.

It needs perf, and the right to profile the whole machine. The history is not checked.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from phases import kernel, pauses, table, timeline
from phases.drill import Drill, Plan
from phases.threads import Sampler
from phases.traces import Collector

COMPACT = Path("platform/cluster/src/main/resources/topologies/compact.yaml")
LAST_EXPORT_S = 1.5


def read_options() -> tuple[Plan, bool]:
    options = argparse.ArgumentParser(prog="bench/phases/run", description=__doc__)
    options.add_argument("rates", nargs="+", type=int, help="checkouts a second")
    options.add_argument("--topology", type=Path, default=COMPACT, help="a file; default: compact")
    options.add_argument("--hold", type=int, default=12, help="seconds at each rate; default: 12")
    options.add_argument("--warm-up", type=int, default=30, help="seconds; default: 30")
    options.add_argument("--merchants", type=int, default=50_000, help="default: 50000")
    options.add_argument("--timeline", action="store_true", help="show each 2 s apart")
    given = options.parse_args()
    if given.hold < 2 or given.hold % 2 or min(given.rates) < 1:
        options.error("rates must be positive, and --hold an even number of seconds")
    if not given.topology.is_file():
        options.error(f"{given.topology} is not a file")
    plan = Plan(given.rates, given.topology, given.hold, given.warm_up, given.merchants)
    return plan, given.timeline


def main() -> None:
    plan, by_period = read_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        folder = Path(name)
        with Collector() as collector, Drill(plan, folder, collector.url) as drill:
            drill.warm_up()
            processes = drill.processes()
            # The last core is the generator's.
            os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
            with kernel.recording(folder, stacks=not by_period), Sampler(processes) as sampler:
                steps = drill.steps(joined=by_period)
            time.sleep(LAST_EXPORT_S)
        record = table.Record(
            sampler, collector.traces(), pauses.read(folder, processes), kernel.read(folder)
        )
    for step in steps:
        print(*(timeline if by_period else table).describe(step, record), sep="\n")


main()
