"""One process's way to the gateways, and the callers who do not use the client library."""

import asyncio
import itertools
import json
import random
from contextlib import suppress

from audit.load.wire import Gateway, Miss, Request, token
from audit.record import Attempt, Call, Clock

INSISTENCE_S = 60.0
DEFAULT_DEADLINE_S = 2.0
STOCK_TRIES = 4
STOCK_PAUSE_S = 1.0
LONGEST_GLANCE_S = 0.005


class Devices:
    def __init__(
        self, name: str, gateways: list[Gateway], token_key: bytes, clock: Clock, seed: int
    ) -> None:
        self.clock = clock
        self.going_home = asyncio.Event()
        self._name = name
        self.gateways = gateways
        self._token_key = token_key
        self._tokens: dict[str, str] = {}
        self._serial = itertools.count()
        self.random = random.Random(f"{seed} {name} devices")

    async def stock(self, call: Call) -> None:
        """Marks nothing, ignores hints, and retries on a fixed schedule at any gateway."""
        for _ in range(STOCK_TRIES):
            attempt = await self._anywhere(call)
            if (attempt and attempt.definite) or not await self.wait(STOCK_PAUSE_S):
                return

    async def abandon(self, call: Call) -> None:
        """Hangs up, or cancels the stream, at about the time when the request is being read."""
        abandon_s = self.random.uniform(0, LONGEST_GLANCE_S)
        await self._anywhere(call, abandon_s)

    async def insist(self, call: Call) -> None:
        """Marks nothing, but waits as long as it is told to, and does not give up."""
        give_up = self.clock.now() + INSISTENCE_S
        while self.clock.now() < give_up:
            attempt = await self._anywhere(call)
            if attempt and attempt.definite:
                return
            await asyncio.sleep(hint_s(attempt) if attempt and attempt.status else 0.5)

    async def _anywhere(self, call: Call, abandon_s: float | None = None) -> Attempt | None:
        """Goes to the first gateway that takes a connection."""
        request = self.request(call, {}, abandon_s)
        for gateway in self.random.sample(self.gateways, len(self.gateways)):
            result = await self.deliver(call, request, gateway, DEFAULT_DEADLINE_S)
            if isinstance(result, Attempt):
                return result
        return None

    async def wait(self, seconds: float) -> bool:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.going_home.wait(), seconds)
        return not self.going_home.is_set()

    def request(
        self, call: Call, headers: dict[str, str], abandon_s: float | None = None
    ) -> Request:
        if call.caller not in self._tokens:
            self._tokens[call.caller] = "Bearer " + token(self._token_key, call.caller)
        attempt_id = f"{self._name}-{next(self._serial)}"
        headers |= {"Authorization": self._tokens[call.caller], "X-Request-Id": attempt_id}
        if call.key:
            headers["Idempotency-Key"] = call.key
        body = json.dumps(call.body).encode() if call.body else b""
        return Request(call.method, call.path, headers, body, abandon_s)

    async def deliver(
        self, call: Call, request: Request, gateway: Gateway, deadline_s: float
    ) -> Attempt | Miss:
        attempt = Attempt(request.headers["X-Request-Id"], gateway.name, deadline_s)
        attempt.patience_ms = int(request.headers.get("Patience-Ms", attempt.patience_ms))
        if miss := await gateway.send(request, attempt):
            return miss
        call.attempts.append(attempt)
        return attempt


def hint_s(attempt: Attempt) -> float:
    return int(attempt.headers.get("retry-after-ms", 1000)) / 1000
