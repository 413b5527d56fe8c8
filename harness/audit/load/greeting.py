"""A greeting, as docs/client.md has it: the opening of an HTTP/2 connection, and no request."""

import asyncio
import struct
from contextlib import closing, suppress
from enum import Enum, auto
from typing import cast

from audit.load import frames
from audit.load.wire import Gateway

GREETING_LIMIT_S = 0.5
_ROOM_SETTING = 0xF7A1


class Reply(Enum):
    NONE = auto()
    ROOM = auto()
    FULL = auto()


class _Listener(asyncio.Protocol):
    def __init__(self) -> None:
        self.acknowledged = asyncio.Event()
        self.reply = Reply.NONE
        self._input = b""
        self._room = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        whole, self._input = frames.split(self._input + data)
        for kind, flags, _, payload in whole:
            if kind == frames.SETTINGS and flags & frames.ACK:
                self.reply = Reply.ROOM if self._room else Reply.FULL
                self.acknowledged.set()
            elif kind == frames.SETTINGS:
                self._room |= (_ROOM_SETTING, 1) in struct.iter_unpack("!HI", payload)

    def connection_lost(self, exc: Exception | None) -> None:
        self.acknowledged.set()


async def greet(
    gateway: Gateway, asks: bool = False, connected: asyncio.Event | None = None
) -> Reply:
    give_up = asyncio.get_running_loop().time() + GREETING_LIMIT_S
    listener = (await gateway.dial(_Listener, "h2", GREETING_LIMIT_S)).connection
    if listener is None:
        return Reply.NONE
    if connected:
        connected.set()
    listener.transport.write(frames.opening({_ROOM_SETTING: 1} if asks else {}))
    with closing(listener.transport), suppress(TimeoutError):
        async with asyncio.timeout_at(give_up):
            await listener.acknowledged.wait()
    return listener.reply
