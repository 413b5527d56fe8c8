"""Rounds in which replicas stay dead, and their groups go on without them."""

import time
from pathlib import Path

from audit.changes.apply import check_books, follow
from audit.cluster import Failure, Node
from audit.faults.stage import Stage
from audit.record import CHANGE

A_WHILE_S = 60
BACK_WITHIN_S = 5


def _kill_for_a_while(stage: Stage, nodes: list[Node]) -> None:
    with stage.fault("crash", nodes):
        stage.cluster.kill(nodes)
    time.sleep(A_WHILE_S)


def dead_zone(stage: Stage) -> None:
    """A minute after a zone's death, each surviving replica restarts. Then the zone returns."""
    cluster = stage.cluster
    lost = cluster.leader(0).zone
    dead = [node for node in cluster.nodes if node.zone == lost]
    with stage.fault(CHANGE, dead):
        _kill_for_a_while(stage, dead)
        for zone in {0, 1, 2} - {lost}:
            survivors = [node for node in cluster.tier("store") if node.zone == zone]
            stage.crash(survivors, 0)
            launched = time.monotonic()
            for node in survivors:
                stage.await_ready(node)
                cluster.leader(node.group or 0)
            took_s = time.monotonic() - launched
            what = f"zone {zone} was back in {took_s:.1f} s"
            stage.note(took_s <= BACK_WITHIN_S, what, "5 s", what, "voted_out", figure=what)
            time.sleep(3)
        cluster.start(dead)
        for node in dead:
            stage.await_ready(node)
    for node in dead:
        if node.tier == "store":
            stage.make_lead(node)


def outvoted_disks(stage: Stage) -> None:
    """As `lost-disks`, after C has been voted out. B's old disk still takes C for a member."""
    a, b, c = stage.cast()
    backups = [None, stage.back_up(b[1])]
    with stage.fault("lost disks", a + b + c):
        _kill_for_a_while(stage, c)
        stage.lose_disks(a, b, c, backups)


def changing_voters(stage: Stage) -> None:
    """C is voted out and taken back, and then A. B returns to the time when only A and B voted."""
    a, b, c = stage.cast()
    with stage.fault("lost disks", a + b + c):
        _kill_for_a_while(stage, c)
        backups: list[Path | None] = [stage.back_up(node) for node in b]
        stage.cluster.start(c)
        for node in c:
            stage.await_ready(node)
        _kill_for_a_while(stage, a)
        stage.lose_disks(c, b, a, backups)


def replaced_replicas(stage: Stage) -> None:
    """One leader is dead when it is declared lost. Another is frozen, and wakes up afterwards."""
    cluster = stage.cluster
    dead, frozen = map(cluster.leader, stage.some_groups())
    with stage.fault(CHANGE, [dead]):
        with stage.fault("crash", [dead]):
            cluster.kill([dead])
            stage.replace_disk(dead, None)
        _replace(stage, dead, dead.host)
    replace_frozen(stage, frozen, frozen.host)
    for node in (dead, frozen):
        stage.make_lead(cluster.named(node.name))
    check_books(stage)


def replace_frozen(stage: Stage, node: Node, host: str) -> None:
    with stage.fault(CHANGE, [node]), stage.cluster.frozen([node]):
        with stage.fault("freeze", [node]):
            time.sleep(1)
        _replace(stage, node, host)


def _replace(stage: Stage, node: Node, host: str) -> None:
    elsewhere = ["--host", host] * (host != node.host)
    command = stage.cluster.begin_on_one_host("replace", node.name, *elsewhere, host=host)
    if not follow(stage, command):
        raise Failure(str(command))
    stage.await_ready(stage.cluster.named(node.name))
