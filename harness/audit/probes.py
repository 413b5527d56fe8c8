"""Mistakes that callers make, the documented limits, and what one caller can see of another."""

import asyncio
import json

from audit.caller import Caller, Probe
from audit.cluster import Listing
from audit.load.http1 import Http1
from audit.load.wire import token
from audit.record import Clock, Json

ANN, BOB, SHOP, RIVAL, BANK = "shopper:ann", "shopper:bob", "merchant:m", "merchant:r", "operator:o"


def run(cluster: Listing, clock: Clock) -> list[Probe]:
    caller = Caller(cluster, Http1(cluster.tier("gateway")[0], clock))
    asyncio.run(probe(caller, "bad_input", "isolation"))
    return caller.probes


async def untouched(caller: Caller) -> bool:
    """The books balance only if the audit's own accounts start at zero."""
    for party in ("operator:w0", ANN):
        await caller.expect(200, '"balance":0', party, "GET /v1/account")
    return all(probe.held for probe in caller.probes)


def _order(quantity: object = 1, total: object = 100, sku: str = "a") -> Json:
    return {"merchant": "m", "items": [{"sku": sku, "quantity": quantity}], "expected_total": total}


async def probe(caller: Caller, input_topic: str, isolation_topic: str) -> None:
    caller.topic = input_topic
    await caller.expect(200, "", SHOP, "PUT /v1/products/a", {"price": 100})
    await caller.expect(201, "", BANK, "POST /v1/top-ups", {"shopper": "ann", "amount": 150})
    await _bad_input(caller)
    caller.topic = isolation_topic
    await _isolation(caller)


async def _bad_input(caller: Caller) -> None:
    expect, pay = caller.expect, "POST /v1/checkouts"
    for body in ("", "{", "{'merchant': 'm'}", json.dumps(_order()) + "x"):
        await expect(400, "malformed_json", ANN, pay, body)
    for quantity in (0, -1, 1.5, "1", None, 10_001, 2**64):
        await expect(400, "invalid_field", ANN, pay, _order(quantity))
    for total in (0, -100, 99.99, "100", 10**12 + 1):
        await expect(400, "invalid_field", ANN, pay, _order(total=total))
    lines = [{"sku": f"a{i}", "quantity": 1} for i in range(101)]
    extras: list[Json] = [{"items": []}, {"items": lines}, {"tip": 1}, {"merchant": "m" * 129}]
    for extra in extras:
        await expect(400, "invalid_field", ANN, pay, _order() | extra)
    await expect(400, "", ANN, pay, json.dumps(_order())[:-1] + ', "expected_total": 100}')
    await expect(404, "unknown_product", ANN, pay, _order(sku="nothing"))
    await expect(413, "body_too_large", ANN, pay, json.dumps(_order()) + " " * 33_000)
    await expect(431, "headers_too_large", ANN, "GET /v1/account", Cookie="c" * 9000)
    await expect(400, "missing_key", ANN, pay, _order(), Idempotency_Key="")
    await expect(400, "invalid_header", ANN, pay, _order(), Idempotency_Key="k" * 256)
    await expect(400, "invalid_header", ANN, pay, _order(), Deadline_Ms="2s")
    await expect(401, "missing_token", ANN, pay, _order(), Authorization="")
    expired = "Bearer " + token(caller.token_key, ANN, lifetime_s=-600)
    await expect(401, "expired_token", ANN, pay, _order(), Authorization=expired)
    await expect(400, "invalid_field", BANK, "POST /v1/top-ups", {"shopper": "", "amount": 1})
    await expect(404, "no_such_path", ANN, "GET /v1/checkout")
    await expect(405, "wrong_method", ANN, "GET /v1/checkouts")
    for query in ("limit=0", "limit=501", "after=x", "after=999", "cursor=1"):
        await expect(400, "", ANN, f"GET /v1/events?{query}")
    await expect(200, '"price":5', SHOP, "PUT /v1/products/th%C3%A9%2F1", {"price": 5})
    quote = {"merchant": "m", "items": [{"sku": "thé/1", "quantity": 10_000}]}
    await expect(200, '"total":50000', ANN, "POST /v1/quotes", quote)
    await expect(200, '"openapi"', ANN, "GET /openapi.json", Authorization="")
    await expect(200, '"balance":150', ANN, "GET /v1/account")


async def _isolation(caller: Caller) -> None:
    expect, pay = caller.expect, "POST /v1/checkouts"
    paid = await expect(201, "", ANN, pay, _order(), Idempotency_Key="mine")
    await expect(
        201,
        paid.body,
        ANN,
        pay,
        json.dumps(_order(), indent=2, sort_keys=True),
        Idempotency_Key='"mine"',
    )
    await expect(200, '"applied"', ANN, "POST /v1/keys/%22mine%22/close")
    await expect(200, '"open"', BOB, "GET /v1/keys/mine")
    await expect(200, '"open"', "merchant:ann", "GET /v1/keys/mine")
    await expect(402, "insufficient_funds", BOB, pay, _order(), Idempotency_Key="mine")
    await expect(200, '"not_applied"', BOB, "POST /v1/keys/next/close")
    await expect(200, '"open"', ANN, "GET /v1/keys/next")
    await expect(200, '"orders":[]', BOB, "GET /v1/orders")
    await expect(200, '"balance":0', "merchant:ann", "GET /v1/account")
    refund = {"order_id": paid.json().get("order_id", ""), "amount": 1}
    await expect(404, "unknown_order", RIVAL, "POST /v1/refunds", refund)
    await expect(403, "forbidden", ANN, "POST /v1/refunds", refund)
    await expect(403, "forbidden", ANN, "POST /v1/top-ups", {"shopper": "ann", "amount": 1})
    await expect(403, "forbidden", ANN, "PUT /v1/products/a", {"price": 1})
    await expect(403, "forbidden", SHOP, pay, _order())
    foreign = "Bearer " + token(b"the key of another cluster, say.", ANN)
    await expect(401, "invalid_token", ANN, "GET /v1/account", Authorization=foreign)
    await expect(200, '"balance":50', ANN, "GET /v1/account")
