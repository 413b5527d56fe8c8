"""One process's way to the gateways, and the callers who do not use the client library."""

import asyncio
import itertools
import json
import random
from contextlib import suppress

from audit.load.wire import Gateway, Miss, Request, token
from audit.record import Attempt, Call, Clock, Manner

INSISTENCE_S = 60.0
DEFAULT_DEADLINE_S = 2.0
LONGEST_DEADLINE_S = 30.0
LEAVING_S = (0.2, 1.0)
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

    async def stock(self, call: Call, patience_s: float) -> None:
        """None of these marks its attempts or echoes a ticket, and each goes to any gateway."""
        if call.manner == Manner.STOCK:
            await self._on_schedule(call)
        elif call.manner == Manner.LEAVING:
            await self._anywhere(call, self.random.uniform(*LEAVING_S), LONGEST_DEADLINE_S)
            call.abandoned = call.answer is None
        else:
            await self._when_told(call, self.clock.now() + patience_s)

    async def _when_told(self, call: Call, give_up: float) -> None:
        deadline_s = LONGEST_DEADLINE_S if call.manner == Manner.WAITING else DEFAULT_DEADLINE_S
        while not (attempt := await self._anywhere(call, None, deadline_s)) or not attempt.definite:
            pause_s = int(attempt.headers.get("retry-after", 1)) if attempt else STOCK_PAUSE_S
            if self.clock.now() + pause_s > give_up or not await self.wait(pause_s):
                return

    async def _on_schedule(self, call: Call) -> None:
        for _ in range(STOCK_TRIES):
            attempt = await self._anywhere(call)
            if (attempt and attempt.definite) or not await self.wait(STOCK_PAUSE_S):
                return

    async def abandon(self, call: Call) -> None:
        """Hangs up, or cancels the stream, at about the time when the request is being read."""
        call.abandoned = True
        await self._anywhere(call, self.random.uniform(0, LONGEST_GLANCE_S))

    async def insist(self, call: Call, patience_s: float) -> None:
        """Marks nothing, but waits as long as it is told to."""
        give_up = self.clock.now() + patience_s
        while True:
            attempt = await self._anywhere(call)
            if (attempt and attempt.definite) or self.clock.now() >= give_up:
                return
            await asyncio.sleep(hint_s(attempt) if attempt and attempt.status else 0.5)

    async def _anywhere(
        self, call: Call, abandon_s: float | None = None, deadline_s: float = DEFAULT_DEADLINE_S
    ) -> Attempt | None:
        """Goes to the first gateway that takes a connection."""
        named = {"Deadline-Ms": f"{deadline_s * 1000:.0f}"}
        request = self.request(call, {} if deadline_s == DEFAULT_DEADLINE_S else named, abandon_s)
        for gateway in self.random.sample(self.gateways, len(self.gateways)):
            result = await self.deliver(
                call, request, gateway, Attempt("", gateway.name, deadline_s)
            )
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
        self, call: Call, request: Request, gateway: Gateway, attempt: Attempt
    ) -> Attempt | Miss:
        attempt.id = request.headers["X-Request-Id"]
        attempt.patience_ms = int(request.headers.get("Patience-Ms", attempt.patience_ms))
        if miss := await gateway.send(request, attempt):
            return miss
        call.attempts.append(attempt)
        return attempt


def hint_s(attempt: Attempt) -> float:
    return int(attempt.headers.get("retry-after-ms", 1000)) / 1000
