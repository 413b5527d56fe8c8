"""Collects the nodes' spans, which come as OTLP over HTTP, and joins them into requests."""

import threading
from collections import defaultdict
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self

TIERS = ("gateway", "pricing", "ledger", "store")

# Numbers of fields in OpenTelemetry's trace.proto, common.proto and resource.proto.
RESOURCE_SPANS, RESOURCE, SCOPE_SPANS, SPANS = 1, 1, 2, 2
ATTRIBUTES, KEY, VALUE, STRING = 1, 1, 2, 1
TRACE_ID, START, END = 1, 7, 8


@dataclass(frozen=True)
class Span:
    node: str
    start: float
    end: float

    @property
    def ms(self) -> float:
        return (self.end - self.start) * 1e3


# A span for each of TIERS.
Trace = list[Span]


def varint(data: bytes, at: int) -> tuple[int, int]:
    end = at
    while data[end] & 0x80:
        end += 1
    return sum((byte & 0x7F) << 7 * i for i, byte in enumerate(data[at : end + 1])), end + 1


def fields(message: bytes) -> dict[int, list[bytes]]:
    """A protobuf message's values by field, without its varints."""
    found, at = defaultdict(list), 0
    while at < len(message):
        tag, at = varint(message, at)
        if tag & 7 == 0:
            _, at = varint(message, at)
            continue
        length, at = varint(message, at) if tag & 7 == 2 else ({1: 8, 5: 4}[tag & 7], at)
        found[tag >> 3].append(message[at : at + length])
        at += length
    return found


def node_of(resource: bytes) -> str:
    pairs = map(fields, fields(resource)[ATTRIBUTES])
    value = next(pair[VALUE][0] for pair in pairs if pair[KEY] == [b"service.instance.id"])
    return fields(value)[STRING][0].decode()


class Collector:
    def __init__(self) -> None:
        exports: list[bytes] = []

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                exports.append(self.body())
                self.send_response_only(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def body(self) -> bytes:
                if length := self.headers["Content-Length"]:
                    return self.rfile.read(int(length))
                chunks = []
                while size := int(self.rfile.readline(), 16):
                    chunks.append(self.rfile.read(size + 2)[:-2])
                self.rfile.readline()
                return b"".join(chunks)

        self.exports = exports
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self.server.serve_forever).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.server.shutdown()

    def traces(self) -> list[Trace]:
        """Those that passed each tier once."""
        spans = defaultdict(list)
        for export in self.exports:
            for batch in map(fields, fields(export)[RESOURCE_SPANS]):
                node = node_of(batch[RESOURCE][0])
                for scope in map(fields, batch[SCOPE_SPANS]):
                    for span in map(fields, scope[SPANS]):
                        times = (int.from_bytes(span[f][0], "little") / 1e9 for f in (START, END))
                        spans[span[TRACE_ID][0]].append(Span(node, *times))
        joined = (
            [span for tier in TIERS for span in trace if span.node.startswith(tier)]
            for trace in spans.values()
        )
        return [t for t in joined if tuple(span.node.split("-")[0] for span in t) == TIERS]
