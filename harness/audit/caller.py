"""A caller who sends one request at a time, and notes whether each answer is as documented."""

import asyncio
import itertools
import json
from dataclasses import dataclass

from audit.cluster import Listing
from audit.load.wire import Gateway, Request, token
from audit.record import Attempt, Json

_TRIES = 10
_serial = itertools.count()


@dataclass
class Probe:
    topic: str
    request: str
    expected: str
    got: str
    held: bool
    figure: str = ""
    starved: bool = False


class Caller:
    def __init__(self, cluster: Listing, gateway: Gateway) -> None:
        self.token_key = cluster.token_key
        self.gateway = gateway
        self.topic = ""
        self.probes: list[Probe] = []

    def request(self, party: str, line: str, body: Json | str = "", **headers: str) -> Request:
        """A write gets a new key. A header that is given as empty is left out."""
        method, path = line.split()
        all_headers = {
            "Authorization": "Bearer " + token(self.token_key, party),
            "Idempotency-Key": f"p{next(_serial)}" if method != "GET" else "",
        } | {name.replace("_", "-"): value for name, value in headers.items()}
        payload = body if isinstance(body, str) else json.dumps(body)
        return Request(method, path, {k: v for k, v in all_headers.items() if v}, payload.encode())

    def attempt(self, deadline_s: float = 2.0) -> Attempt:
        return Attempt("", self.gateway.name, deadline_s)

    async def insist(self, request: Request) -> Attempt:
        for _ in range(_TRIES):
            await self.gateway.send(request, attempt := self.attempt())
            if attempt.definite or attempt.breach:
                break
            await asyncio.sleep(0.3)
        return attempt

    async def expect(
        self, status: int, text: str, party: str, line: str, body: Json | str = "", **headers: str
    ) -> Attempt:
        """Requires the status, and the text in the body."""
        request = self.request(party, line, body, **headers)
        attempt = await self.insist(request)
        held = attempt.status == status and text in attempt.body
        if status >= 400 and request.method != "GET" and request.path != "/v1/quotes":
            held &= attempt.outcome == ("not_applied" if status in (402, 409, 410) else "refused")
        what = f"{party} {line[:80]} {request.body[:120]!r} {str(headers)[:80]}"
        self.note(held, what, f"{status} {text[:200]}", attempt)
        return attempt

    def note(self, held: bool, what: str, expected: str, got: object) -> None:
        if isinstance(got, Attempt):
            got = f"{got.status} {got.outcome} {got.body[:200]} {got.breach}"
        self.probes.append(Probe(self.topic, what, expected, str(got)[:400], held))
