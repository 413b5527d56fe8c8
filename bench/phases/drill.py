"""Runs a drill whose rate goes up in steps, and reads what its generator saw."""

import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from phases import pauses

GENERATOR = "generator"
CLIMB_S = 4
PERIOD_S = 2
TRACES_PER_S = 500
PROGRESS = re.compile(
    r" *([\d.]+) s +organic +(\d+)/s .* good +(\d+)/s +p50 +(\d+) ms +p99 +(\d+) ms"
)


@dataclass(frozen=True)
class Plan:
    rates: list[int]
    topology: Path
    hold_s: int
    warm_up_s: int
    merchants: int

    def start_of(self, step: int) -> int:
        return CLIMB_S + step * (CLIMB_S + self.hold_s)

    def end_of(self, step: int) -> int:
        return self.start_of(step) + self.hold_s

    def scenario(self) -> dict[str, object]:
        # Rates that are shares of a capacity give the generator cores of its own.
        points = [
            {"at": f"{second}s", "rate": f"{100 * rate / max(self.rates):.3f}%"}
            for step, rate in enumerate(self.rates)
            for second in (self.start_of(step) - 1, self.end_of(step))
        ]
        return {
            "warm_up": f"{self.warm_up_s}s",
            "duration": f"{self.end_of(len(self.rates) - 1) + CLIMB_S}s",
            "market": {"merchants": self.merchants, "products_per_merchant": 20},
            "populations": {"shoppers": {"devices": 2_000_000, "patience": "2s"}},
            "streams": {"checkouts": {"mix": "checkout", "rate": points}},
        }


@dataclass(frozen=True)
class Period:
    offered: int
    good: int
    p50_ms: int
    p99_ms: int


@dataclass(frozen=True)
class Step:
    """Times are those of the wall clock, in seconds, here and in the other modules."""

    start: float
    end: float
    periods: list[Period]


@dataclass(frozen=True)
class Process:
    name: str
    tier: str
    group: int | None = None


class Drill:
    def __init__(self, plan: Plan, folder: Path, collector: str) -> None:
        self.plan, self.folder = plan, folder
        sample = min(1, TRACES_PER_S / max(plan.rates))
        tracing = f'\ntracing: {{endpoint: "{collector}", sample: {sample:.6f}}}\n'
        (folder / "topology.yaml").write_text(plan.topology.read_text() + tracing)
        (folder / "steps.yaml").write_text(json.dumps(plan.scenario()))
        words = ["drill", folder / "steps.yaml", "--topology", folder / "topology.yaml"]
        words += ["--capacity", max(plan.rates), "--out", folder / "out"]
        self.command = subprocess.Popen(
            ["./tallowpay", *map(str, words)],
            env=os.environ | pauses.environment(folder),
            stderr=subprocess.PIPE,
            text=True,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.command.terminate()
        self.command.communicate()

    def lines(self) -> Iterator[str]:
        assert self.command.stderr
        for line in self.command.stderr:
            print(line, end="", file=sys.stderr)
            yield line
        sys.exit("the drill ended early")

    def warm_up(self) -> None:
        next(line for line in self.lines() if line.startswith("warming up"))
        time.sleep(self.plan.warm_up_s)

    def processes(self) -> dict[int, Process]:
        listed = json.loads((self.folder / "out/part-0/scratch/cluster/cluster.json").read_text())
        return {self.command.pid: Process(GENERATOR, GENERATOR)} | {
            node["pid"]: Process(node["name"], node["tier"], node.get("group"))
            for node in listed["nodes"]
        }

    def steps(self, joined: bool) -> list[Step]:
        plan, zero, periods = self.plan, float("inf"), {}
        for line in self.lines():
            if found := PROGRESS.match(line.replace(",", "")):
                second = float(found[1])
                zero = min(zero, time.time() - second)
                periods[round(second / PERIOD_S) * PERIOD_S] = Period(*map(int, found.groups()[1:]))
                if max(periods) >= plan.end_of(len(plan.rates) - 1):
                    break
        spans = [(plan.start_of(step), plan.end_of(step)) for step in range(len(plan.rates))]
        if joined:
            spans = [(spans[0][0], spans[-1][1])]
        return [
            Step(zero + start, zero + end, [p for at, p in periods.items() if start < at <= end])
            for start, end in spans
        ]
