"""Steady checkouts of 1 between parties on every shard, and the proof that none was lost."""

import asyncio
import itertools
import random
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from audit.caller import Caller
from audit.record import Attempt, Json

PARTIES = 20
CREDIT = 10**6
RATE_PER_S = 300
SETTLEMENT_S = 1.5
_READERS = 16


@dataclass
class Sale:
    shopper: str
    merchant: str
    key: str
    attempt: Attempt

    @property
    def order(self) -> Json:
        items = [{"sku": "a", "quantity": 1}]
        return {"merchant": self.merchant.split(":")[1], "items": items, "expected_total": 1}


class Till:
    def __init__(self, caller: Caller) -> None:
        self.caller = caller
        self.sales: list[Sale] = []
        self._shoppers = [f"shopper:s{index}" for index in range(PARTIES)]
        self._merchants = [f"merchant:m{index}" for index in range(PARTIES)]
        self._random, self._keys = random.Random(1), itertools.count()

    async def open(self) -> None:
        for index, merchant in enumerate(self._merchants):
            await self.caller.expect(200, "", merchant, "PUT /v1/products/a", {"price": 1})
            top_up = {"shopper": f"s{index}", "amount": CREDIT}
            await self.caller.expect(201, "", "operator:o", "POST /v1/top-ups", top_up)
        await asyncio.sleep(SETTLEMENT_S)

    @asynccontextmanager
    async def trading(self) -> AsyncIterator[list[Sale]]:
        """Yields the sales of this spell, which begins a second before and ends a second after."""
        spell: list[Sale] = []
        closing = asyncio.Event()

        async def trade() -> None:
            async with asyncio.TaskGroup() as selling:
                while not closing.is_set():
                    selling.create_task(self._sell(spell))
                    await asyncio.sleep(1 / RATE_PER_S)

        trade_task = asyncio.create_task(trade())
        await asyncio.sleep(1)
        yield spell
        await asyncio.sleep(1)
        closing.set()
        await trade_task
        self.sales += spell

    async def _sell(self, spell: list[Sale]) -> None:
        shopper = self._random.choice(self._shoppers)
        merchant = self._random.choice(self._merchants)
        sale = Sale(shopper, merchant, f"sale{next(self._keys)}", self.caller.attempt())
        request = self.caller.request(
            shopper, "POST /v1/checkouts", sale.order, Idempotency_Key=sale.key
        )
        await self.caller.gateway.send(request, sale.attempt)
        spell.append(sale)

    async def close(self, sale: Sale) -> Attempt:
        line = f"POST /v1/keys/{sale.key}/close"
        return await self.caller.insist(self.caller.request(sale.shopper, line))

    async def reconcile(self, when: str, forgets_after: float = float("inf")) -> None:
        """A sale acknowledged after `forgets_after` may be gone, but only as a whole."""
        changes: Counter[str] = Counter()
        wrong, kept = [], []
        queue = iter(self.sales)

        async def read() -> None:
            for sale in queue:
                applied = '"applied"' in (await self.close(sale)).body
                changes.update({sale.merchant: int(applied), sale.shopper: -applied})
                if applied:
                    kept.append(sale)
                due = sale.attempt.outcome == "applied" and sale.attempt.ended < forgets_after
                if sale.attempt.outcome == "refused" if applied else due:
                    wrong.append(sale)

        await asyncio.gather(*(read() for _ in range(_READERS)))
        self.sales = kept
        self.caller.note(not wrong, f"keys {when}", "as answered", f"{len(wrong)}: {wrong[:1]}")
        await asyncio.sleep(SETTLEMENT_S)
        for party in self._shoppers + self._merchants:
            balance = changes[party] + CREDIT * (party in self._shoppers)
            await self.caller.expect(200, f'"balance":{balance}}}', party, "GET /v1/account")
