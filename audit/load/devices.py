"""Sends a call until it is answered, as one of four kinds of caller."""

import asyncio
import itertools
import json
import random
from contextlib import suppress

from audit.load.wire import Gateway, Request, token
from audit.record import Attempt, Call, Clock

PATIENCE_S = 12.0
INSISTENCE_S = 60.0
DEFAULT_DEADLINE_S = 2.0
SHORT_DEADLINE_S = 0.5
SILENCE_SPAN_S = 75.0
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
        self._gateways = gateways
        self._token_key = token_key
        self._tokens: dict[str, str] = {}
        self._serial = itertools.count()
        self._random = random.Random(f"{seed} {name} devices")

    async def polite(self, call: Call) -> None:
        """Follows docs/api.md: marks attempts, and returns when and where it is booked."""
        gateway = self._random.choice(self._gateways)
        deadline_s = SHORT_DEADLINE_S if self._random.random() < 0.1 else DEFAULT_DEADLINE_S
        give_up = self.clock.now() + PATIENCE_S
        ticket = None
        while True:
            headers = {
                "Attempt": str(len(call.attempts) + 1),
                "Patience-Ms": str(max(1, int((give_up - self.clock.now()) * 1000))),
                "Deadline-Ms": str(int(deadline_s * 1000)),
            } | ({"Retry-Ticket": ticket} if ticket else {})
            attempt = await self._attempt(call, gateway, headers, deadline_s)
            if attempt is None or attempt.definite:
                return
            gateway = next(g for g in self._gateways if g.name == attempt.gateway)
            ticket = attempt.headers.get("retry-ticket")
            if ticket:
                wait_s = _hint_s(attempt)
            elif attempt.outcome == "unknown":
                wait_s = self._random.uniform(0, SILENCE_SPAN_S)
            else:
                return
            if self.clock.now() + wait_s > give_up or not await self._wait(wait_s):
                return

    async def stock(self, call: Call) -> None:
        """Marks nothing, ignores hints, and retries on a fixed schedule at any gateway."""
        for _ in range(STOCK_TRIES):
            attempt = await self._attempt(call, self._random.choice(self._gateways), {})
            if (attempt and attempt.definite) or not await self._wait(STOCK_PAUSE_S):
                return

    async def abandon(self, call: Call) -> None:
        """Hangs up, or cancels the stream, at about the time when the request is being read."""
        gateway = self._random.choice(self._gateways)
        await self._attempt(call, gateway, {}, abandon_s=self._random.uniform(0, LONGEST_GLANCE_S))

    async def insist(self, call: Call) -> None:
        """Marks nothing, but waits as long as it is told to, and does not give up."""
        give_up = self.clock.now() + INSISTENCE_S
        while self.clock.now() < give_up:
            attempt = await self._attempt(call, self._random.choice(self._gateways), {})
            if attempt and attempt.definite:
                return
            await asyncio.sleep(_hint_s(attempt) if attempt and attempt.status else 0.5)

    async def _wait(self, seconds: float) -> bool:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.going_home.wait(), seconds)
        return not self.going_home.is_set()

    async def _attempt(
        self,
        call: Call,
        preferred: Gateway,
        headers: dict[str, str],
        deadline_s: float = DEFAULT_DEADLINE_S,
        abandon_s: float | None = None,
    ) -> Attempt | None:
        if call.caller not in self._tokens:
            self._tokens[call.caller] = "Bearer " + token(self._token_key, call.caller)
        attempt_id = f"{self._name}-{next(self._serial)}"
        headers |= {"Authorization": self._tokens[call.caller], "X-Request-Id": attempt_id}
        if call.key:
            headers["Idempotency-Key"] = call.key
        body = json.dumps(call.body).encode() if call.body else b""
        request = Request(call.method, call.path, headers, body, abandon_s)
        for gateway in sorted(self._gateways, key=lambda g: g is not preferred):
            attempt = Attempt(attempt_id, gateway.name, deadline_s)
            if await gateway.send(request, attempt):
                call.attempts.append(attempt)
                return attempt
        return None


def _hint_s(attempt: Attempt) -> float:
    return int(attempt.headers.get("retry-after-ms", 1000)) / 1000
