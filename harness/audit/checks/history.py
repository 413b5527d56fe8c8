"""A record in memory, with what is known of the cluster's and the machine's state at each time."""

import json
from bisect import bisect_left
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

from audit.checks.finding import percentile
from audit.goodput import ARRIVED, BASELINE_S, GOOD, RECOVERY_LIMIT_S, Goodput, Tally
from audit.record import Call, Checkup, Fault, Sample, read_calls, read_lines

# Once goodput is back, the cluster counts as healthy after this long.
SETTLING_S = 3.0
STARVED_LAG_S = 0.05
LONGEST_CALL_S = 30


@dataclass
class PlayedRound:
    name: str
    start: float
    end: float
    recovery_s: float | None

    @property
    def recovered(self) -> float:
        return self.end + (RECOVERY_LIMIT_S if self.recovery_s is None else self.recovery_s)


class History:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.run = json.loads((folder / "run.json").read_text())
        self.calls = read_calls(folder, "calls-*.jsonl")
        self.final = read_calls(folder, "final-*.jsonl")
        self.faults = [Fault(**line) for line in read_lines(folder / "faults.jsonl")]
        self.samples = [Sample(**line) for line in read_lines(folder / "samples.jsonl")]
        self.checkups = [Checkup(**line) for line in read_lines(folder / "checkups.jsonl")]
        self.organic = [call for call in self.calls if call.kind != "early_close"]
        self._planned = [call.planned for call in self.organic]
        self.goodput = self._goodput()
        self.rounds = self._rounds()
        self._healthy = self._healthy_spans()

    def _goodput(self) -> Goodput:
        tally = Tally()
        for call in self.organic:
            tally.add(ARRIVED, call.kind, call.planned)
            if call.answer and call.answer.good:
                tally.add(GOOD, call.kind, call.answer.ended)
        return Goodput([tally], min((f.start for f in self.faults), default=self.run["stopped"]))

    def _rounds(self) -> list[PlayedRound]:
        grouped = [list(faults) for _, faults in groupby(self.faults, lambda f: f.round)]
        starts = [min(f.start for f in faults) for faults in grouped] + [self.run["stopped"]]
        return [
            PlayedRound(last.round, start, last.end, self.goodput.recovery_s(last.end, until))
            for (*_, last), start, until in zip(grouped, starts, starts[1:])
        ]

    def _healthy_spans(self) -> list[tuple[float, float]]:
        starts = [self.goodput.first_fault - BASELINE_S] + [
            float("inf") if r.recovery_s is None else r.end + r.recovery_s + SETTLING_S
            for r in self.rounds
        ]
        # The signal of a freeze is sent just before its logged start.
        return list(zip(starts, [r.start - 0.1 for r in self.rounds] + [self.run["stopped"]]))

    def healthy(self, start: float, end: float) -> bool:
        return any(first <= start and end <= last for first, last in self._healthy)

    def between(self, start: float, end: float) -> list[Call]:
        return self.organic[bisect_left(self._planned, start) : bisect_left(self._planned, end)]

    def lag_p99_s(self, start: float, end: float) -> float:
        return percentile([call.late_s for call in self.between(start, end)], 0.99)

    def starved(self, start: float, end: float) -> bool:
        """The generator needs a fraction of a core. If it ran late, so did the nodes."""
        return self.lag_p99_s(start, end) > STARVED_LAG_S
