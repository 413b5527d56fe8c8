"""Looks at processes, and signals them."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path


def alive(pid: int) -> bool:
    """A process has let go of its files only once all of its threads are gone."""
    process = Path(f"/proc/{pid}")
    try:
        zombie = "\nState:\tZ" in (process / "status").read_text()
        return not zombie or len(os.listdir(process / "task")) > 1
    except OSError:
        return False


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def kill(pids: list[int]) -> None:
    send(pids, signal.SIGKILL)
    while any(map(alive, pids)):
        time.sleep(0.01)


def working_in(folder: Path) -> list[int]:
    """Those whose command line names something in the folder."""
    names, pids = (f"{folder}/", f"{folder.resolve()}/"), []
    for line in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            pids += [int(line.parent.name)] * any(name in line.read_text() for name in names)
    return pids
