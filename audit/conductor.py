"""Starts a cluster and the load, plays the rounds, and leaves the record in a folder."""

import json
import multiprocessing
import resource
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from audit import probes
from audit.cluster import Cluster, Void, port_of, shell
from audit.faults.disks import Disk
from audit.faults.network import Network
from audit.faults.rounds import ROUNDS
from audit.faults.stage import Stage
from audit.goodput import HOLD_S, RECOVERY_LIMIT_S, Goodput, Tally
from audit.load.worker import Assignment, work
from audit.record import Clock, write_lines
from audit.scraper import Scraper

WARM_UP_S = 13
RATE_PER_WORKER = 600
ZONES = 3
STORE_NODES = 6


@dataclass
class Plan:
    tree: Path
    scratch: Path
    out: Path
    seed: int
    rate_per_s: int
    rounds: list[str]
    isolated: bool


class Conductor:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._clock = Clock(time.monotonic())
        topology = Path(__file__).with_name("topology.yaml")
        self._cluster = Cluster(plan.tree, plan.scratch / "cluster", topology)
        self._lacking: dict[str, str] = {}
        self._skipped: dict[str, str] = {}
        self._exited: list[str] = []

    def run(self) -> None:
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        stage = Stage(self._cluster, self._network(), self._disks(), self._clock, self._plan.seed)
        try:
            self._cluster.up()
            self._under_load(stage)
        finally:
            self._cluster.kill(self._cluster.nodes)
            shutil.copytree(self._cluster.folder / "logs", self._plan.out / "logs")

    def _network(self) -> Network | None:
        try:
            if not self._plan.isolated:
                raise Void("this user cannot make a network namespace")
            shell("ip", "link", "set", "lo", "up")
            return Network(self._cluster)
        except (Void, FileNotFoundError) as cause:
            self._lacking["network"] = "needs nft and a network namespace"
            self._say(str(cause).strip())
            return None

    def _disks(self) -> list[Disk]:
        try:
            if not self._plan.isolated:
                raise Void("this user cannot make a mount namespace")
            disks = [Disk(self._plan.scratch / f"disk-{zone}") for zone in range(ZONES)]
        except (Void, FileNotFoundError) as cause:
            self._lacking["disks"] = "needs root, mkfs.ext4 and loop devices"
            self._say(str(cause).strip())
            return []
        for index in range(STORE_NODES):
            folder = disks[index % ZONES].root / f"store-{index}"
            folder.mkdir()
            (self._cluster.folder / folder.name).symlink_to(folder)
        shell("sync", "--file-system", *(disk.root for disk in disks))
        return disks

    def _under_load(self, stage: Stage) -> None:
        plan, cluster = self._plan, self._cluster
        ports = {node.name: port_of(node.url) for node in cluster.tier("gateway")}
        forking = multiprocessing.get_context("fork")
        stop = forking.Event()
        count = -(-plan.rate_per_s // RATE_PER_WORKER)
        shared = plan.seed, plan.rate_per_s / count, ports, cluster.token_key, self._clock, plan.out
        jobs = [Assignment(f"w{i}", *shared, Tally(), forking.Event(), stop) for i in range(count)]
        workers = [forking.Process(target=work, args=(job,), daemon=True) for job in jobs]
        for worker in workers:
            worker.start()
        if not all(job.trading.wait(90) for job in jobs):
            raise Void("the market did not open")
        scraper = Scraper(cluster.nodes, self._clock)
        scraper.start()
        time.sleep(WARM_UP_S)
        write_lines(plan.out / "probes.jsonl", probes.run(cluster, self._clock))
        goodput = Goodput([job.tally for job in jobs], self._clock.now())
        interrupted = ""
        try:
            for name in plan.rounds:
                self._play(name, stage, goodput)
        except Void as cause:
            # What was acknowledged so far must still be there.
            interrupted = f"{stage.round}: {cause}"
            cluster.up()
        write_lines(plan.out / "samples.jsonl", scraper.finish())
        write_lines(plan.out / "faults.jsonl", stage.log)
        summary = {
            "seed": plan.seed,
            "stopped": self._clock.now(),
            "skipped": self._skipped,
            "exited": self._exited,
            "interrupted": interrupted,
        }
        (plan.out / "run.json").write_text(json.dumps(summary))
        stop.set()
        self._say("reading everything back")
        for worker in workers:
            worker.join(180)
            if worker.exitcode != 0:
                raise Void("a load process did not finish")

    def _play(self, name: str, stage: Stage, goodput: Goodput) -> None:
        if reason := self._lacking.get(ROUNDS[name].needs):
            self._skipped[name] = reason
            self._say(f"{name} is skipped: it {reason}")
            return
        self._say(name)
        stage.round = name
        ROUNDS[name].play(stage)
        end = stage.log[-1].end
        time.sleep(HOLD_S)
        while (now := self._clock.now()) < end + RECOVERY_LIMIT_S + HOLD_S + 1:
            if goodput.recovery_s(end, now - 0.1) is not None:
                break
            time.sleep(0.2)
        if dead := [node for node in self._cluster.nodes if not self._cluster.running(node)]:
            self._exited += [f"{node.name} exited by itself in {name}" for node in dead]
            self._cluster.start(dead)

    def _say(self, message: str) -> None:
        print(f"{self._clock.now():6.1f} s  {message}", flush=True)
