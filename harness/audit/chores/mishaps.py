"""Folders that are copied, missing or turned back while the cluster is down."""

import asyncio
import shutil

from audit.chores.desk import Desk
from audit.cluster import shell
from audit.faults import folders

FAILED = (1, 2)


async def private_data(desk: Desk) -> None:
    """As it is made, and after a start from a careless copy, in which everything was open."""
    desk.require_private()
    await desk.down()
    shell("chmod", "--recursive", "go+rX", desk.cluster.folder)
    await desk.up()
    desk.require_private()


async def copied_folder(desk: Desk) -> None:
    with desk.cluster.frozen(desk.cluster.tier("store")):
        copy = shutil.copytree(desk.cluster.folder, desk.scratch / "copy")
    await desk.expect((0, *FAILED), "", "down", "--dir", copy)
    running = all(map(desk.cluster.running, desk.cluster.nodes))
    desk.caller.note(running, "down on a copy", "the original runs on", "it was stopped")


async def missing_shard(desk: Desk) -> None:
    async with desk.till.trading():
        await desk.down()
    newest = desk.set_aside(desk.cluster.group(1), "missing")
    for node in newest:
        folders.replace(node.data_dir, None)
    await desk.up(FAILED, "store-3")
    async with desk.till.trading():
        await desk.down()
    for node, copy in newest.items():
        folders.replace(node.data_dir, copy)
    await desk.up()
    await desk.till.reconcile("after a shard's folders were missing")


async def shards_of_different_times(desk: Desk) -> None:
    await desk.down()
    older = desk.set_aside(desk.cluster.group(0), "older")
    await desk.up()
    async with desk.till.trading() as forgotten:
        await asyncio.sleep(1)
    await desk.down()
    newest = desk.set_aside(desk.cluster.group(0), "newest")
    for node, copy in older.items():
        folders.replace(node.data_dir, copy)

    await desk.up(FAILED, "group 0")
    await desk.expect((0, *FAILED), "history_lost", "status", "--dir", desk.cluster.folder)
    await desk.books(1)
    paid = [sale for sale in forgotten if sale.attempt.status == 201]
    for closed in await asyncio.gather(*map(desk.till.close, paid[:20])):
        desk.caller.note(
            "not_applied" not in closed.body, "closing a paid key", "no denial", closed
        )
    async with desk.till.trading() as sales:
        await asyncio.sleep(1)
    told = any("history_lost" in sale.attempt.body for sale in sales)
    desk.caller.note(told, "checkouts on the older shard", "503 history_lost", "none")

    await desk.down()
    for node, copy in newest.items():
        folders.replace(node.data_dir, copy)
    await desk.up()
    await desk.till.reconcile("after the newest data was put back")
