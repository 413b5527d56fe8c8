"""Rounds that change the number of stateless nodes, or ask for numbers that cannot be."""

import re
import time

from audit.changes.apply import apply, follow, resized
from audit.faults.stage import Stage
from audit.record import RESIZE


def impossible_changes(stage: Stage) -> None:
    """Each is refused as bad input, and leaves the cluster as it was."""
    cluster = stage.cluster
    usual, before = cluster.topology, (cluster.nodes, cluster.pids)
    with stage.fault(RESIZE, []):
        for wrong in (
            resized(usual, store=-3),
            resized(usual, store=1),
            resized(usual, ledger=-len(cluster.tier("ledger"))),
            "opening_credit: 7\n" + re.sub(r"opening_credit.*", "", usual),
            "gateway: [",
        ):
            stage.wanted.write_text(wrong)
            follow(stage, command := cluster.begin("apply", "--topology", stage.wanted))
            refused = set(command.codes) == {2} and (cluster.nodes, cluster.pids) == before
            stage.note(refused, wrong, "exit code 2, and no change", command, "apply")


def resized_tiers(stage: Stage) -> None:
    """The new nodes must carry the load alone for a while, and are then removed."""
    cluster = stage.cluster
    usual, founders = cluster.topology, cluster.tier("pricing") + cluster.tier("ledger")
    apply(stage, resized(usual, gateway=1, pricing=2, ledger=2), kind=RESIZE)
    time.sleep(3)
    with stage.fault(RESIZE, founders):
        cluster.command("stop", *(node.name for node in founders))
        time.sleep(3)
        cluster.start(founders)
        for node in founders:
            stage.await_ready(node)
    grown = cluster.nodes
    apply(stage, usual, kind=RESIZE)
    for node in set(grown) - set(cluster.nodes):
        gone = node.admin("/livez") is None
        stage.note(gone, f"{node.name}, once removed", "stopped", "still running", "apply")
