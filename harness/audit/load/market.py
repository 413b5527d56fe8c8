"""What one process's shoppers, merchants and operator want. No other process uses them."""

import asyncio
import itertools
import random
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import replace
from typing import Any

from audit.load import requests
from audit.load.requests import STABLE_PRICES, VOLATILE
from audit.record import Call, Json

Send = Callable[[Call], Awaitable[Call]]
SHOPPERS, POOR_SHOPPERS, MERCHANTS = 400, 10, 12


class Market:
    def __init__(self, name: str, seed: int, send: Send) -> None:
        self.shoppers = [f"shopper:{name}s{i}" for i in range(SHOPPERS)]
        self.merchants = [f"merchant:{name}m{i}" for i in range(MERCHANTS)]
        self.operator = f"operator:{name}"
        self._send = send
        self._random = random.Random(f"{seed} {name} market")
        self._unique = itertools.count(1000)
        self._prices = {merchant: [next(self._unique)] for merchant in self.merchants}
        self._orders: deque[tuple[str, str, int]] = deque(maxlen=50)
        self._refunded: list[tuple[str, str, int]] = []
        self._writes: deque[Call] = deque(maxlen=2000)
        mix = {
            self._checkout: 40,
            self._quote: 15,
            self._edit_cart: 12,
            self._read: 12,
            self._refund: 4,
            self._top_up: 3,
            self._revisit: 4,
            self._race: 2,
            self._change_price: 0.5,
            self._launch_product: 0.2,
        }
        self._wishes = list(mix)
        self._weights = list(itertools.accumulate(mix.values()))

    def opening(self) -> list[Call]:
        catalogs = {m: STABLE_PRICES | {VOLATILE: self._prices[m][0]} for m in self.merchants}
        return [
            requests.price(merchant, sku, amount)
            for merchant, catalog in catalogs.items()
            for sku, amount in catalog.items()
        ] + [requests.top_up(self.operator, s, 10**8) for s in self.shoppers[POOR_SHOPPERS:]]

    def wish(self) -> Coroutine[Any, Any, None]:
        return self._random.choices(self._wishes, cum_weights=self._weights)[0]()

    def _shopper(self) -> str:
        poor = self._random.random() < 0.08
        return self.shoppers[self._random.randrange(POOR_SHOPPERS if poor else SHOPPERS)]

    def _merchant(self) -> str:
        return self.merchants[int(MERCHANTS * self._random.random() ** 2)]

    def _basket(self, volatile: bool) -> list[Json]:
        skus = self._random.sample(list(STABLE_PRICES), self._random.randint(1, 3))
        items = [{"sku": sku, "quantity": self._random.randint(1, 4)} for sku in skus]
        return items + [{"sku": VOLATILE, "quantity": 1}] * volatile

    def _order(self, shopper: str, merchant: str, volatile_price: int = 0) -> Call:
        items = self._basket(volatile_price > 0)
        total = requests.stable_total(items) + volatile_price
        return requests.checkout(shopper, merchant, items, total)

    async def _write(self, call: Call) -> None:
        await self._send(call)
        self._writes.append(call)
        if call.kind == "checkout" and call.succeeded and call.body:
            order = call.result()
            self._orders.append(
                ("merchant:" + call.body["merchant"], order["order_id"], order["total"])
            )

    async def _checkout(self) -> None:
        merchant, draw = self._merchant(), self._random.random()
        prices = self._prices[merchant]
        known = self._random.choice(prices) if draw < 0.03 else prices[-1] if draw < 0.3 else 0
        await self._write(self._order(self._shopper(), merchant, known))

    async def _quote(self) -> None:
        await self._send(requests.quote(self._shopper(), self._merchant(), self._basket(True)))

    async def _edit_cart(self) -> None:
        line = self._shopper(), self._random.choice(self.merchants[:2])
        sku = self._random.choice(["s0", "s1", "s2"])
        # Only one product is ever removed, so that a removal hides few lost or doubled additions.
        if sku == "s0" and self._random.random() < 0.4:
            await self._write(requests.cart_remove(*line, sku))
        else:
            await self._write(requests.cart_add(*line, sku, self._random.randint(1, 9)))

    async def _read(self) -> None:
        what = self._random.choice(["account", "account", "account", "cart", "events", "orders"])
        by_merchant = what != "cart" and self._random.random() < 0.5
        caller = self._merchant() if by_merchant else self._shopper()
        await self._send(
            requests.read(caller, what, "?limit=3" if what in ("events", "orders") else "")
        )

    async def _refund(self) -> None:
        """Of a recent order, or now and then of one that may have had a refund long ago."""
        if self._orders:
            self._refunded.append(recent := self._random.choice(self._orders))
            old = self._random.random() < 0.2
            merchant, order_id, total = self._random.choice(self._refunded) if old else recent
            await self._write(requests.refund(merchant, order_id, self._random.randint(1, total)))

    async def _top_up(self) -> None:
        shopper = self.shoppers[self._random.randrange(POOR_SHOPPERS)]
        await self._write(requests.top_up(self.operator, shopper, self._random.randint(1, 3000)))

    async def _revisit(self) -> None:
        """Comes back to an earlier key: replays it, reuses it, looks it up or closes it."""
        if not self._writes:
            return
        earlier = self._random.choice(self._writes)
        await self._send(self._random.choice(self._rivals(earlier)))

    async def _race(self) -> None:
        call = self._order(self._shopper(), self._merchant())
        call.key = f"race{next(self._unique)}"
        racers = [call, self._random.choice(self._rivals(call))]
        self._random.shuffle(racers)
        await asyncio.gather(*map(self._send, racers))

    def _rivals(self, call: Call) -> list[Call]:
        rivals = [
            replace(call, attempts=[]),
            requests.look_up(call.caller, call.key),
            requests.close(call.caller, call.key),
        ]
        if call.kind == "checkout":
            rivals.append(replace(self._order(call.caller, self._merchant()), key=call.key))
        return rivals

    async def _change_price(self) -> None:
        merchant, amount = self._merchant(), next(self._unique)
        if (await self._send(requests.price(merchant, VOLATILE, amount))).succeeded:
            self._prices[merchant].append(amount)
            await self._write(self._order(self._shopper(), merchant, amount))

    async def _launch_product(self) -> None:
        merchant, sku = self._merchant(), f"new{next(self._unique)}"
        if (await self._send(requests.price(merchant, sku, 7))).succeeded:
            items = [{"sku": sku, "quantity": 1}]
            await self._send(requests.quote(self._shopper(), merchant, items))
