"""The parties and goods that the trials share."""


from audit.caller import Caller
from audit.record import Json

BUYER, SELLER, MINT = "shopper:buyer", "merchant:seller", "operator:mint"
PAY = "POST /v1/checkouts"
ORDER: Json = {"merchant": "seller", "items": [{"sku": "a", "quantity": 1}], "expected_total": 1}
# As long as an id may be, so that a full cart is an answer of several frames.
LONG_SKUS = [f"{index:0128}" for index in range(101)]


async def open_shop(caller: Caller) -> None:
    for sku in ("a", *LONG_SKUS):
        await caller.expect(200, "", SELLER, f"PUT /v1/products/{sku}", {"price": 1})
    await caller.expect(201, "", MINT, "POST /v1/top-ups", {"shopper": "buyer", "amount": 10**6})


async def expect_unused(caller: Caller, key: str) -> None:
    await caller.expect(200, '"not_applied"', BUYER, f"POST /v1/keys/{key}/close")
