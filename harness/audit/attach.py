"""Audits a cluster that someone else runs and harms, perhaps on several machines."""

import asyncio
import csv
import json
import time
from pathlib import Path

from audit import probes
from audit.caller import Caller
from audit.cluster import Listing
from audit.load.http1 import Http1
from audit.record import Clock, Fault, write_lines
from audit.traffic import Load, Traffic


class BadInput(Exception):
    """A folder or file that the user named is not what the audit needs."""


def record(folder: Path, load: Load, seconds: int, out: Path) -> None:
    cluster, clock = Listing(folder), Clock(time.monotonic())
    caller = Caller(cluster, Http1(cluster.tier("gateway")[0], clock))
    if not asyncio.run(probes.untouched(caller)):
        raise BadInput(f"{folder} must be a running cluster, never audited, with no opening credit")
    out.mkdir(parents=True)
    traffic = Traffic(cluster, load, clock, out)
    traffic.keeps_replays.set()
    traffic.start()
    clock.say(f"warm: make faults from now on; the load lasts {seconds} s more")
    time.sleep(seconds)
    traffic.finish([], {"skipped": {}, "exited": [], "interrupted": ""})


def enter_faults(table: Path, out: Path) -> None:
    """Replaces the record's faults with the table's: round, kind, start, end and nodes."""
    run = json.loads((out / "run.json").read_text())
    faults: list[Fault] = []
    for number, row in enumerate(csv.reader(table.read_text().splitlines()), 1):
        try:
            name, kind, start, end, nodes = map(str.strip, row)
            span = [float(unix_s) - run["began_unix"] for unix_s in (start, end)]
        except ValueError:
            raise BadInput(f"{table}:{number}: expected round,kind,start,end,nodes") from None
        if not 0 < span[0] <= span[1] < run["stopped"]:
            raise BadInput(f"{table}:{number}: these are not Unix times within the run")
        faults.append(Fault(name, kind, nodes.split(), *span))
    faults.sort(key=lambda fault: fault.end)
    write_lines(out / "faults.jsonl", faults)
