"""Uses tickets as told, and in every way that must gain nothing."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

from audit.caller import Caller
from audit.cluster import Cluster
from audit.load.devices import hint_s
from audit.load.http2 import Http2
from audit.load.wire import Request
from audit.record import Attempt, Clock

ORDER = {"merchant": "box", "items": [{"sku": "a", "quantity": 1}], "expected_total": 1}
HONEST = ("as told", "on time, unmarked")
_USES = (*HONEST, "forged", "for another key", "early", "late", "early, unmarked")
_ARRIVING_S = 0.4
_OFFSETS_S = {"early": -0.25, "early, unmarked": -0.25, "late": 3.25}
# Retries are thinned for a second after a stall, so the first slots prove nothing.
_LEAST_WAIT_S = 2.0


class TicketHolders:
    def __init__(self, cluster: Cluster, clock: Clock) -> None:
        self._cluster, self._clock = cluster, clock
        self._caller = Caller(cluster, Http2(cluster.tier("gateway")[0], clock))
        self.admitted: dict[str, list[bool]] = defaultdict(list)

    async def share_booked(self) -> float:
        refused = await self._meet_a_stall(100)
        return sum("retry-ticket" in refusal.headers for _, refusal in refused) / len(refused)

    async def cheat(self, once_booked: Callable[[], object]) -> None:
        refused = await self._meet_a_stall(900)
        once_booked()
        await asyncio.gather(*(self._return(index, *r) for index, r in enumerate(refused)))

    async def _meet_a_stall(self, callers: int) -> list[tuple[Request, Attempt]]:
        async def pay(index: int) -> tuple[Request, Attempt]:
            await asyncio.sleep(_ARRIVING_S * index / callers)
            shopper = f"shopper:t{index}"
            request = self._caller.request(
                shopper, "POST /v1/checkouts", ORDER, Patience_Ms="30000"
            )
            return request, await self._send(request, {"Attempt": "1"})

        with self._cluster.frozen(self._cluster.tier("ledger")):
            await asyncio.sleep(0.3)
            calls = asyncio.gather(*map(pay, range(callers)))
            await asyncio.sleep(_ARRIVING_S + 0.1)
        return [call for call in await calls if call[1].outcome == "refused"]

    async def _return(self, index: int, request: Request, refusal: Attempt) -> None:
        ticket, use = refusal.headers.get("retry-ticket"), _USES[index % len(_USES)]
        if not ticket or hint_s(refusal) < _LEAST_WAIT_S:
            return
        due = refusal.ended + hint_s(refusal) + _OFFSETS_S.get(use, 0)
        await asyncio.sleep(due - self._clock.now())
        right = {"Attempt": "2", "Retry-Ticket": ticket}
        # A key that is on time needs no ticket, so a forgery can only help one without a slot.
        unbooked = right | {"Idempotency-Key": f"other{index}"}
        headers = {
            "forged": unbooked | {"Retry-Ticket": _altered(ticket, index // len(_USES))},
            "for another key": unbooked,
            "on time, unmarked": {"Attempt": "1"},
            "early, unmarked": {"Attempt": "1"},
        }.get(use, right)
        self.admitted[use].append((await self._send(request, headers)).status == 201)
        if use == "as told":
            self.admitted["reused"].append((await self._send(request, right)).status == 201)

    async def _send(self, request: Request, headers: dict[str, str]) -> Attempt:
        marked = replace(request, headers=request.headers | headers)
        await self._caller.gateway.send(marked, attempt := self._caller.attempt())
        return attempt


def _altered(ticket: str, place: int) -> str:
    place %= len(ticket)
    return ticket[:place] + ("1" if ticket[place] == "0" else "0") + ticket[place + 1 :]
