"""Rounds that add and remove stateless nodes."""

import time

from audit.changes.apply import apply, resized
from audit.faults.stage import Stage
from audit.record import RESIZE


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
