"""Rounds that add store groups. Data then moves from the old groups, the sources, to the new."""

import signal
import time
from collections.abc import Callable

from audit.changes.apply import Harm, apply, check_books, follow, resized
from audit.cluster import Node, Void
from audit.command import Command
from audit.faults.stage import Stage

REPLICAS = 3
ABANDONED_S = 4
MOST_STRIKES = 12


class _Growth:
    def __init__(self, stage: Stage, groups: int = 1) -> None:
        self._stage, self._cluster = stage, stage.cluster
        self._sources = self._cluster.groups
        self._topology = resized(self._cluster.topology, store=groups * REPLICAS)
        self._hits = 0

    def source(self) -> Node:
        return self._cluster.leader(self._stage.random.choice(self._sources))

    def target(self) -> Node:
        return self._cluster.leader(len(self._sources))

    def play(self, *strikes: Callable[[Command], object]) -> None:
        apply(self._stage, self._topology, *map(self._midway, strikes))
        if strikes:
            self._stage.say(f"{self._hits} of {len(strikes)} faults met the running command")
            if not self._hits:
                raise Void("the growth was over before its fault")

    def _midway(self, strike: Callable[[Command], object]) -> Harm:
        def harm(command: Command) -> None:
            while command.running and "slots" not in command.output:
                time.sleep(0.02)
            self._cluster.read()
            time.sleep(self._stage.random.uniform(0, 0.8))
            self._hits += command.running
            strike(command)

        return harm


def more_groups(stage: Stage) -> None:
    """Three at once. The books are read, and a backup is taken, while the data moves."""

    def take_cuts(command: Command) -> None:
        stage.take_backup()
        while command.running:
            check_books(stage)

    _Growth(stage, groups=3).play(take_cuts)


def interrupted_growth(stage: Stage) -> None:
    """A change that nobody carries on must cost nothing meanwhile."""

    def abandon(number: signal.Signals) -> Callable[[Command], None]:
        def strike(command: Command) -> None:
            command.interrupt(number)
            time.sleep(ABANDONED_S)
            check_books(stage)

        return strike

    _Growth(stage).play(*map(abandon, (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL)))


def crashes_in_growth(stage: Stage) -> None:
    """The leader of a source dies, and then the target's."""
    growth = _Growth(stage)

    def strike(_: Command) -> None:
        for victim in stage.random.sample((growth.source, growth.target), 2):
            stage.crash([node := victim()], 0.5)
            stage.await_ready(node)

    growth.play(strike)


def silence_in_growth(stage: Stage) -> None:
    """Leaders that have been replaced wake up, and believe in an earlier stage of the move."""
    growth = _Growth(stage)

    def strike(_: Command) -> None:
        stage.freeze([growth.source(), growth.target(), stage.any("ledger")], 3)
        island = [growth.source(), stage.any("pricing"), stage.any("ledger")]
        with stage.fault("cut", island), stage.network.cut(island, stage.others(island)):
            time.sleep(4)

    growth.play(strike)


def stale_routes(stage: Stage) -> None:
    """A node of each tier sleeps through the move, and wakes with requests in its sockets."""

    def strike(command: Command) -> None:
        sleepers = [stage.any("pricing"), stage.any("ledger"), stage.cluster.leader(0)]
        with stage.cluster.frozen(sleepers), stage.fault("freeze", sleepers):
            give_up = time.monotonic() + 10
            while command.running and time.monotonic() < give_up:
                time.sleep(0.1)

    _Growth(stage).play(strike)


def storm_in_growth(stage: Stage) -> None:
    """One fault follows another for as long as the move lasts. Two commands drive it at once."""
    growth = _Growth(stage)

    def strike(command: Command) -> None:
        rival = stage.cluster.begin("apply", "--topology", stage.wanted)
        for _ in range(MOST_STRIKES):
            ledgers = stage.cluster.tier("ledger")
            victims = stage.random.choice([[growth.source()], [growth.target()], ledgers[1:]])
            if stage.random.random() < 0.5:
                stage.freeze(victims, 1)
            else:
                stage.crash(victims, 0)
            for node in victims:
                stage.await_ready(node)
            if not (command.running or rival.running):
                break
            time.sleep(stage.random.uniform(0, 0.3))
        follow(stage, rival)

    growth.play(strike)


def blackout_in_growth(stage: Stage) -> None:
    _Growth(stage).play(stage.black_out)


def lost_disks_in_growth(stage: Stage) -> None:
    """A source's leader returns with its disk from before the move, and the target's with none."""
    growth = _Growth(stage)
    source = growth.source()
    old_disk = stage.back_up(source)

    def strike(_: Command) -> None:
        victims = [source, growth.target()]
        with stage.down("replaced disks", victims):
            for node, disk in zip(victims, (old_disk, None)):
                stage.replace_disk(node, disk)

    growth.play(strike)
    stage.make_lead(source)
