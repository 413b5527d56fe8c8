"""Just enough HTTP/1.1 for the API: one request at a time on pooled connections."""

import asyncio
import base64
import hmac
import json
import time
from typing import cast

from audit.record import Attempt, Clock

# How long past its deadline a caller listens for an answer.
GRACE_S = 0.25
_UNRECORDED_HEADERS = ("date", "content-length")


def token(key: bytes, subject: str, lifetime_s: int = 3600) -> str:
    def encode(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = json.dumps({"sub": subject, "exp": int(time.time()) + lifetime_s}).encode()
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(claims)
    return (signed + b"." + encode(hmac.digest(key, signed, "sha256"))).decode()


def request_bytes(method: str, path: str, headers: dict[str, str], body: bytes) -> bytes:
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    head = f"{method} {path} HTTP/1.1\r\nHost: audit\r\nContent-Length: {len(body)}\r\n{lines}\r\n"
    return head.encode() + body


class _Connection(asyncio.Protocol):
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._input = b""
        self._pending: tuple[Attempt, asyncio.Future[None]] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    async def exchange(self, request: bytes, attempt: Attempt) -> None:
        loop = asyncio.get_running_loop()
        self._pending = attempt, loop.create_future()
        timer = loop.call_later(attempt.deadline_s + GRACE_S, self.transport.abort)
        attempt.sent = self._clock.now()
        self.transport.write(request)
        await self._pending[1]
        timer.cancel()

    def data_received(self, data: bytes) -> None:
        self._input += data
        head, blank, body = self._input.partition(b"\r\n\r\n")
        if not blank or self._pending is None:
            return
        status_line, *lines = head.decode("latin-1").split("\r\n")
        headers = {name.lower(): value for name, _, value in (x.partition(": ") for x in lines)}
        if len(body) < int(headers.get("content-length", 0)):
            return
        self._input = b""
        attempt = self._pending[0]
        attempt.status = int(status_line.split()[1])
        attempt.headers = {k: v for k, v in headers.items() if k not in _UNRECORDED_HEADERS}
        attempt.body = body.decode()
        if headers.get("connection") == "close":
            self.transport.close()
        self._finish()

    def connection_lost(self, exc: Exception | None) -> None:
        self._finish()

    def _finish(self) -> None:
        if self._pending:
            attempt, done = self._pending
            self._pending = None
            attempt.ended = self._clock.now()
            if not done.done():
                done.set_result(None)


class Gateway:
    def __init__(self, name: str, port: int, clock: Clock) -> None:
        self.name = name
        self._port = port
        self._clock = clock
        self._idle: list[_Connection] = []

    async def send(self, request: bytes, attempt: Attempt) -> bool:
        """Fills in the attempt. False if there was no connection, which is no attempt."""
        connection = await self._connection()
        if connection is None:
            return False
        await connection.exchange(request, attempt)
        self._idle.append(connection)
        return True

    async def _connection(self) -> _Connection | None:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                return connection
        connecting = asyncio.get_running_loop().create_connection(
            lambda: _Connection(self._clock), "127.0.0.1", self._port
        )
        try:
            connection = (await asyncio.wait_for(connecting, 0.5))[1]
        except OSError:
            return None
        return None if connection.transport.is_closing() else connection
