"""The commands that are meant to be run while the cluster trades."""

import asyncio
import random
import shutil
from contextlib import suppress

from audit.chores.desk import Desk
from audit.chores.mishaps import FAILED
from audit.cluster import Void
from audit.faults import folders
from audit.load.wire import token

START_LIMIT_S = 30
# About when a command has started and begins its work.
STARTING_S = 0.7


async def books(desk: Desk) -> None:
    async with desk.till.trading():
        for _ in range(3):
            await desk.books(0)
    await desk.till.reconcile("after trial balances")


async def foreground(desk: Desk) -> None:
    """Every ledger is replaced by one that `run` runs."""
    cluster = desk.cluster
    node = cluster.tier("ledger")[0]
    await desk.expect(FAILED, node.name, "run", "--dir", cluster.folder, node.name)
    cluster.command("stop", *(ledger.name for ledger in cluster.tier("ledger")))
    process = await desk.spawn("run", "--dir", cluster.folder, node.name)
    output = asyncio.create_task(process.communicate())
    give_up = desk.clock.now() + START_LIMIT_S
    while node.admin("/readyz") is None:
        if desk.clock.now() > give_up:
            raise Void(f"{node.name} has not become ready in the foreground")
        await asyncio.sleep(0.1)
    async with desk.till.trading():
        await asyncio.sleep(1)
    await desk.till.reconcile("through a ledger in the foreground")
    with suppress(ProcessLookupError):
        process.terminate()
    log = (await output)[0].decode()
    desk.caller.note(f'"node":"{node.name}"' in log, "run's output", "the node's log", log[-300:])
    desk.caller.note(node.admin("/livez") is None, "run, after SIGTERM", "gone", "still there")
    await desk.up()


async def rotation(desk: Desk) -> None:
    cluster, caller = desk.cluster, desk.caller
    old_token = "Bearer " + token(cluster.token_key, "shopper:s0")

    async def rotate(*arguments: str) -> None:
        await desk.expect((0,), "", "rotate", "--dir", cluster.folder, *arguments)

    async def show_old_token(status: int) -> None:
        await caller.expect(status, "", "shopper:s0", "GET /v1/account", Authorization=old_token)

    async with desk.till.trading() as sales:
        await rotate("token")
        await show_old_token(200)
        cluster.read()
        caller.token_key = cluster.token_key
        await rotate("link")
        await rotate("link", "--retire")
        await rotate("token", "--retire")
        await show_old_token(401)
    desk.require_all_paid("through both rotations", sales)
    await desk.till.reconcile("after both rotations")


async def backup(desk: Desk) -> None:
    """The second backup, into the same folder, meets the loss of a leader, and is restored."""
    cluster, saved = desk.cluster, desk.scratch / "backup"
    async with desk.till.trading():
        await desk.expect((0,), "", "backup", "--dir", cluster.folder, "--out", saved)
        await asyncio.sleep(1)
        began = desk.clock.now()
        asyncio.get_running_loop().call_later(STARTING_S, cluster.kill, [cluster.leader(0)])
        await desk.expect((0,), "", "backup", "--dir", cluster.folder, "--out", saved)
    cluster.kill(cluster.nodes)
    desk.keep_logs("logs-of-chores")
    shutil.rmtree(cluster.folder)

    rotten = shutil.copytree(saved, desk.scratch / "rotten")
    folders.rot(rotten, random.Random(1))
    await desk.expect(FAILED, "", "restore", "--from", rotten, "--dir", desk.scratch / "nothing")

    await desk.expect((0,), "", "restore", "--from", saved, "--dir", cluster.folder)
    if not cluster.folder.exists():
        return
    await desk.up()
    desk.require_private(saved)
    await desk.books(0)
    await desk.till.reconcile("after a restore", forgets_after=began)
    async with desk.till.trading() as sales:
        await asyncio.sleep(1)
    paid = sum(sale.attempt.status == 201 for sale in sales)
    desk.caller.note(paid > len(sales) / 2, "checkouts after a restore", "paid", paid)
    await desk.till.reconcile("of new checkouts after a restore")
