"""What a run writes down, as JSON lines. Times are seconds since the run began."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import StrEnum, auto
from pathlib import Path
from typing import Any

Json = dict[str, Any]

WRITES = frozenset({"checkout", "refund", "top_up", "cart_add", "cart_remove", "price"})
BUSY_STATUSES = frozenset({429, 503, 504})
SILENT = 0
# The file from which callers learn of new gateways.
GATEWAYS = "gateways.json"
# An attempt with a longer deadline may wait at the gateway.
WAITS_OVER_S = 11
# Kinds of fault through which the cluster is to serve on. A resize also loses no request.
CHANGE, RESIZE = "change", "resize"


class Manner(StrEnum):
    """How a caller behaves. The first three follow docs/client.md."""

    POLITE = auto()
    # Behind a balancer, so that its tickets reach any gateway.
    ROAMING = auto()
    # With the client's default budget, which waits out a stall.
    PATIENT = auto()
    # Marks nothing, ignores hints, and retries every second.
    STOCK = auto()
    # Marks nothing, and returns after the whole seconds of Retry-After.
    OBEDIENT = auto()
    # As the last, with the longest deadline.
    WAITING = auto()
    # Names the longest deadline, and hangs up within a second.
    LEAVING = auto()


@dataclass(frozen=True)
class Clock:
    """The monotonic clock, which all processes of a machine share."""

    origin: float

    def now(self) -> float:
        return round(time.monotonic() - self.origin, 4)

    def say(self, message: str) -> None:
        print(f"{self.now():6.1f} s  {message}", flush=True)


@dataclass
class Attempt:
    id: str
    gateway: str
    deadline_s: float
    sent: float = 0.0
    ended: float = 0.0
    status: int = SILENT
    headers: dict[str, str] = field(default_factory=dict)
    body: str = ""
    breach: str = ""
    patience_ms: int = 30_000

    @property
    def outcome(self) -> str:
        return self.headers.get("outcome", "unknown" if self.status == SILENT else "")

    @property
    def definite(self) -> bool:
        return self.status != SILENT and self.status not in BUSY_STATUSES

    @property
    def settles(self) -> bool:
        return self.outcome in ("applied", "not_applied")

    @property
    def good(self) -> bool:
        in_time = self.ended - self.sent <= self.deadline_s
        return in_time and (self.status == 200 or self.settles)

    def json(self) -> Json:
        parsed: Json = json.loads(self.body)
        return parsed

    def __str__(self) -> str:
        answer = f"{self.status or 'silence'} {self.headers.get('outcome', '')} {self.body[:220]}"
        return f"{self.sent:.3f}..{self.ended:.3f} {self.id} {self.gateway}: {answer}"


@dataclass
class Call:
    """One organic request, with all of its attempts."""

    kind: str
    caller: str
    method: str
    path: str
    body: Json | None = None
    key: str = ""
    planned: float = 0.0
    late_s: float = 0.0
    manner: Manner = Manner.STOCK
    abandoned: bool = False
    attempts: list[Attempt] = field(default_factory=list)

    @property
    def stock(self) -> bool:
        return self.manner not in (Manner.POLITE, Manner.ROAMING, Manner.PATIENT)

    @property
    def answer(self) -> Attempt | None:
        return self.attempts[-1] if self.attempts and self.attempts[-1].definite else None

    @property
    def succeeded(self) -> bool:
        return self.answer is not None and self.answer.status < 300

    def result(self) -> Json:
        return self.attempts[-1].json()

    def line(self) -> str:
        return json.dumps(vars(self) | {"attempts": [vars(a) for a in self.attempts]}) + "\n"

    def __str__(self) -> str:
        head = f"{self.planned:.3f} {self.caller} {self.method} {self.path} {self.key}"
        first = f"{head} {json.dumps(self.body) if self.body else ''}"
        return "\n  ".join([first, *map(str, self.attempts)])


@dataclass
class Fault:
    round: str
    kind: str
    nodes: list[str]
    start: float
    end: float


@dataclass
class Sample:
    """The calls that each tier had received, as read between two instants."""

    start: float
    end: float
    received: dict[str, float]
    silent: list[str]


@dataclass
class Checkup:
    """One answer of a node's /livez or /readyz."""

    node: str
    path: str
    start: float
    end: float
    green: bool


def read_lines(path: Path) -> Iterator[Json]:
    with path.open() as lines:
        yield from map(json.loads, lines)


def read_calls(folder: Path, pattern: str) -> list[Call]:
    calls = []
    for path in sorted(folder.glob(pattern)):
        for line in read_lines(path):
            line["attempts"] = [Attempt(**attempt) for attempt in line["attempts"]]
            calls.append(Call(**line))
    return sorted(calls, key=lambda call: call.planned)


def write_lines(path: Path, items: list[Any]) -> None:
    path.write_text("".join(json.dumps(vars(item)) + "\n" for item in items))
