"""Starts the chores' cluster, and does each chore under its topic."""

import asyncio
import time
from pathlib import Path

from audit.chores import mishaps, routine
from audit.chores.desk import Desk
from audit.cluster import Cluster
from audit.record import Clock, write_lines

TOPOLOGY = Path(__file__).parents[1] / "topology.yaml"
CHORES = (
    mishaps.private_data,
    routine.books,
    routine.rotation,
    routine.foreground,
    mishaps.copied_folder,
    mishaps.missing_shard,
    mishaps.shards_of_different_times,
    routine.backup,
)


def run_chores(tree: Path, scratch: Path, out: Path) -> None:
    cluster = Cluster(tree, scratch / "chores" / "cluster", TOPOLOGY)
    cluster.up()
    desk = Desk(cluster, Clock(time.monotonic()), out)
    try:
        asyncio.run(_work(desk))
    finally:
        cluster.kill(cluster.nodes)
        write_lines(out / "probes-of-chores.jsonl", desk.caller.probes)
        desk.keep_logs("last-logs-of-chores")


async def _work(desk: Desk) -> None:
    desk.caller.topic = "private_data"
    await desk.till.open()
    for chore in CHORES:
        desk.clock.say(chore.__name__.replace("_", " "))
        desk.caller.topic = chore.__name__
        await chore(desk)
