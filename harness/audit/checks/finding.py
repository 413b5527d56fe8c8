"""One row of the audit's table."""

from bisect import bisect_left
from dataclasses import dataclass, field


@dataclass
class Finding:
    name: str
    unit: str
    note: str = ""
    checked: int = 0
    cases: list[str] = field(default_factory=list)
    doubts: list[str] = field(default_factory=list)

    def require(self, holds: object, what: str, *lines: object, starved: bool = False) -> None:
        """A time limit that was missed while the machine was starved proves nothing either way."""
        self.checked += 1
        if not holds:
            (self.doubts if starved else self.cases).append("\n".join([what, *map(str, lines)]))

    @property
    def verdict(self) -> str:
        if self.cases:
            return "broken"
        if self.doubts:
            return "void"
        return "held" if self.checked else "not tested"

    @property
    def evidence(self) -> str:
        missed = len(self.cases) + len(self.doubts)
        counts = f"{missed:,} of " * bool(missed) + f"{self.checked:,} {self.unit}"
        return f"{counts}; {self.note}" if self.note else counts


def count_between(ordered: list[float], start: float, end: float) -> int:
    return bisect_left(ordered, end) - bisect_left(ordered, start)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))] if values else 0.0
