"""Runs `apply` to its end, perhaps through harm, and requires the shape that was asked for."""

import re
import time
from collections.abc import Callable

from audit.cluster import Failure, Node
from audit.command import Command
from audit.faults.stage import Stage
from audit.record import CHANGE

Harm = Callable[[Command], None]
LIMIT_S = 240
# A command that met a fault may give up, but repeating it must finish the change.
TRIES_AFTER_HARM = 2


def _count(tier: str) -> str:
    return rf"(?m)^({tier}: (?:{{nodes: )?)(\d+)"


def resized(topology: str, **changes: int) -> str:
    for tier, more in changes.items():
        topology = re.sub(_count(tier), lambda m: f"{m[1]}{int(m[2]) + more}", topology)
    return topology


def apply(stage: Stage, topology: str, *harms: Harm, kind: str = CHANGE) -> None:
    """Each harm is done to a run of its own, as long as the change is unfinished."""
    cluster = stage.cluster
    before = {node.seat: node for node in cluster.nodes}
    wanted = stage.wanted
    wanted.write_text(topology)
    changed: list[Node] = []
    with stage.fault(kind, changed):
        try:
            for harm in harms:
                harm(command := cluster.begin("apply", "--topology", wanted))
                follow(stage, command)
            for _ in range(TRIES_AFTER_HARM if harms else 1):
                if follow(stage, command := cluster.begin("apply", "--topology", wanted)):
                    break
            else:
                raise Failure(str(command))
        finally:
            after = {node.seat: node for node in cluster.nodes}
            changed += [(before | after)[seat] for seat in before.keys() ^ after.keys()]
    cluster.topology = topology
    for tier in ("gateway", "pricing", "ledger", "store"):
        asked, listed = re.findall(_count(tier), topology)[0][1], len(cluster.tier(tier))
        stage.note(int(asked) == listed, f"nodes of the tier {tier}", asked, listed, "apply")
    for node in cluster.nodes:
        stage.await_ready(node)
    check_books(stage)


def follow(stage: Stage, command: Command) -> bool:
    """Waits for the command, and watches the nodes that it starts meanwhile."""
    give_up = time.monotonic() + LIMIT_S
    while command.running and time.monotonic() < give_up:
        time.sleep(0.2)
        stage.cluster.read()
        stage.publish_gateways()
    command.interrupt()
    stage.cluster.read()
    stage.publish_gateways()
    stage.keep_output(command)
    stage.note("\tat " not in command.output, "the output", "no stack trace", command, "apply")
    return command.succeeded


def check_books(stage: Stage) -> None:
    books = stage.cluster.begin_on_one_host("books").wait()
    stage.note(books.succeeded, f"books in {stage.round}", "0", books, "changed_books")
