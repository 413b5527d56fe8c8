"""A request means the same over HTTP/1.1 and HTTP/2, however its sender has padded it."""

from itertools import count, permutations

from audit.caller import Caller
from audit.load.wire import Request
from audit.record import Attempt
from audit.trials.http2 import connect
from audit.trials.shop import BUYER, ORDER, PAY

_PADDINGS = ("{} ", " {}", "\t{}\t", ' "{}" ', '"{}"')
_PADDED_HEADERS = {"Authorization": "", "Deadline-Ms": "9000", "X-Request-Id": "named"}
_ODD_HEADERS = [("Deadline-Ms", value) for value in ("", "+9000", "09000", "9000, 9000", "-1")]
_ODD_HEADERS += [("Idempotency-Key", value) for value in (" ", '""', '"a', "a\tb")]
_ODD_HEADERS += [("If-Match", "*"), ("Content-Encoding", "gzip"), ("X-Request-Id", "")]
_ODD_PATHS = (
    "/v1/keys/a%20 /v1/keys/a%2Fb /v1/keys/a+b /v1/keys/%zz /v1/keys/a?b /v1/keys/..".split()
)
_ODD_PATHS += "//v1/account /v1/account/ /v1/%61ccount /v1/events?limit=1&limit=2".split()


class _Both:
    def __init__(self, first: Caller, second: Caller) -> None:
        self._first, self._second = first, second

    async def send(self, version: int, request: Request) -> Attempt:
        attempt = self._first.attempt(10)
        if version == 1:
            await self._first.gateway.send(request, attempt)
            return attempt
        link = await connect(self._second)
        # Otherwise h2 would strip the padding itself.
        link.h2.config.normalize_outbound_headers = False
        link.h2.config.validate_outbound_headers = False
        headers = {name.lower(): value for name, value in request.headers.items()}
        await link.exchange(Request(request.method, request.path, headers, request.body), attempt)
        link.transport.close()
        return attempt


async def padded_keys(first: Caller, second: Caller) -> None:
    """Paid with padding over one protocol, the bare key replays over the other."""
    both, serial = _Both(first, second), count()
    for padding in _PADDINGS:
        for paying, replaying in permutations((1, 2)):
            key = f"padded-{next(serial)}"
            padded = first.request(BUYER, PAY, ORDER, Idempotency_Key=padding.format(key))
            paid = await both.send(paying, padded)
            bare = first.request(BUYER, PAY, ORDER, Idempotency_Key=key)
            for version, request in ((replaying, padded), (replaying, bare), (paying, bare)):
                again = await both.send(version, request)
                same = paid.status == 201 and (again.status, again.body) == (201, paid.body)
                first.note(same, f"{padding!r}, paid over HTTP/{paying}", paid.body, again)
            await first.expect(200, '"applied"', BUYER, f"POST /v1/keys/{key}/close")


async def same_answers(first: Caller, second: Caller) -> None:
    both = _Both(first, second)

    async def compare(what: str, line: str, headers: dict[str, str]) -> None:
        gists = []
        for version in (1, 2):
            request = first.request(BUYER, line, ORDER if line == PAY else "")
            request.headers |= headers
            gists.append(_gist(await both.send(version, request), "X-Request-Id" in headers))
        first.note(gists[0] == gists[1] and gists[0][0] != 0, what, str(gists[0]), gists[1])

    bearer = first.request(BUYER, PAY).headers["Authorization"]
    for name, value in _PADDED_HEADERS.items():
        await compare(f"a padded {name}", PAY, {name: f" {value or bearer}\t"})
    for name, value in _ODD_HEADERS:
        await compare(f"{name}: {value!r}", PAY, {name: value})
    for path in _ODD_PATHS:
        await compare(path, f"GET {path}", {})


def _gist(attempt: Attempt, named: bool) -> tuple[int, str, object, bool]:
    code = attempt.json().get("code") if attempt.status else None
    echoed = named and attempt.headers.get("x-request-id") == "named"
    return attempt.status, attempt.outcome, code, echoed
