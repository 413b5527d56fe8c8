# mypy: disable-error-code="import"
"""HTTP/2 through the h2 library: all requests to a gateway share one connection."""

import asyncio
from dataclasses import dataclass, field
from typing import Any, cast

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes

from audit.cluster import Node
from audit.load import frames
from audit.load.wire import (
    PATIENT_CONNECT_LIMIT_S,
    SLOW_CONNECTION_S,
    UNRECORDED_HEADERS,
    Dial,
    Gateway,
    Miss,
    Request,
)
from audit.record import Attempt, Clock


@dataclass
class _Stream:
    attempt: Attempt
    done: asyncio.Future[None]
    unsent: bytes
    ends: bool
    head: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


class Connection(asyncio.Protocol):
    """A breach of the protocol, flow control included, ends it and is noted in its attempts."""

    def __init__(self, clock: Clock, scheme: str) -> None:
        self.h2: Any = H2Connection(H2Configuration(header_encoding="latin-1"))
        self.told_to_go = False
        self.retired = False
        self.frame_bytes = 16_384
        self.padding_bytes: int | None = None
        self._clock, self._scheme = clock, scheme
        self._streams: dict[int, _Stream] = {}
        self._blocked: dict[int, _Stream] = {}
        self._input = b""
        self._heard = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.h2.initiate_connection()
        self.flush()

    async def exchange(self, request: Request, attempt: Attempt) -> None:
        stream_id, done = self.open(request, attempt)
        loop = asyncio.get_running_loop()
        timer = loop.call_later(request.listen_s(attempt), self.cancel, stream_id)
        await done
        timer.cancel()

    def open(
        self, request: Request, attempt: Attempt, ends: bool = True
    ) -> tuple[int, asyncio.Future[None]]:
        """Unless it `ends`, the request is left unfinished after its body."""
        stream_id = self.h2.get_next_available_stream_id()
        stream = _Stream(attempt, asyncio.get_running_loop().create_future(), request.body, ends)
        self._streams[stream_id] = stream
        target = {":method": request.method, ":scheme": self._scheme, ":authority": "audit"}
        headers = target | {":path": request.path} | request.headers
        self.h2.send_headers(stream_id, headers.items(), end_stream=ends and not request.body)
        if request.body:
            self._blocked[stream_id] = stream
        attempt.sent = self._clock.now()
        self.flush()
        return stream_id, stream.done

    def cancel(self, stream_id: int) -> None:
        if stream := self._streams.get(stream_id):
            # TCP may be backing off on a connection that was silent for a whole deadline.
            silent_s = self._clock.now() - max(self._heard, stream.attempt.sent)
            self.retired |= silent_s > stream.attempt.deadline_s
            self.h2.reset_stream(stream_id, ErrorCodes.CANCEL)
            self._finish(stream_id)
            self.flush()

    def flush(self) -> None:
        for stream_id, stream in list(self._blocked.items()):
            self._send_body(stream_id, stream)
        if not self.transport.is_closing():
            self.transport.write(self.h2.data_to_send())
            if self.retired and not self._streams:
                self.transport.abort()

    def _send_body(self, stream_id: int, stream: _Stream) -> None:
        overhead = 0 if self.padding_bytes is None else self.padding_bytes + 1
        while stream.unsent:
            room = min(self.h2.local_flow_control_window(stream_id) - overhead, self.frame_bytes)
            if room <= 0:
                return
            data, stream.unsent = stream.unsent[:room], stream.unsent[room:]
            last = stream.ends and not stream.unsent
            self.h2.send_data(stream_id, data, last, self.padding_bytes)
        del self._blocked[stream_id]

    def data_received(self, data: bytes) -> None:
        self._heard = self._clock.now()
        whole, self._input = frames.split(self._input + data)
        for kind, flags, stream_id, payload in whole:
            # h2 takes a GOAWAY for the end of the connection, though answers may follow it.
            if kind == frames.GOAWAY:
                self._go_away(int.from_bytes(payload[:4]), int.from_bytes(payload[4:8]))
                continue
            try:
                happened = self.h2.receive_data(frames.pack(kind, flags, stream_id, payload))
            except Exception as breach:
                self._fail(repr(breach))
                return
            for event in happened:
                self._handle(event)
        self.flush()

    def _handle(self, event: Any) -> None:
        if isinstance(event, events.DataReceived):
            self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        stream = self._streams.get(getattr(event, "stream_id", 0))
        if stream is None:
            return
        if isinstance(event, events.ResponseReceived):
            stream.head = {str(name): str(value) for name, value in event.headers}
        elif isinstance(event, events.DataReceived):
            stream.body += event.data
        elif isinstance(event, events.StreamEnded):
            attempt = stream.attempt
            attempt.status, attempt.body = int(stream.head.pop(":status")), stream.body.decode()
            attempt.headers = {k: v for k, v in stream.head.items() if k not in UNRECORDED_HEADERS}
            self._finish(event.stream_id)
            # The time that it takes to parse a burst of answers is not the gateway's.
            attempt.ended = self._heard
        elif isinstance(event, events.StreamReset):
            stream.attempt.body = f"RST_STREAM {event.error_code!r}"
            self._finish(event.stream_id, event.error_code == ErrorCodes.REFUSED_STREAM)

    def _go_away(self, last_stream_id: int, error_code: int) -> None:
        self.told_to_go = self.retired = True
        for stream_id, stream in list(self._streams.items()):
            stream.attempt.body = f"GOAWAY {error_code}"
            if stream_id > last_stream_id:
                self._finish(stream_id, unprocessed=True)

    def _fail(self, breach: str) -> None:
        for stream in self._streams.values():
            stream.attempt.breach = breach
        self.transport.abort()
        self.connection_lost(None)

    def connection_lost(self, exc: Exception | None) -> None:
        self.retired = True
        for stream_id in list(self._streams):
            self._finish(stream_id)

    def _finish(self, stream_id: int, unprocessed: bool = False) -> None:
        stream = self._streams.pop(stream_id)
        self._blocked.pop(stream_id, None)
        stream.attempt.ended = self._clock.now()
        if unprocessed:
            # HTTP/2's own way to say that a request did nothing is held to the same promise.
            stream.attempt.headers = {"outcome": "refused"}
        if not stream.done.done():
            stream.done.set_result(None)


