"""Just enough HTTP/1.1 for the API: one request at a time on pooled connections."""

import asyncio
from typing import cast

from audit.cluster import Node
from audit.load.wire import UNRECORDED_HEADERS, Dial, Gateway, Miss, Request
from audit.record import Attempt, Clock


def encode(request: Request) -> bytes:
    headers = {"Host": "audit", "Content-Length": len(request.body)} | request.headers
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{request.method} {request.path} HTTP/1.1\r\n{lines}\r\n".encode() + request.body


class _Connection(asyncio.Protocol):
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._input = b""
        self._pending: tuple[Attempt, asyncio.Future[None]] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    async def exchange(self, request: Request, attempt: Attempt) -> None:
        loop = asyncio.get_running_loop()
        self._pending = attempt, loop.create_future()
        timer = loop.call_later(request.listen_s(attempt), self.transport.abort)
        attempt.sent = self._clock.now()
        self.transport.write(encode(request))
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
        attempt.headers = {k: v for k, v in headers.items() if k not in UNRECORDED_HEADERS}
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


class Http1(Gateway):
    def __init__(self, node: Node, clock: Clock) -> None:
        super().__init__(node, clock)
        self._idle: list[_Connection] = []

    async def send(self, request: Request, attempt: Attempt) -> Miss | None:
        dial = await self._connection(request.connect_s)
        if dial.connection is None:
            return dial.miss
        if dial.miss and request.wary:
            dial.connection.transport.abort()
            return dial.miss
        await dial.connection.exchange(request, attempt)
        self._idle.append(dial.connection)
        return None

    async def _connection(self, limit_s: float) -> Dial[_Connection]:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                return Dial(connection, None)
        return await self.dial(lambda: _Connection(self._clock), "http/1.1", limit_s)
