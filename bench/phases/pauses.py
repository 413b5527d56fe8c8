"""The times at which each JVM stood still, for its collector or any other safepoint."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

LINE = re.compile(r"\[(\d+)ms\] Safepoint .* Total: (\d+) ns")


@dataclass(frozen=True)
class Pause:
    pid: int
    start: float
    end: float


def environment(folder: Path) -> dict[str, str]:
    return {"JAVA_TOOL_OPTIONS": f"-Xlog:safepoint:file={folder}/pauses-%p:timemillis"}


def read(folder: Path, pids: Iterable[int]) -> list[Pause]:
    return [
        Pause(pid, int(end_ms) / 1e3 - int(nanos) / 1e9, int(end_ms) / 1e3)
        for pid in pids
        for end_ms, nanos in LINE.findall((folder / f"pauses-{pid}").read_text())
    ]
