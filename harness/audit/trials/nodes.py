"""Promises about single nodes: their prices, their probes, and how they stop."""

import asyncio
import json
import signal

from audit.caller import Caller
from audit.cluster import Cluster
from audit.load.http1 import encode
from audit.trials.http1 import Socket
from audit.trials.http2 import connect
from audit.trials.shop import BUYER, ORDER, PAY, SELLER

# The promise's second, which ends as the next quote is sent.
PRICE_LIMIT_S = 1.0


async def prices(caller: Caller, cluster: Cluster) -> None:
    """Each pricing node in turn is the only one that runs, and has the old price in its copy."""
    basket = {"merchant": "seller", "items": [{"sku": "moving", "quantity": 1}]}
    for index, node in enumerate(cluster.tier("pricing")):
        with cluster.frozen([other for other in cluster.tier("pricing") if other != node]):
            for price in (100 + index, 200 + index):
                await caller.expect(200, "", SELLER, "PUT /v1/products/moving", {"price": price})
                await asyncio.sleep(PRICE_LIMIT_S)
                await caller.expect(200, f'"total":{price}', BUYER, "POST /v1/quotes", basket)


async def health(caller: Caller, cluster: Cluster) -> None:
    stores = cluster.tier("store")
    with cluster.frozen(stores):
        await asyncio.gather(
            *(
                caller.gateway.send(caller.request(BUYER, PAY, ORDER), caller.attempt())
                for _ in range(50)
            )
        )
        for node in (node for node in cluster.nodes if node not in stores):
            for path in ("/livez", "/readyz"):
                page = node.admin(path, timeout_s=5)
                caller.note(page is not None, f"{node.name} {path} in a stall", "200", page)
    await caller.expect(201, "", BUYER, PAY, ORDER)


async def drain(caller: Caller, cluster: Cluster) -> None:
    """The gateway is told to stop with requests half read, and others waiting at the ledger."""
    link, socket = await connect(caller), await Socket.to(caller)
    requests = [caller.request(BUYER, PAY, ORDER, Deadline_Ms="10000") for _ in range(5)]
    attempts = [caller.attempt(10) for _ in range(4)]
    with cluster.frozen(cluster.tier("ledger")):
        waiting = asyncio.gather(*map(link.exchange, requests[:3], attempts))
        await asyncio.sleep(0)
        half_sent, done = link.open(requests[3], attempts[3], ends=False)
        socket.writer.write(encode(requests[4])[:-1])
        await asyncio.sleep(0.1)
        cluster.signal(cluster.tier("gateway"), signal.SIGTERM)
        await asyncio.sleep(0.5)
        if not done.done():
            link.h2.end_stream(half_sent)
            link.flush()
        socket.writer.write(json.dumps(ORDER)[-1].encode())
        await asyncio.sleep(1)
    await waiting
    await asyncio.wait([done], timeout=11)
    for attempt in attempts:
        caller.note(attempt.outcome in ("applied", "refused"), "a stream", "an answer", attempt)
    caller.note(link.told_to_go, "the HTTP/2 connection", "GOAWAY", "none")
    answer = (await socket.until_closed(5)).lower()
    caller.note("connection: close" in answer, "an HTTP/1.1 request", "a last answer", answer)
