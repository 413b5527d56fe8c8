"""One call of a device that does as docs/client.md says. Each call is a device of its own."""

import asyncio

from audit.load.devices import DEFAULT_DEADLINE_S, Devices, hint_s
from audit.load.greeting import Reply, greet
from audit.load.wire import Gateway
from audit.record import Attempt, Call

SHORT_DEADLINE_S = 0.5
CONNECT_LIMIT_S = 1.5
OVERDUE_S = 0.5
SHORTEST_SPAN_S, LONGEST_SPAN_S = 25.0, 100.0
MOST_OTHERS_GREETED = 3


class PoliteCall:
    def __init__(self, devices: Devices, call: Call, patience_s: float) -> None:
        self._devices, self._call = devices, call
        self._gateway = devices.random.choice(devices.gateways)
        hurried = devices.random.random() < 0.1
        self._deadline_s = SHORT_DEADLINE_S if hurried else DEFAULT_DEADLINE_S
        self._give_up = devices.clock.now() + patience_s
        self._whole_span_s = min(max(patience_s, SHORTEST_SPAN_S), LONGEST_SPAN_S)
        self._span_s = 0.0
        # Which gateways returned a greeting while the last attempt was overdue.
        self._heard: dict[Gateway, bool] = {}

    async def send(self) -> None:
        ticket = None
        while True:
            attempt = await self._reach(ticket)
            ticket = attempt.headers.get("retry-ticket") if attempt else None
            if attempt and ticket:
                goes_on = await self._wait(hint_s(attempt))
            elif attempt and attempt.status == 503 and attempt.json()["code"] == "unread":
                goes_on = await self._wait(hint_s(attempt)) and await self._find_room()
            else:
                goes_on = not (attempt and attempt.status) and await self._find_room()
            if not goes_on:
                return

    async def _reach(self, ticket: str | None) -> Attempt | None:
        """None if no gateway took a connection."""
        untried = self._others()
        while not (attempt := await self._watched(ticket)):
            untried = [gateway for gateway in untried if self._heard.get(gateway, not self._heard)]
            if not untried:
                return None
            self._gateway, ticket = untried.pop(), None
        return attempt

    async def _watched(self, ticket: str | None) -> Attempt | None:
        headers = {
            "Attempt": str(len(self._call.attempts) + 1),
            "Patience-Ms": str(max(1, int((self._give_up - self._devices.clock.now()) * 1000))),
            "Deadline-Ms": str(int(self._deadline_s * 1000)),
        } | ({"Retry-Ticket": ticket} if ticket else {})
        self._heard = {}
        watch = asyncio.create_task(self._look_around(self._heard, self._gateway))
        attempt = await self._devices.attempt(
            self._call, [self._gateway], headers, self._deadline_s, connect_s=CONNECT_LIMIT_S
        )
        watch.cancel()
        return attempt

    async def _look_around(self, heard: dict[Gateway, bool], own: Gateway) -> None:
        async def hail(gateway: Gateway) -> None:
            heard[gateway] = await greet(gateway, OVERDUE_S) != Reply.NONE

        await asyncio.sleep(OVERDUE_S)
        await hail(own)
        if not heard[own]:
            await asyncio.gather(*map(hail, self._others()[:MOST_OTHERS_GREETED]))

    async def _find_room(self) -> bool:
        while await self._wait(self._devices.random.uniform(0, self._next_span_s())):
            self._gateway = next(iter(self._others()), self._gateway)
            if await greet(self._gateway, CONNECT_LIMIT_S, asks=True) == Reply.ROOM:
                return True
        return False

    def _next_span_s(self) -> float:
        silent = sum(not heard for heard in self._heard.values())
        first_s = self._whole_span_s * (silent / len(self._heard) if silent else 1)
        self._span_s = min(2 * self._span_s, self._whole_span_s) or first_s
        return self._span_s

    def _others(self) -> list[Gateway]:
        others = [gateway for gateway in self._devices.gateways if gateway is not self._gateway]
        return self._devices.random.sample(others, len(others))

    async def _wait(self, seconds: float) -> bool:
        in_time = self._devices.clock.now() + seconds <= self._give_up
        return in_time and await self._devices.wait(seconds)
