"""One process's way to the gateways, and the callers who do not use the client library."""

import asyncio
import itertools
import json
import random
from contextlib import suppress

from audit.load.wire import CONNECT_LIMIT_S, Gateway, Request, token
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
            attempt = await self.attempt(call, self._shuffled(), {})
            if (attempt and attempt.definite) or not await self.wait(STOCK_PAUSE_S):
                return

    async def abandon(self, call: Call) -> None:
        """Hangs up, or cancels the stream, at about the time when the request is being read."""
        abandon_s = self.random.uniform(0, LONGEST_GLANCE_S)
        await self.attempt(call, self._shuffled(), {}, abandon_s=abandon_s)

    async def insist(self, call: Call) -> None:
        """Marks nothing, but waits as long as it is told to, and does not give up."""
        give_up = self.clock.now() + INSISTENCE_S
        while self.clock.now() < give_up:
            attempt = await self.attempt(call, self._shuffled(), {})
            if attempt and attempt.definite:
                return
            await asyncio.sleep(hint_s(attempt) if attempt and attempt.status else 0.5)

    def _shuffled(self) -> list[Gateway]:
        return self.random.sample(self.gateways, len(self.gateways))

    async def wait(self, seconds: float) -> bool:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.going_home.wait(), seconds)
        return not self.going_home.is_set()

    async def attempt(
        self,
        call: Call,
        gateways: list[Gateway],
        headers: dict[str, str],
        deadline_s: float = DEFAULT_DEADLINE_S,
        abandon_s: float | None = None,
        connect_s: float = CONNECT_LIMIT_S,
    ) -> Attempt | None:
        """Goes to the first of the gateways that takes a connection."""
        if call.caller not in self._tokens:
            self._tokens[call.caller] = "Bearer " + token(self._token_key, call.caller)
        attempt_id = f"{self._name}-{next(self._serial)}"
        headers |= {"Authorization": self._tokens[call.caller], "X-Request-Id": attempt_id}
        if call.key:
            headers["Idempotency-Key"] = call.key
        body = json.dumps(call.body).encode() if call.body else b""
        request = Request(call.method, call.path, headers, body, abandon_s, connect_s)
        for gateway in gateways:
            attempt = Attempt(attempt_id, gateway.name, deadline_s)
            attempt.patience_ms = int(headers.get("Patience-Ms", attempt.patience_ms))
            if await gateway.send(request, attempt):
                call.attempts.append(attempt)
                return attempt
        return None


def hint_s(attempt: Attempt) -> float:
    return int(attempt.headers.get("retry-after-ms", 1000)) / 1000
