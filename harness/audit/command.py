"""One `tallowpay` command, run on one or several hosts at once, and open to interruption."""

import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

Line = Sequence[str | Path]


class Command:
    def __init__(self, tree: Path, lines: Sequence[Line]) -> None:
        self._line = " ".join(map(str, lines[0]))
        self._output = tempfile.TemporaryFile("a+")
        self._processes = [
            subprocess.Popen(
                [tree / "tallowpay", *line], stdout=self._output, stderr=subprocess.STDOUT
            )
            for line in lines
        ]

    @property
    def codes(self) -> list[int | None]:
        return [process.poll() for process in self._processes]

    @property
    def running(self) -> bool:
        return None in self.codes

    @property
    def succeeded(self) -> bool:
        return set(self.codes) == {0}

    @property
    def output(self) -> str:
        self._output.seek(0)
        return self._output.read()

    def interrupt(self, number: signal.Signals = signal.SIGKILL) -> None:
        for process in self._processes:
            process.send_signal(number)
        for process in self._processes:
            process.wait()

    def wait(self, limit_s: float = 240) -> "Command":
        give_up = time.monotonic() + limit_s
        while self.running and time.monotonic() < give_up:
            time.sleep(0.01)
        self.interrupt()
        return self

    def __str__(self) -> str:
        return f"{self._line} gave {self.codes}: {self.output[-1500:]}"
