"""The limits that take many requests, or much time, to reach."""

import asyncio
import json

from audit.caller import Caller
from audit.trials.shop import BUYER, LONG_SKUS, ORDER, PAY, SELLER

MOST_MONEY = 10**12
BODY_LIMIT_BYTES = 32 * 1024


async def full_cart(caller: Caller) -> None:
    async def add(status: int, text: str, sku: str, quantity: int) -> None:
        line = {"merchant": "seller", "sku": sku, "quantity": quantity}
        await caller.expect(status, text, BUYER, "POST /v1/cart/items", line)

    for sku in LONG_SKUS[:100]:
        await add(200, "", sku, 9_999)
    await add(409, "cart_full", LONG_SKUS[100], 1)
    await add(409, "cart_full", LONG_SKUS[0], 2)
    await add(200, "", LONG_SKUS[0], 1)
    cart = await caller.expect(200, "", BUYER, "GET /v1/cart")
    quantities = sorted(line["quantity"] for line in cart.json().get("items", []))
    caller.note(quantities == [9_999] * 99 + [10_000], "a full cart", "100 lines", quantities)


async def most_money(caller: Caller) -> None:
    """An operator can issue 10^15, and no sum on the way is rounded or wraps."""
    issuer, most = "operator:issuer", {"shopper": "rich", "amount": MOST_MONEY}

    async def issue() -> None:
        for _ in range(111):
            await caller.insist(caller.request(issuer, "POST /v1/top-ups", most))

    await asyncio.gather(*(issue() for _ in range(9)))
    await caller.expect(201, "", issuer, "POST /v1/top-ups", most | {"amount": MOST_MONEY - 1})
    await caller.expect(409, "issue_limit", issuer, "POST /v1/top-ups", most | {"amount": 2})
    await caller.expect(200, f'"balance":{1 - 10**15}', issuer, "GET /v1/account")
    await caller.expect(200, "", SELLER, "PUT /v1/products/dear", {"price": MOST_MONEY})
    basket = {"merchant": "seller", "items": [{"sku": "dear", "quantity": 10_000}] * 100}
    await caller.expect(400, "total_too_large", BUYER, "POST /v1/quotes", basket)


async def largest_body(caller: Caller) -> None:
    await caller.expect(201, "", BUYER, PAY, json.dumps(ORDER).rjust(BODY_LIMIT_BYTES))
    await caller.expect(413, "", BUYER, PAY, json.dumps(ORDER).rjust(BODY_LIMIT_BYTES + 1))
