"""Starts a cluster and the load, plays the rounds, and leaves the record in a folder."""

import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from audit.archive import office
from audit.cluster import Cluster, Failure, Void, shell
from audit.faults import stranger
from audit.faults.disks import Disk
from audit.faults.network import Network
from audit.faults.rounds import ROUNDS
from audit.faults.stage import Stage
from audit.fleet import Fleet
from audit.goodput import HOLD_S, RECOVERY_LIMIT_S, Goodput
from audit.processes import kill
from audit.record import Clock, write_lines
from audit.restored import restore
from audit.traffic import Load, Traffic

ZONES = 3
START_LIMIT_S = 30


@dataclass(frozen=True)
class Upgrade:
    earlier_tree: Path
    after_crash: bool


@dataclass
class Plan:
    tree: Path
    scratch: Path
    out: Path
    load: Load
    rounds: list[str]
    isolated: bool
    upgrade: Upgrade | None
    old_keys: bool
    several_hosts: bool

    @property
    def changes_shape(self) -> bool:
        return any(ROUNDS[name].changes for name in self.rounds)


class Conductor:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._clock = Clock(time.monotonic())
        topology = office.TOPOLOGY if plan.old_keys else Path(__file__).with_name("topology.yaml")
        first_tree = plan.upgrade.earlier_tree if plan.upgrade else plan.tree
        self._topology = topology
        self._lacking = {} if shutil.which("h2load") else {"h2load": "needs h2load"}
        self._disks = self._make_disks()
        folder = plan.scratch / "cluster"
        if self._disks:
            # A new cluster begins only on the disk that it was made on.
            (on_disk := self._disks[-1].root / folder.name).mkdir()
            folder.symlink_to(on_disk)
        kind = Fleet if plan.several_hosts else Cluster
        self._cluster = kind(first_tree, folder, topology)
        self._skipped: dict[str, str] = {}
        self._failures: list[str] = []

    def run(self) -> None:
        seed = self._plan.load.seed
        self._put_replicas_on_disks()
        stage = Stage(
            self._cluster, self._network(), self._disks, self._clock, seed, self._plan.out
        )
        if "foreign-disks" in self._plan.rounds:
            stranger.leave_data(self._plan.tree, stage.stranger, self._topology)
        try:
            self._cluster.up()
            self._under_load(stage)
        finally:
            kill(self._cluster.processes())
            for folder in self._cluster.folders:
                shutil.copytree(folder / "logs", self._plan.out / "logs" / folder.name)
        for backup in stage.backups:
            self._clock.say(f"restoring {backup.folder.name}")
            stage.probes += restore(self._plan.tree, backup, self._plan.out, self._clock)
        write_lines(self._plan.out / "probes-of-rounds.jsonl", stage.probes)

    def _network(self) -> Network | None:
        try:
            if not self._plan.isolated:
                raise Void("this user cannot make a network namespace")
            return Network(self._cluster)
        except (Void, FileNotFoundError) as cause:
            self._lacking["network"] = "needs nft and a network namespace"
            self._clock.say(str(cause).strip())
            return None

    def _make_disks(self) -> list[Disk]:
        try:
            if not self._plan.isolated:
                raise Void("this user cannot make a mount namespace")
            return [Disk(self._plan.scratch / f"disk-{index}") for index in range(ZONES + 1)]
        except (Void, FileNotFoundError) as cause:
            self._lacking["disks"] = "needs root, mkfs.ext4 and loop devices"
            self._clock.say(str(cause).strip())
            return []

    def _put_replicas_on_disks(self) -> None:
        if not self._disks:
            return
        self._cluster.read()
        for node in self._cluster.tier("store"):
            folder = self._disks[node.zone].root / node.name
            folder.mkdir()
            node.data_dir.symlink_to(folder)
        shell("sync", "--file-system", *(disk.root for disk in self._disks))

    def _under_load(self, stage: Stage) -> None:
        plan = self._plan
        traffic: Traffic | office.Office = (
            office.Office(self._cluster, plan.load.seed, self._clock, plan.out)
            if plan.old_keys
            else Traffic(self._cluster, plan.load, self._clock, plan.out)
        )
        if plan.upgrade or plan.changes_shape:
            traffic.keeps_replays.set()
        goodput = traffic.start()
        interrupted = ""
        try:
            for name in plan.rounds:
                self._play(name, stage, goodput)
                if plan.upgrade and self._cluster.tree != plan.tree:
                    self._upgrade(stage, plan.upgrade)
                    if not plan.changes_shape:
                        traffic.keeps_replays.clear()
                    self._settle(stage, goodput)
        except Void as cause:
            self._clock.say(interrupted := f"{stage.round}: {cause}")
            self._failures += [interrupted] * isinstance(cause, Failure)
            # What was acknowledged so far must still be there, whether or not this succeeds.
            self._cluster.begin("up").wait(START_LIMIT_S)
            self._cluster.read()
            time.sleep(RECOVERY_LIMIT_S + HOLD_S)
        remarks = {"skipped": self._skipped, "exited": self._failures, "interrupted": interrupted}
        traffic.finish(stage.log, remarks)
        if plan.changes_shape and not plan.old_keys:
            stage.round = "the end"
            stage.take_backup(last=True)

    def _upgrade(self, stage: Stage, upgrade: Upgrade) -> None:
        """Under load. After a crash, the new build has the earlier one's log to replay."""
        self._clock.say("upgrade")
        stage.round = "upgrade"
        with stage.fault("upgrade", self._cluster.nodes):
            if upgrade.after_crash:
                self._cluster.kill(self._cluster.nodes)
            else:
                self._cluster.command("down")
            self._cluster.tree = self._plan.tree
            self._cluster.up()

    def _play(self, name: str, stage: Stage, goodput: Goodput) -> None:
        if reason := self._lacking.get(ROUNDS[name].needs):
            self._skipped[name] = reason
            self._clock.say(f"{name} is skipped: it {reason}")
            return
        self._clock.say(name)
        stage.round = name
        ROUNDS[name].play(stage)
        self._settle(stage, goodput)

    def _settle(self, stage: Stage, goodput: Goodput) -> None:
        end = stage.log[-1].end
        time.sleep(HOLD_S)
        while (now := self._clock.now()) < end + RECOVERY_LIMIT_S + HOLD_S + 1:
            if goodput.recovery_s(end, now - 0.1) is not None:
                break
            time.sleep(0.2)
        if dead := [node for node in self._cluster.nodes if not self._cluster.running(node)]:
            self._failures += [f"{node.name} exited by itself in {stage.round}" for node in dead]
            self._cluster.start(dead)
