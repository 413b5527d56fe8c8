"""Arrivals and good answers over time, and what counts as recovery."""

import mmap
from dataclasses import dataclass

STEPS_PER_S = 10
LONGEST_RUN_S = 1200
RECOVERY_LIMIT_S = 15
HOLD_S = 10
BASELINE_S = 6
ARRIVED, GOOD = 0, 1
ALL, CHECKOUTS = 0, 2


class Tally:
    """Counts in steps of 100 ms. One process writes; any that it was forked from may read."""

    def __init__(self) -> None:
        self._counts = memoryview(mmap.mmap(-1, LONGEST_RUN_S * STEPS_PER_S * 16)).cast("i")

    def add(self, what: int, kind: str, at: float, count: int = 1) -> None:
        row = int(at * STEPS_PER_S) * 4
        self._counts[row + ALL + what] += count
        if kind == "checkout":
            self._counts[row + CHECKOUTS + what] += count

    def total(self, column: int, first_step: int, steps: int) -> int:
        return sum(self._counts[first_step * 4 + column : (first_step + steps) * 4 : 4])


@dataclass
class Goodput:
    tallies: list[Tally]
    first_fault: float

    def share(self, traffic: int, step: int, steps: int = STEPS_PER_S) -> float:
        arrived = sum(t.total(traffic + ARRIVED, step, steps) for t in self.tallies)
        good = sum(t.total(traffic + GOOD, step, steps) for t in self.tallies)
        return good / arrived if arrived else 0.0

    def baseline(self, traffic: int) -> float:
        start = int((self.first_fault - BASELINE_S) * STEPS_PER_S)
        return self.share(traffic, start, BASELINE_S * STEPS_PER_S)

    def recovery_s(self, fault_end: float, until: float) -> float | None:
        """From the fault's end to the start of 10 s in which every 1 s window is at 90%."""
        floors = {traffic: 0.9 * self.baseline(traffic) for traffic in (ALL, CHECKOUTS)}
        since = int(fault_end * STEPS_PER_S) + 1
        for step in range(since, int((until - 1) * STEPS_PER_S) + 1):
            if any(self.share(traffic, step) < floor for traffic, floor in floors.items()):
                since = step + 1
            elif step + STEPS_PER_S - since >= HOLD_S * STEPS_PER_S:
                return since / STEPS_PER_S - fault_end
        return None
