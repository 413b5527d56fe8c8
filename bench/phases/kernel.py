"""Uses perf to see what the kernel does for each thread, and how long syncs take."""

import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

# The first that matches a kernel stack names its work.
WORK = {
    "sockets": re.compile(r"sock_|tcp_|net_rx"),
    "files": re.compile(r"vfs_|ext4_|xfs_|btrfs_|filemap_"),
    "other kernel": re.compile(r"\bffff[0-9a-f]{12} "),
}
COMPUTING = "computing"
SAMPLES_PER_S = 99
SAMPLE = re.compile(r"^(\S.*?) +(\d+) +([\d.]+):(.*\n(?:\t.*\n)*)", re.M)


@dataclass(frozen=True)
class Sample:
    at: float
    tid: int
    name: str
    work: str


@dataclass(frozen=True)
class Sync:
    start: float
    end: float
    tid: int


@dataclass(frozen=True)
class Profile:
    samples: list[Sample]
    syncs: list[Sync]


@contextmanager
def recording(folder: Path, stacks: bool) -> Iterator[None]:
    events = {
        "stacks": ["-e", f"cpu-clock/freq={SAMPLES_PER_S}/", "-g", "--kernel-callchains"],
        "syncs": ["-e", "syscalls:sys_enter_fdatasync,syscalls:sys_exit_fdatasync"],
    }
    if not stacks:
        del events["stacks"]
    common = ["perf", "record", "--all-cpus", "--quiet", "--no-buildid", "--clockid", "monotonic"]
    recorders = [
        subprocess.Popen([*common, *words, "-o", folder / name]) for name, words in events.items()
    ]
    try:
        yield
    finally:
        for recorder in recorders:
            recorder.send_signal(signal.SIGINT)
            recorder.wait()


def script(file: Path, fields: str) -> str:
    if not file.exists():
        return ""
    return subprocess.check_output(["perf", "script", "-i", file, "-F", fields], text=True)


def read(folder: Path) -> Profile:
    boot = time.time() - time.monotonic()
    samples, syncs, entered = [], [], {}
    for name, tid, at, stack in SAMPLE.findall(script(folder / "stacks", "comm,tid,time,ip,sym")):
        work = next((kind for kind, frames in WORK.items() if frames.search(stack)), COMPUTING)
        samples.append(Sample(boot + float(at), int(tid), name, work))
    for line in script(folder / "syncs", "tid,time,event").splitlines():
        tid, at, event = line.replace(":", " ", 1).split()
        if "enter" in event:
            entered[tid] = boot + float(at)
        elif tid in entered:
            syncs.append(Sync(entered.pop(tid), boot + float(at), int(tid)))
    return Profile(samples, syncs)
