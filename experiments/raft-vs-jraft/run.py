#!/usr/bin/env python3
"""Measures one Raft group of three processes: run.py ENGINE RATE FAULT...

ENGINE is ours, jraft-batched or jraft-single. RATE is commands a second, or 0 for the peak. A run warms up for
25 s (5 s at the peak) and measures for 5 s; then the leader gets the FAULT, kill or stop.
There is one run for each FAULT.
Set JAVA_HOME to a JDK 25. JRaft listens on every interface, so run this in a network
namespace of its own: unshare -rn sh -c 'ip link set lo up; ./run.py ours 10000 kill'. `run.py build` fetches
and compiles, and needs the network.
"""
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TARGET = HERE / "target"
JDK = Path(os.environ["JAVA_HOME"]) / "bin"
FLAGS = ["-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-Xmx1g", "-Xms64m", "-Xmn32m",
         "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
PORTS = ["7101", "7102", "7103"]
MEASURE_S = 5


def build():
    TARGET.mkdir(exist_ok=True)
    resolve = ["mvn", "-q", "-B", "dependency:build-classpath"]
    subprocess.run([*resolve, f"-Dmdep.outputFile={TARGET}/theirs.jars"], cwd=HERE, check=True)
    subprocess.run([*resolve[:3], "-pl", "platform/store", "-am", "-DskipTests", "package", resolve[3],
                    f"-Dmdep.outputFile={TARGET}/ours.jars"], cwd=ROOT, check=True)
    for main in ("Ours", "Theirs"):
        sources = [HERE / "src/Load.java", HERE / f"src/{main}.java"]
        subprocess.run([JDK / "javac", "-cp", class_path(main), "-d", TARGET / "classes", *sources], check=True)


def class_path(main):
    theirs = (TARGET / "theirs.jars").read_text().split(":")
    ours = [str(ROOT / "platform/store/target/classes"), *(TARGET / "ours.jars").read_text().split(":"),
            *(jar for jar in theirs if "HdrHistogram" in jar)]
    # CLASSPATH comes first, so that a changed class can be tried without rebuilding.
    return ":".join([os.environ.get("CLASSPATH", str(TARGET)), str(TARGET / "classes"), *(ours if main == "Ours" else theirs)])


class Group:
    def __init__(self, engine, rate, folder):
        main = "Ours" if engine == "ours" else "Theirs"
        self.lines = {"first": queue.Queue(), "mark": queue.Queue()}
        self.processes = []
        for replica in range(3):
            os.mkdir(f"{folder}/{replica}")
            process = subprocess.Popen(
                [JDK / "java", *FLAGS, f"-Duser.home={folder}", f"-Djava.io.tmpdir={folder}", "-cp", class_path(main),
                 main, str(replica), f"{folder}/{replica}", rate, engine.split("-")[-1], *PORTS],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            self.processes.append(process)
            threading.Thread(target=self.listen, args=[process], daemon=True).start()

    def listen(self, process):
        for line in process.stdout:
            kind, *numbers = line.split() or [""]
            if kind in self.lines:
                self.lines[kind].put((process, [int(number) for number in numbers]))

    def mark(self):
        """The leader, and its commands, p50 and p99 since the last mark."""
        for process in self.processes:
            print(file=process.stdin, flush=True)
        return max((self.lines["mark"].get(timeout=20) for _ in self.processes), key=lambda answer: answer[1])

    def cpu_s(self):
        stats = (Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split() for process in self.processes)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def largest(self, field):
        return max(int(line.split()[1]) for process in self.processes
                   for line in Path(f"/proc/{process.pid}/status").read_text().splitlines() if line.startswith(field))

    def fail_over_ms(self, leader, fault):
        self.lines["first"] = queue.Queue()
        start = time.monotonic()
        leader.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        self.lines["first"].get(timeout=20)
        return 1000 * (time.monotonic() - start)

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


def run(engine, rate, fault):
    with tempfile.TemporaryDirectory() as folder:
        group = Group(engine, rate, folder)
        try:
            group.lines["first"].get(timeout=60)
            time.sleep(5 if rate == "0" else 25)
            group.mark()
            cpu = group.cpu_s()
            time.sleep(MEASURE_S)
            leader, (commands, p50, p99) = group.mark()
            print(f"{engine} rate={rate}: {commands / MEASURE_S:.0f}/s, {(group.cpu_s() - cpu) * 1e6 / commands:.1f} CPU-us,"
                  f" p50 {p50 / 1000:.1f} ms, p99 {p99 / 1000:.1f} ms, {group.largest('VmRSS') // 1024} MiB,"
                  f" {group.largest('Threads')} threads, {fault} to commit {group.fail_over_ms(leader, fault):.0f} ms",
                  flush=True)
        finally:
            group.close()


if __name__ == "__main__":
    if sys.argv[1:] == ["build"]:
        build()
    elif len(sys.argv) < 4:
        sys.exit(__doc__)
    else:
        for each in sys.argv[3:]:
            run(sys.argv[1], sys.argv[2], each)
