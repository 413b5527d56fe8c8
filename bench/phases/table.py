"""Puts one step's measurements into a few lines."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from statistics import fmean

from phases import kernel
from phases.drill import GENERATOR, Step
from phases.pauses import Pause
from phases.threads import PERIOD_S, REQUEST_THREADS, Sampler, Thread, Use
from phases.traces import TIERS, Trace

LEAST_CPU_US = 0.3
LEAST_BUSY = 0.005
LEAST_CORES = 0.1


@dataclass(frozen=True)
class Record:
    sampler: Sampler
    traces: list[Trace]
    pauses: list[Pause]
    profile: kernel.Profile


def percentile(values: Iterable[float], percent: float) -> float:
    ranked = sorted(values) or [0]
    return ranked[min(len(ranked) - 1, int(len(ranked) * percent / 100))]


def spread(values: Sequence[float], percents: Sequence[float], digits: int = 0) -> str:
    return "/".join(f"{percentile(values, percent):.{digits}f}" for percent in percents)


def own_ms(trace: Trace) -> list[float]:
    """Each tier's span less the next one's, so that a hop counts for the tier that makes it."""
    return [span.ms - inner.ms for span, inner in zip(trace, trace[1:])] + [trace[-1].ms]


class Table:
    def __init__(self, step: Step, record: Record) -> None:
        self.step, self.record, self.processes = step, record, record.sampler.processes
        self.seconds = step.end - step.start
        self.use = record.sampler.use(step.start, step.end)
        self.rate = max(1, fmean(period.good for period in step.periods))
        self.pids = {process.name: pid for pid, process in self.processes.items()}
        self.node_cores = record.sampler.cores[self.pids["store-0"]]
        self.pauses = [pause for pause in record.pauses if self.covers(pause.end)]
        self.traces = sorted(
            (t for t in record.traces if self.covers(t[0].start) and min(own_ms(t)) >= 0),
            key=lambda trace: trace[0].ms,
        )
        self.slowest = self.traces[-1 - len(self.traces) // 100 :]
        self.leaders = {self.pids[trace[-1].node] for trace in self.traces}

    def covers(self, time: float) -> bool:
        return self.step.start <= time < self.step.end

    def role(self, pid: int) -> str:
        tier = self.processes[pid].tier
        return tier if tier != "store" else "leader" if pid in self.leaders else "follower"

    def rates(self) -> Iterator[str]:
        periods = self.step.periods
        offered = fmean(period.offered for period in periods)
        yield (
            f"== {offered:.0f}/s, {self.rate / offered:.1%} good,"
            f" p50 {percentile((period.p50_ms for period in periods), 50):.0f} ms,"
            f" p99 by 2 s: {' '.join(str(period.p99_ms) for period in periods)}"
        )
        own = self.record.sampler.cores[self.pids[GENERATOR]]
        yield "cores busy: " + ", ".join(
            f"{name} {sum(1 - self.use.idle[core] for core in cores):.1f} of {len(cores)}"
            for name, cores in (("nodes", self.node_cores), (GENERATOR, own))
        ) + f", stolen {sum(self.use.stolen.values()):.2f}"

    def strangers(self) -> Iterator[str]:
        known = {0} | {thread.tid for thread in self.use.running}
        seen = Counter(
            re.sub(r"[-/#\d].*", "", sample.name)
            for sample in self.record.profile.samples
            if sample.tid not in known and self.covers(sample.at)
        )
        yield "cores of other processes: " + ", ".join(
            f"{name} {samples / kernel.SAMPLES_PER_S / self.seconds:.2f}"
            for name, samples in seen.most_common(3)
        )

    def cpu(self) -> Iterator[str]:
        costs: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for thread, cores in self.use.running.items():
            costs[self.processes[thread.pid].tier][thread.kind] += cores * 1e6 / self.rate
        words = []
        for tier in (*TIERS, GENERATOR):
            kinds = sorted(costs[tier].items(), key=lambda kind: -kind[1])
            parts = " ".join(f"{kind} {us:.1f}" for kind, us in kinds if us >= LEAST_CPU_US)
            words.append(f"{tier} {sum(costs[tier].values()):.1f} ({parts})")
        total = sum(us for tier in TIERS for us in costs[tier].values())
        yield f"CPU-us {total:.1f}: {', '.join(words)}"

    def writes(self) -> Iterator[str]:
        rates = Counter[str]()
        for thread, rate in self.use.written_bytes_per_s.items():
            rates[thread.kind] += round(rate / 1e6)
        kinds = " ".join(f"{kind} {rate}" for kind, rate in (+rates).most_common())
        yield f"MB/s to disk {self.use.device_bytes_per_s / 1e6:.0f}, dirtied: {kinds}"

    def threads(self) -> Iterator[str]:
        work: dict[int, Counter[str]] = defaultdict(Counter)
        for sample in self.record.profile.samples:
            if self.covers(sample.at):
                work[sample.tid][sample.work] += 1
        on_disk = Counter(thread for at, thread in self.record.sampler.on_disk if self.covers(at))
        groups: dict[str, list[Thread]] = defaultdict(list)
        for thread, cores in self.use.running.items():
            if thread.kind in REQUEST_THREADS and cores > LEAST_BUSY:
                groups[f"{self.role(thread.pid)} {thread.kind}"].append(thread)
        yield "% computing/sockets/files/other kernel/disk/no core/asleep; running p50/p90/most:"
        for name, threads in sorted(groups.items()):
            running = [100 * self.use.running[thread] for thread in threads]
            seen = sum((work[thread.tid] for thread in threads), Counter[str]())
            shares = [
                fmean(running) * seen[kind] / max(1, seen.total())
                for kind in (kernel.COMPUTING, *kernel.WORK)
            ]
            shares.append(100 * fmean(on_disk[t] for t in threads) * PERIOD_S / self.seconds)
            shares.append(100 * fmean(self.use.queued[thread] for thread in threads))
            parts = "/".join(f"{share:.0f}" for share in (*shares, max(0, 100 - sum(shares))))
            yield f" {len(threads)} {name} {parts}; {spread(running, (50, 90, 100))}"

    def phases(self) -> Iterator[str]:
        total = [trace[0].ms for trace in self.traces]
        yield (
            f"{len(total)} traces, p50/p90/p99 {spread(total, (50, 90, 99), 1)} ms."
            " p50, mean in slowest 1%, nodes' p99 p50/p90/most:"
        )
        for place, tier in enumerate(TIERS):
            by_node = defaultdict(list)
            for trace in self.traces:
                by_node[trace[place].node].append(own_ms(trace)[place])
            typical = percentile((ms for node in by_node.values() for ms in node), 50)
            slow = fmean(own_ms(trace)[place] for trace in self.slowest)
            tails = [percentile(node, 99) for node in by_node.values()]
            yield f" {tier} {typical:.1f}, {slow:.1f}, {spread(tails, (50, 90, 100))}"

    def syncs(self) -> Iterator[str]:
        logs = {t.tid for t in self.use.running if t.kind == "log" and t.pid in self.leaders}
        took = [
            (sync.end - sync.start) * 1e3
            for sync in self.record.profile.syncs
            if sync.tid in logs and self.covers(sync.start)
        ]
        yield (
            f"a leader syncs {len(took) / len(self.leaders) / self.seconds:.0f}/s,"
            f" p50/p99/most {spread(took, (50, 99, 100), 1)} ms"
        )

    def standstills(self) -> Iterator[str]:
        words = []
        for tier in TIERS:
            nodes = {pid for pid, process in self.processes.items() if process.tier == tier}
            took = [(p.end - p.start) * 1e3 for p in self.pauses if p.pid in nodes]
            share = sum(took) / 1e3 / len(nodes) / self.seconds
            words.append(f"{tier} {share:.1%} {spread(took, (50, 100))}")
        yield f"pauses, p50/most ms: {', '.join(words)}"

    def group_of(self, trace: Trace) -> set[int]:
        group = self.processes[self.pids[trace[-1].node]].group
        return {pid for pid, process in self.processes.items() if process.group == group}

    def paused_ms(self, trace: Trace) -> Iterator[tuple[str, float]]:
        involved = self.group_of(trace) | {self.pids[span.node] for span in trace}
        for pause in self.pauses:
            overlap = min(pause.end, trace[0].end) - max(pause.start, trace[0].start)
            if overlap > 0 and pause.pid in involved:
                yield self.role(pause.pid), overlap * 1e3

    def surroundings(self, trace: Trace, use: Use) -> Iterator[tuple[str, float]]:
        group, path = self.group_of(trace), {self.pids[span.node] for span in trace}
        for thread, cores in use.running.items():
            if thread.pid in group:
                yield thread.kind, cores
            if thread.pid in path and thread.kind in REQUEST_THREADS:
                yield "path without a core", use.queued[thread]
        yield "idle", sum(use.idle[core] for core in self.node_cores)
        yield "stolen", sum(use.stolen.values())

    def mean(self, figures: Iterable[Iterable[tuple[str, float]]]) -> dict[str, float]:
        means: dict[str, float] = defaultdict(float)
        for figures_of_trace in figures:
            for name, figure in figures_of_trace:
                means[name] += figure / len(self.slowest)
        return means

    def tail(self) -> Iterator[str]:
        paused = self.mean(map(self.paused_ms, self.slowest))
        yield "slowest 1%, ms in pauses: " + ", ".join(f"{n} {ms:.1f}" for n, ms in paused.items())
        use = self.record.sampler.use
        then = self.mean(self.surroundings(t, use(t[0].start, t[0].end)) for t in self.slowest)
        usual = self.mean(self.surroundings(trace, self.use) for trace in self.slowest)
        yield "their group's cores, then (usually): " + ", ".join(
            f"{name} {cores:.2f} ({usual[name]:.2f})"
            for name, cores in then.items()
            if max(cores, usual[name]) >= LEAST_CORES
        )


def describe(step: Step, record: Record) -> Iterator[str]:
    table = Table(step, record)
    for part in (
        table.rates,
        table.strangers,
        table.cpu,
        table.writes,
        table.threads,
        table.standstills,
    ):
        yield from part()
    if table.traces:
        for part in (table.phases, table.syncs, table.tail):
            yield from part()
