"""Puts one step's measurements side by side for each period, to show what comes with a spell."""

from collections import defaultdict
from collections.abc import Iterator
from heapq import nlargest
from statistics import fmean

from phases.drill import GENERATOR, PERIOD_S, Step
from phases.table import Record, Table, own_ms, percentile
from phases.threads import REQUEST_THREADS
from phases.traces import TIERS

BACKGROUND_KINDS = 4
SLOWEST_TRACES = 10


def figures(table: Table) -> Iterator[tuple[str, float]]:
    [period], use, record = table.step.periods, table.use, table.record
    yield "good, 10,000s", period.good / 1e4
    yield "p50", period.p50_ms
    yield "p99", period.p99_ms
    slowest = [own_ms(trace) for trace in table.traces[-SLOWEST_TRACES:]] or [[0] * len(TIERS)]
    yield "slowest at gateway", fmean(ms[0] for ms in slowest)
    yield "between", fmean(sum(ms[1:-1]) for ms in slowest)
    yield "at store", fmean(ms[-1] for ms in slowest)
    logs = {thread.tid for thread in use.running if thread.kind == "log"}
    syncs = (s for s in record.profile.syncs if s.tid in logs and table.covers(s.start))
    yield "sync p99", percentile(((sync.end - sync.start) * 1e3 for sync in syncs), 99)
    yield "longest pause", max(((p.end - p.start) * 1e3 for p in table.pauses), default=0)
    yield "10 MB/s", use.device_bytes_per_s / 1e7
    yield "discarding, %", 100 * use.discarding
    yield "idle cores", sum(use.idle[core] for core in table.node_cores)
    yield "stolen, tenths", 10 * sum(use.stolen.values())


def background(table: Table) -> dict[str, float]:
    tenths: dict[str, float] = defaultdict(float)
    for thread, cores in table.use.running.items():
        if thread.kind not in REQUEST_THREADS and table.role(thread.pid) != GENERATOR:
            tenths[thread.kind] += 10 * cores
    return tenths


def describe(step: Step, record: Record) -> Iterator[str]:
    starts = (step.start + PERIOD_S * i for i in range(len(step.periods)))
    tables = [Table(Step(at, at + PERIOD_S, [p]), record) for at, p in zip(starts, step.periods)]
    rows: dict[str, list[float]] = defaultdict(list)
    for table in tables:
        for name, figure in figures(table):
            rows[name].append(figure)
    work = [background(table) for table in tables]
    kinds = {kind for tenths in work for kind in tenths}
    for kind in nlargest(BACKGROUND_KINDS, kinds, key=lambda kind: max(t[kind] for t in work)):
        rows[f"{kind}, tenths"] = [tenths[kind] for tenths in work]
    yield from Table(step, record).cpu()
    for name, row in rows.items():
        yield f"{name}: {' '.join(f'{figure:.0f}' for figure in row)}"
