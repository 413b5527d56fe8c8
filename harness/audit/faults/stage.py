"""The single steps of which rounds are made, and the log of when each was in force."""

import json
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.caller import Probe
from audit.cluster import Cluster, Failure, Node, shell
from audit.command import Command
from audit.faults import folders
from audit.faults.disks import Disk
from audit.faults.network import Network
from audit.processes import kill, send
from audit.record import GATEWAYS, Clock, Fault
from audit.restored import Backup

MOST_ELECTIONS = 4
ELECTION_S = 1.0


class Stage:
    def __init__(
        self,
        cluster: Cluster,
        network: Network | None,
        disks: list[Disk],
        clock: Clock,
        seed: int,
        out: Path,
    ) -> None:
        self.cluster = cluster
        # The last holds the cluster's folder, and the others the stores' data.
        self.disks = disks
        self.random = random.Random(f"{seed} faults")
        self.round = ""
        self.log: list[Fault] = []
        self.probes: list[Probe] = []
        self.backups: list[Backup] = []
        self.scratch = cluster.root.parent
        self.wanted = self.scratch / "wanted.yaml"
        self.stranger = self.scratch / "stranger"
        self._out = out
        self.say = clock.say
        self._network = network
        self._clock = clock

    @property
    def network(self) -> Network:
        assert self._network, "rounds that cut links are skipped without a network"
        return self._network

    def note(
        self, held: bool, what: str, expected: str, got: object, topic: str = "", figure: str = ""
    ) -> None:
        probe = Probe(topic or self.round, what, expected, str(got)[-600:], held, figure)
        self.probes.append(probe)

    def keep_output(self, command: Command) -> None:
        with (self._out / "commands.txt").open("a") as kept:
            kept.write(f"{self._clock.now():.1f} {self.round}: {command.codes}\n{command.output}\n")

    def publish_gateways(self) -> None:
        draft = self._out / "draft"
        draft.write_text(json.dumps({n.name: n.url for n in self.cluster.tier("gateway")}))
        draft.rename(self._out / GATEWAYS)

    def take_backup(self, last: bool = False) -> None:
        backup = Backup(self.scratch / f"backup-{len(self.backups)}", self._clock.now(), last)
        command = self.cluster.begin_on_one_host("backup", "--out", backup.folder).wait()
        self.note(command.succeeded, f"a backup in {self.round}", "0", command, "restored")
        self.backups += [backup] * command.succeeded

    def some_groups(self) -> list[int]:
        return self.random.sample(self.cluster.groups, 2)

    def cast(self) -> list[list[Node]]:
        """Three roles, each played by one replica of each of two groups."""
        groups = [self.random.sample(self.cluster.group(g), 3) for g in self.some_groups()]
        return [list(role) for role in zip(*groups)]

    def any(self, tier: str) -> Node:
        return self.random.choice(self.cluster.tier(tier))

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    @contextmanager
    def fault(self, kind: str, nodes: list[Node]) -> Iterator[None]:
        start = self._clock.now()
        try:
            yield
        finally:
            names = [node.name for node in nodes]
            self.log.append(Fault(self.round, kind, names, start, self._clock.now()))

    def freeze_tier(self, tier: str, seconds: float) -> None:
        self.freeze(self.cluster.tier(tier), seconds, f"freeze {tier}")

    def freeze(self, nodes: list[Node], seconds: float, kind: str = "freeze") -> None:
        # Logged from after the stop until before the thaw: the nodes were frozen throughout.
        with self.cluster.frozen(nodes), self.fault(kind, nodes):
            time.sleep(seconds)

    @contextmanager
    def down(self, kind: str, nodes: list[Node]) -> Iterator[None]:
        with self.fault(kind, nodes):
            self.cluster.kill(nodes)
            yield
            self.cluster.start(nodes)

    def crash(self, nodes: list[Node], seconds: float) -> None:
        with self.down("crash", nodes):
            time.sleep(seconds)

    def cut_power(self, nodes: list[Node], disks: list[Disk]) -> None:
        with self.fault("power loss", nodes):
            self.cluster.signal(nodes, signal.SIGSTOP)
            for disk in disks:
                disk.cut_power()
            self.cluster.kill(nodes)
            for disk in disks:
                disk.restore_power()
            self.cluster.start(nodes)

    def black_out(self, command: Command) -> None:
        """Hits a running command too, and nodes that it has launched but not yet listed."""
        with self.fault("power loss", self.cluster.nodes):
            command.interrupt()
            send(pids := self.cluster.processes(), signal.SIGSTOP)
            for disk in self.disks:
                disk.cut_power()
            kill(pids)
            for disk in self.disks:
                disk.restore_power()
            self.keep_output(self.cluster.begin("up").wait(30))
            self.cluster.read()

    def lose_disks(
        self, a: list[Node], b: list[Node], c: list[Node], backups: list[Path | None]
    ) -> None:
        """With C dead already: kills A and B, puts the backups in B's place, and starts A last."""
        self.cluster.kill(a + b)
        for node, backup in zip(b, backups):
            self.replace_disk(node, backup)
        self.cluster.start(b + c)
        time.sleep(4)
        self.cluster.start(a)

    def make_lead(self, node: Node) -> None:
        """A follower with wrong data answers nobody."""
        for _ in range(MOST_ELECTIONS):
            if (leader := self.cluster.leader(node.group or 0)) == node:
                return
            self.freeze([leader], ELECTION_S)
            time.sleep(ELECTION_S)

    def restart_gently(self, nodes: list[Node]) -> None:
        with self.fault("stop and start", nodes):
            self.cluster.command("stop", "--force", *(node.name for node in nodes))
            self.cluster.start(nodes)

    def back_up(self, node: Node) -> Path:
        """A copy of the node's folder as a crash would leave it."""
        copy = self.scratch / f"{self.round}-{node.name}"
        with self.cluster.frozen([node]), self.fault("backup", [node]):
            time.sleep(0.05)
            shutil.copytree(node.data_dir, copy)
        return copy

    def replace_disk(self, node: Node, backup: Path | None) -> None:
        folders.replace(node.data_dir.resolve(), backup)
        self.sync(node)

    def sync(self, node: Node) -> None:
        """An old disk holds its files for good, so a later power cut must not empty them."""
        shell("sync", "--file-system", node.data_dir.resolve())

    def rebuild(self, nodes: list[Node]) -> None:
        """The runbook's way to replace a replica."""
        self.cluster.kill(nodes)
        for node in nodes:
            self.replace_disk(node, None)
        self.cluster.start(nodes)

    def await_caught_up(self, node: Node) -> None:
        self._await(lambda: node.metric("tallowpay_store_rejoining") == 0, node, "caught up")

    def await_ready(self, node: Node) -> None:
        self._await(lambda: node.admin("/readyz") is not None, node, "become ready")

    def _await(self, condition: Callable[[], bool], node: Node, what: str) -> None:
        give_up = self._clock.now() + 30
        while not condition():
            if self._clock.now() > give_up:
                raise Failure(f"{node.name} has not {what} in 30 s: {node.status()}")
            time.sleep(0.2)
