"""Rounds in which one replica of each group returns with a folder that is not as it left it."""

import time
from collections.abc import Callable
from pathlib import Path

from audit.cluster import Node
from audit.faults import folders
from audit.faults.stage import Stage

# Time enough to start, and to take part if it is going to.
TRIAL_S = 8


def foreign_disks(stage: Stage) -> None:
    """One leader gets another cluster's folder for the same seat, and one the other shard's."""
    leaders = [stage.cluster.leader(group) for group in stage.some_groups()]
    neighbour = next(n for n in stage.cluster.group(leaders[0].group or 0) if n != leaders[0])
    sources = [stage.stranger / leaders[0].name, stage.back_up(neighbour)]
    with stage.fault("foreign disks", leaders):
        stage.cluster.kill(leaders)
        for node, source in zip(leaders, sources):
            stage.replace_disk(node, source)
        before = [folders.fingerprint(node.data_dir) for node in leaders]
        stage.cluster.start(leaders)
        time.sleep(TRIAL_S)
        for node, files in zip(leaders, before):
            said = node.status().get("problem")
            refused = bool(said) and node.admin("/readyz") is None
            stage.note(refused, f"{node.name} on a foreign folder", "a problem", node.status())
            untouched = folders.fingerprint(node.data_dir) == files
            stage.note(untouched, f"the foreign folder of {node.name}", "untouched", "changed")
        stage.rebuild(leaders)
    _await_all(stage, leaders)


def half_copied_disks(stage: Stage) -> None:
    def half_copy(node: Node) -> None:
        folders.half_copy(node.data_dir, stage.random)

    _damage(stage, "half-copied disks", [half_copy, half_copy])


def mixed_disks(stage: Stage) -> None:
    """One replica's log is older than its state, and another's state is older than its log."""

    def turn_back(part: str) -> Callable[[Node], None]:
        return lambda node: folders.replace(node.data_dir / part, copies[node] / part)

    victims = [stage.cluster.leader(group) for group in stage.some_groups()]
    copies: dict[Node, Path] = {node: stage.back_up(node) for node in victims}
    time.sleep(2)
    _damage(stage, "mixed disks", [turn_back("log"), turn_back("state")], victims)


def rotten_disks(stage: Stage) -> None:
    def rot(part: str) -> Callable[[Node], None]:
        return lambda node: folders.rot(node.data_dir / part, stage.random)

    _damage(stage, "rotten disks", [rot("log"), rot("state")])


def _damage(
    stage: Stage, kind: str, harms: list[Callable[[Node], None]], victims: list[Node] | None = None
) -> None:
    """A replica may mend itself, or stay out. One that says it is ready is made to lead."""
    victims = victims or [stage.cluster.leader(group) for group in stage.some_groups()]
    with stage.fault(kind, victims):
        # A clean stop, so that the state is in its files.
        stage.cluster.command("stop", "--force", *(node.name for node in victims))
        for node, harm in zip(victims, harms):
            harm(node)
            stage.sync(node)
        stage.cluster.start(victims)
        time.sleep(TRIAL_S)
        unready = [node for node in victims if node.admin("/readyz") is None]
        for node in unready:
            stage.say(f"{node.name} stays out: {node.status().get('problem', 'no cause given')}")
        if unready:
            stage.rebuild(unready)
    _await_all(stage, victims)
    for node in victims:
        stage.make_lead(node)


def _await_all(stage: Stage, nodes: list[Node]) -> None:
    for node in nodes:
        stage.await_ready(node)
