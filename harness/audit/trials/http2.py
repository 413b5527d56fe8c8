"""HTTP/2's own mechanisms: flow control, framing, many streams and cancelled ones."""

import asyncio
import json

from audit.caller import Caller
from audit.cluster import Void
from audit.load.http2 import Connection, Http2
from audit.load.wire import Request
from audit.record import Attempt
from audit.trials.shop import BUYER, ORDER, PAY, expect_unused

PATIENCE_S = 20
_HEADER_TABLE_SIZE, _INITIAL_WINDOW_SIZE = 1, 4
_LARGE_ORDER = json.dumps(ORDER).ljust(30_000)


async def connect(caller: Caller, settings: dict[int, int] | None = None) -> Connection:
    assert isinstance(caller.gateway, Http2)
    connection = (await caller.gateway.connect()).connection
    if connection is None:
        raise Void("the trials' gateway takes no connection")
    if settings:
        connection.h2.update_settings(settings)
    await _together(caller, connection, [caller.request(BUYER, "GET /openapi.json")])
    return connection


async def _together(caller: Caller, link: Connection, requests: list[Request]) -> list[Attempt]:
    attempts = [caller.attempt(PATIENCE_S) for _ in requests]
    for index, request in enumerate(requests):
        request.headers |= {"X-Request-Id": f"s{index}", "Deadline-Ms": f"{PATIENCE_S}000"}
    if not link.retired:
        await asyncio.gather(*map(link.exchange, requests, attempts))
    return attempts


async def _pay(caller: Caller, link: Connection, what: str, count: int, body: str) -> None:
    """A burst may be refused as too much, but each stream must get an answer, and its own."""
    requests = [caller.request(BUYER, PAY, body) for _ in range(count)]
    attempts = await _together(caller, link, requests)
    wrong = [
        attempt
        for index, attempt in enumerate(attempts)
        if attempt.headers.get("x-request-id") != f"s{index}"
        or attempt.status not in (201, 429, 503)
        or (attempt.status == 201 and attempt.json()["request_id"] != f"s{index}")
    ]
    held = not wrong and any(attempt.status == 201 for attempt in attempts)
    caller.note(held, f"{what}: {len(wrong)} of {count} wrong", "201", (wrong or attempts)[0])


async def large_answers(caller: Caller) -> None:
    """Together they exceed the connection's window, and each alone the smaller streams'."""
    for line in ("GET /v1/cart", "GET /openapi.json"):
        whole = (await caller.expect(200, "", BUYER, line)).body
        for settings in ({_INITIAL_WINDOW_SIZE: 1000}, {_HEADER_TABLE_SIZE: 0}, None):
            link = await connect(caller, settings)
            attempts = await _together(caller, link, [caller.request(BUYER, line) for _ in "12345"])
            for attempt in attempts:
                held = attempt.body == whole or attempt.status in (429, 503)
                caller.note(held, f"{line} with {settings}", f"{len(whole)} bytes", attempt)


async def closed_window(caller: Caller) -> None:
    """An answer waits for a window that a later SETTINGS frame opens."""
    link = await connect(caller)
    link.h2.update_settings({_INITIAL_WINDOW_SIZE: 0})
    paying = asyncio.create_task(_pay(caller, link, "a window of 0", 3, json.dumps(ORDER)))
    await asyncio.sleep(0.5)
    link.h2.update_settings({_INITIAL_WINDOW_SIZE: 65_535})
    link.flush()
    await paying


async def large_bodies(caller: Caller) -> None:
    link = await connect(caller)
    await _pay(caller, link, "9 MB of bodies at once", 300, _LARGE_ORDER)
    await _pay(caller, link, "2,000 streams at once", 2000, json.dumps(ORDER))
    link.frame_bytes, link.padding_bytes = 1, 200
    await _pay(caller, link, "padded frames of one byte", 100, json.dumps(ORDER))


async def cancelled(caller: Caller) -> None:
    """Unfinished requests have no effect, and give back the window that they used."""
    link = await connect(caller)
    keys = [f"cancelled-{index}" for index in range(200)]
    for key in keys:
        if not link.retired:
            request = caller.request(BUYER, PAY, _LARGE_ORDER, Idempotency_Key=key)
            stream_id, _ = link.open(request, caller.attempt(PATIENCE_S), ends=False)
            await asyncio.sleep(0.005)
            link.cancel(stream_id)
    await _pay(caller, link, "after 200 cancelled streams", 5, _LARGE_ORDER)
    for key in keys[::10]:
        await expect_unused(caller, key)


async def wrong_length(caller: Caller) -> None:
    """RFC 9113 calls such a request malformed."""
    for key, length in (("short", "999"), ("long", "9")):
        request = caller.request(BUYER, PAY, ORDER, Idempotency_Key=key, Content_Length=length)
        await _together(caller, await connect(caller), [request])
        await expect_unused(caller, key)
