"""Waiting at a gateway that has no other traffic, and the end of that waiting."""

import asyncio

from audit.caller import Caller
from audit.cluster import Cluster
from audit.record import Attempt
from audit.trials.shop import MINT, ORDER, PAY

CALLERS = 20
STALL_S = 4
# Longer than the shortest deadline that may wait.
LONG_STALL_S = 14
SHORTEST_WAITING_MS = 12_000


async def _fund(caller: Caller, name: str) -> list[str]:
    shoppers = [f"{name}{index}" for index in range(CALLERS)]
    for shopper in shoppers:
        await caller.expect(201, "", MINT, "POST /v1/top-ups", {"shopper": shopper, "amount": 9})
    return [f"shopper:{shopper}" for shopper in shoppers]


async def _pay_in_turn(caller: Caller, shoppers: list[str], deadline_ms: int) -> list[Attempt]:
    async def pay(index: int) -> Attempt:
        await asyncio.sleep(index / CALLERS)
        request = caller.request(shoppers[index], PAY, ORDER, Deadline_Ms=str(deadline_ms))
        await caller.gateway.send(request, attempt := caller.attempt(deadline_ms / 1000))
        return attempt

    return await asyncio.gather(*map(pay, range(CALLERS)))


async def outlasts_a_stall(caller: Caller, cluster: Cluster) -> None:
    shoppers = await _fund(caller, "patient")
    with cluster.frozen(cluster.tier("ledger")):
        paying = asyncio.create_task(_pay_in_turn(caller, shoppers, 30_000))
        await asyncio.sleep(STALL_S)
    for shopper, attempt in zip(shoppers, await paying):
        caller.note(attempt.status == 201, f"{shopper} waits out a stall", "201", attempt)
        await caller.expect(200, '"balance":8', shopper, "GET /v1/account")


async def expires_while_waiting(caller: Caller, cluster: Cluster) -> None:
    shoppers = await _fund(caller, "outlasted")
    with cluster.frozen(cluster.tier("ledger")):
        paying = asyncio.create_task(_pay_in_turn(caller, shoppers, SHORTEST_WAITING_MS))
        await asyncio.sleep(LONG_STALL_S)
    await asyncio.sleep(1)
    for shopper, attempt in zip(shoppers, await paying):
        hinted = "retry-after" in attempt.headers
        caller.note(hinted, f"{shopper} cannot outlast a stall", "a hint in time", attempt)
        await caller.expect(200, '"balance":9', shopper, "GET /v1/account")