class Http2(Gateway):
    def __init__(self, node: Node, clock: Clock) -> None:
        super().__init__(node, clock)
        self._shared: Connection | None = None
        self._connecting: asyncio.Task[Dial[Connection]] | None = None

    async def connect(self) -> Dial[Connection]:
        return await self.dial(
            lambda: Connection(self._clock, self.url.scheme), "h2", PATIENT_CONNECT_LIMIT_S
        )

    async def send(self, request: Request, attempt: Attempt) -> Miss | None:
        if self._shared is None or self._shared.retired:
            dial = await self._reconnect(request.connect_s)
            self._shared = dial.connection or self._shared
            if dial.connection is None or (dial.miss and request.wary):
                return dial.miss
        if self._shared is None or self._shared.retired:
            return Miss.REFUSED
        await self._shared.exchange(request, attempt)
        return None

    async def _reconnect(self, limit_s: float) -> Dial[Connection]:
        """Callers share one dial, but each waits as long as it would for its own."""
        began = self._clock.now()
        while (left_s := began + limit_s - self._clock.now()) > 0:
            if self._connecting is None or self._connecting.done():
                self._connecting = asyncio.create_task(self.connect())
            done, _ = await asyncio.wait([self._connecting], timeout=left_s)
            if done and (dial := done.pop().result()).miss != Miss.TIMED_OUT:
                slow = dial.connection and self._clock.now() - began > SLOW_CONNECTION_S
                return Dial(dial.connection, Miss.WAITED) if slow else dial
        return Dial(None, Miss.TIMED_OUT)
