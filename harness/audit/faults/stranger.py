"""Another cluster of the same shape, whose folders can end up in the wrong place."""

import asyncio
import time
from pathlib import Path

from audit.caller import Caller
from audit.cluster import Cluster
from audit.load.http1 import Http1
from audit.record import Clock

# Each adds a term, and a log with a later term looks like the better one.
RESTARTS = 2
TOP_UPS = 200


def leave_data(tree: Path, folder: Path, topology: Path) -> None:
    cluster = Cluster(tree, folder, topology)
    try:
        for _ in range(RESTARTS):
            cluster.up()
            gateway = Http1(cluster.tier("gateway")[0], Clock(time.monotonic()))
            asyncio.run(_enrich(Caller(cluster, gateway)))
            cluster.command("down")
    finally:
        cluster.kill(cluster.nodes)


async def _enrich(caller: Caller) -> None:
    """The audit's own shoppers get money there, so that any leak shows in its books."""
    for index in range(TOP_UPS):
        top_up = {"shopper": f"w0s{index}", "amount": 777}
        await caller.expect(201, "", f"operator:w{index % 4}", "POST /v1/top-ups", top_up)
