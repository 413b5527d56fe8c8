# mypy: disable-error-code="import"
"""An HTTP/2 connection that is cheap enough to overload a cluster. Nothing is sent twice."""

import socket
from collections.abc import Iterator
from functools import lru_cache
from typing import Generic, NamedTuple, TypeVar
from urllib.parse import urlsplit

import hpack

from audit.load import frames

_HEADER_TABLE_SIZE = 1
_MOST_STREAMS = 4096
_FIRST_WINDOW_BYTES = 65_535
# More than a run's answers come to.
_WINDOW_BYTES = 2**30

_Tag = TypeVar("_Tag")
Head = dict[str, str]


class Answer(NamedTuple):
    head: Head
    body: bytes

    @property
    def status(self) -> int:
        return int(self.head[":status"])


def encode(headers: Head) -> bytes:
    return b"".join(_literal(name.encode(), value.encode()) for name, value in headers.items())


def _literal(name: bytes, value: bytes) -> bytes:
    """A header field that is never indexed (RFC 7541, 6.2.3)."""
    return b"\x10%s%s%s%s" % (_length(len(name)), name, _length(len(value)), value)


@lru_cache(maxsize=None)
def _length(size: int) -> bytes:
    return bytes(hpack.hpack.encode_integer(size, 7))


@lru_cache(maxsize=None)
def _decode(block: bytes) -> Head:
    """The gateway is allowed no table, so the same bytes always mean the same."""
    return dict(hpack.Decoder().decode(block))


class Hose(Generic[_Tag]):
    def __init__(self, url: str) -> None:
        self.socket = socket.create_connection((urlsplit(url).hostname, urlsplit(url).port or 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._output = [frames.opening({_HEADER_TABLE_SIZE: 0})]
        self._input = b""
        self._next_stream = 1
        self._open: dict[int, _Tag] = {}
        self._begun: dict[int, Answer] = {}
        self._credit_bytes = _FIRST_WINDOW_BYTES
        self._output.append(frames.pack(frames.WINDOW_UPDATE, 0, 0, _WINDOW_BYTES.to_bytes(4)))

    def put(self, head: bytes, key: bytes, body: bytes, tag: _Tag) -> bool:
        """False if the connection has no room for the request."""
        if len(self._open) == _MOST_STREAMS or len(body) > self._credit_bytes:
            return False
        stream, self._next_stream = self._next_stream, self._next_stream + 2
        self._open[stream] = tag
        self._credit_bytes -= len(body)
        head += _literal(b"idempotency-key", key) if key else b""
        flags = frames.END_HEADERS | (0 if body else frames.END_STREAM)
        self._output.append(frames.pack(frames.HEADERS, flags, stream, head))
        if body:
            self._output.append(frames.pack(frames.DATA, frames.END_STREAM, stream, body))
        return True

    def flush(self) -> None:
        self.socket.sendall(b"".join(self._output))
        self._output.clear()

    def answers(self) -> Iterator[tuple[_Tag, Answer]]:
        if not (data := self.socket.recv(2**20)):
            raise ConnectionError("the gateway hung up")
        whole, self._input = frames.split(self._input + data)
        for kind, flags, stream, payload in whole:
            if kind in (frames.HEADERS, frames.DATA):
                begun = self._begun.pop(stream, None)
                head, body = (
                    (begun.head, begun.body + payload) if begun else (_decode(payload), b"")
                )
                if flags & frames.END_STREAM:
                    yield self._open.pop(stream), Answer(head, body)
                else:
                    self._begun[stream] = Answer(head, body)
            elif kind == frames.RST_STREAM and stream in self._open:
                del self._open[stream]
            elif kind == frames.WINDOW_UPDATE and not stream:
                self._credit_bytes += int.from_bytes(payload)
            elif kind in (frames.SETTINGS, frames.PING) and not flags & frames.ACK:
                echo = payload if kind == frames.PING else b""
                self._output.append(frames.pack(kind, frames.ACK, 0, echo))
