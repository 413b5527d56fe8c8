"""The single steps of which rounds are made, and the log of when each was in force."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.caller import Probe
from audit.cluster import Cluster, Node, Void, shell
from audit.faults import folders
from audit.faults.disks import Disk
from audit.faults.network import Network
from audit.record import Clock, Fault


class Stage:
    def __init__(
        self, cluster: Cluster, network: Network | None, disks: list[Disk], clock: Clock, seed: int
    ) -> None:
        self.cluster = cluster
        # The last holds the cluster's folder, and the others the stores' data.
        self.disks = disks
        self.random = random.Random(f"{seed} faults")
        self.round = ""
        self.log: list[Fault] = []
        self.probes: list[Probe] = []
        self.stranger = cluster.folder.parent / "stranger"
        self.say = clock.say
        self._network = network
        self._clock = clock

    @property
    def network(self) -> Network:
        assert self._network, "rounds that cut links are skipped without a network"
        return self._network

    def note(self, held: bool, what: str, expected: str, got: object) -> None:
        self.probes.append(Probe(self.round, what, expected, str(got)[:400], held))

    def any(self, tier: str) -> Node:
        return self.random.choice(self.cluster.tier(tier))

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    @contextmanager
    def fault(self, kind: str, nodes: list[Node]) -> Iterator[None]:
        start = self._clock.now()
        yield
        self.log.append(Fault(self.round, kind, [n.name for n in nodes], start, self._clock.now()))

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

    def restart_gently(self, nodes: list[Node]) -> None:
        with self.fault("stop and start", nodes):
            self.cluster.command("stop", *(node.name for node in nodes))
            self.cluster.start(nodes)

    def back_up(self, node: Node) -> Path:
        """A copy of the node's folder as a crash would leave it."""
        copy = self.cluster.folder.parent / f"{self.round}-{node.name}"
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
                raise Void(f"{node.name} has not {what} in 30 s")
            time.sleep(0.2)
