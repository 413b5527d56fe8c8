"""Raw HTTP/1.1 and HTTP/2 clients, and a cluster on a topology of one's own. Loopback only."""
import base64
import hashlib
import hmac
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from pathlib import Path
from urllib.parse import quote, urlsplit

sys.dont_write_bytecode = True

Reply = namedtuple("Reply", "status headers raw")
Reply.body = property(lambda r: json.loads(r.raw) if r.raw else None)
Reply.code = property(lambda r: r.body.get("code") if r.raw else None)
Reply.outcome = property(lambda r: r.headers.get("outcome"))
NONE = Reply(0, {}, b"")


def seg(text):
    return quote(text, safe="")


def setup_failed(why):
    print("set-up failed:", why)
    sys.exit(2)


class Site:
    """Attaches to a cluster's folder, or with `topology` (YAML text) makes one for a `with` block."""

    def __init__(self, folder=None, topology=None, env=None):
        self.topology, self.env, self.tokens = topology, env, {}
        if folder:
            self.dir = Path(folder)
            self.attach()

    def tallowpay(self, *args):
        return subprocess.run(
            ["./tallowpay", *map(str, args)], stdin=subprocess.DEVNULL, env=self.env
        ).returncode

    def __enter__(self):
        if not Path("tallowpay").exists():
            setup_failed("run this from the root of a checkout")
        self.tmp = Path(tempfile.mkdtemp())
        self.dir = self.tmp / "cluster"
        port = os.environ.get("BASE_PORT")
        (self.tmp / "t.yaml").write_text(
            self.topology + (f"\nbase_port: {port}\n" if port else "\n")
        )
        if self.tallowpay("up", "--dir", self.dir, "--topology", self.tmp / "t.yaml") != 0:
            self.__exit__()
            setup_failed("up")
        self.attach()
        return self

    def __exit__(self, *_):
        if (self.dir / "cluster.json").exists():
            self.signal(self.nodes(), signal.SIGCONT)
            self.tallowpay("down", "--dir", self.dir)
        shutil.rmtree(self.tmp, ignore_errors=True)

    def attach(self):
        state = json.loads((self.dir / "cluster.json").read_text())
        self.secret = (self.dir / state["token_key_file"]).read_bytes()
        self.ports = [urlsplit(n["url"]).port for n in self.nodes("gateway")]

    def nodes(self, tier=None):
        return [
            n
            for n in json.loads((self.dir / "cluster.json").read_text())["nodes"]
            if tier in (None, n["tier"])
        ]

    def signal(self, nodes, number):
        for node in nodes:
            try:
                if node.get("pid"):
                    os.kill(node["pid"], number)
            except ProcessLookupError:
                pass

    def sign(self, claims, header=b'{"alg":"HS256","typ":"JWT"}', secret=None):
        b64 = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
        signed = (
            b64(header)
            + b"."
            + b64(claims if isinstance(claims, bytes) else json.dumps(claims).encode())
        )
        return (
            signed + b"." + b64(hmac.digest(secret or self.secret, signed, hashlib.sha256))
        ).decode()

    def token(self, subject):
        if subject not in self.tokens:
            self.tokens[subject] = self.sign({"sub": subject, "exp": int(time.time()) + 30 * 86400})
        return self.tokens[subject]

    def req(self, method, path, subject=None, body=None, key=None, **more):
        """A request: method, path, header pairs, body bytes."""
        head = [("authorization", "Bearer " + self.token(subject))] if subject else []
        if key is not None:
            head.append(("idempotency-key", key))
        head += [(k.replace("_", "-"), str(v)) for k, v in more.items()]
        data = (
            b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()
        )
        return method, path, head, data

    def call(self, *args, via=0, **more):
        """Sends over HTTP/1.1 until the answer is not a matter of load."""
        until = time.monotonic() + 40
        while True:
            try:
                link = H1(self.ports[via])
                reply = link.call(self.req(*args, **more))
                link.close()
            except OSError:
                reply = NONE
            if reply.status not in (0, 429, 503, 504) or time.monotonic() > until:
                return reply
            time.sleep(0.3)


def dial(port, timeout=15):
    link = socket.create_connection(("127.0.0.1", port), timeout=timeout)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def h1_bytes(request, chunks=None):
    method, path, head, data = request
    lines = [f"{method} {path} HTTP/1.1", "Host: x", *[f"{k}: {v}" for k, v in head]]
    if chunks:
        lines.append("Transfer-Encoding: chunked")
        data = b"".join(b"%x\r\n%s\r\n" % (len(c), c) for c in chunks(data) if c) + b"0\r\n\r\n"
    elif data or method in ("POST", "PUT"):
        lines.append(f"Content-Length: {len(data)}")
    return ("\r\n".join(lines) + "\r\n\r\n").encode("latin-1") + data


class H1:
    def __init__(self, port, sock=None):
        self.sock = sock or dial(port)
        self.file = self.sock.makefile("rb")

    def read(self, head_only=False):
        try:
            line = self.file.readline()
            if not line:
                return NONE
            headers = {}
            while field := self.file.readline().strip():
                name, value = field.decode("latin-1").split(":", 1)
                headers[name.lower()] = value.strip()
            if headers.get("transfer-encoding") == "chunked" and not head_only:
                data = b""
                while size := int(self.file.readline(), 16):
                    data += self.file.read(size + 2)[:-2]
                self.file.readline()
                return Reply(int(line.split()[1]), headers, data)
            return Reply(
                int(line.split()[1]),
                headers,
                b"" if head_only else self.file.read(int(headers.get("content-length", 0))),
            )
        except (ConnectionError, TimeoutError):
            return NONE

    def call(self, request):
        self.sock.sendall(h1_bytes(request))
        return self.read(request[0] == "HEAD")

    def close(self):
        self.file.close()
        self.sock.close()


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


class H2:
    """Reads only while it waits for an answer, as most blocking clients do. `tables` needs the hpack module."""

    def __init__(self, port, sock=None, window=1 << 30, tables=False):
        self.sock = sock or dial(port)
        self.encoder = self.decoder = Plain()
        if tables:
            import hpack

            self.encoder, self.decoder = hpack.Encoder(), hpack.Decoder()
        self.next, self.buffer, self.open, self.done, self.log, self.dead = (
            1,
            b"",
            {},
            {},
            [],
            False,
        )
        self.sock.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + frame(4, 0, 0, struct.pack(">HI", 4, window))
            + frame(8, 0, 0, struct.pack(">I", 1 << 30))
        )

    def block(self, request, huffman=True):
        method, path, head, _ = request
        fields = [
            (":method", method),
            (":scheme", "http"),
            (":authority", "x"),
            (":path", path),
            *head,
        ]
        return self.encoder.encode(
            [(k.encode(), v.encode("latin-1")) for k, v in fields], huffman=huffman
        )

    def stream(self):
        self.next += 2
        return self.next - 2

    def frames(self, request):
        stream, data = self.stream(), request[3]
        out = frame(1, 4 | (0 if data else 1), stream, self.block(request))
        for at in range(0, len(data), 16384):
            out += frame(0, int(at + 16384 >= len(data)), stream, data[at : at + 16384])
        return stream, out

    def send(self, request):
        stream, out = self.frames(request)
        self.sock.sendall(out)
        return stream

    def pump(self):
        try:
            more = self.sock.recv(1 << 18)
        except (ConnectionError, TimeoutError):
            more = b""
        if not more:
            self.dead = True
        buffer, at = self.buffer + more, 0
        while len(buffer) - at >= 9 and len(buffer) - at >= 9 + (
            size := int.from_bytes(buffer[at : at + 3], "big")
        ):
            kind, flags, stream = struct.unpack_from(">BBI", buffer, at + 3)
            payload, at = buffer[at + 9 : at + 9 + size], at + 9 + size
            if kind == 1:
                self.open[stream] = [dict(self.decoder.decode(payload)), b""]
            elif kind == 0:
                self.open[stream][1] += payload
            elif kind == 3:
                self.log.append(("reset", stream, int.from_bytes(payload, "big")))
                self.done.setdefault(
                    stream, Reply(0, {"reset": int.from_bytes(payload, "big")}, b"")
                )
            elif kind in (4, 6) and not flags & 1:
                try:
                    self.sock.sendall(frame(kind, 1, 0, payload if kind == 6 else b""))
                except OSError:
                    pass
            elif kind == 7:
                self.log.append(("goaway", *struct.unpack(">II", payload[:8])))
            if kind in (0, 1) and flags & 1:
                headers, data = self.open.pop(stream)
                self.done[stream] = Reply(int(headers.pop(":status")), headers, data)
        self.buffer = buffer[at:]

    def wait(self, stream):
        while stream not in self.done and not self.dead:
            self.pump()
        return self.done.pop(stream, NONE)

    def call(self, request):
        return self.wait(self.send(request))

    def close(self):
        self.sock.close()


def _int(value, mask, flags=0):
    if value < mask:
        return bytes([flags | value])
    out, value = [flags | mask], value - mask
    while value >= 128:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out + [value])


class Plain:
    """HPACK without tables or Huffman codes, which is all that a gateway sends. It needs no module, and is quick."""

    NAMES = {
        8: ":status",
        16: "accept-encoding",
        22: "allow",
        31: "content-type",
        33: "date",
        53: "retry-after",
        61: "www-authenticate",
    }

    def encode(self, fields, huffman=False):
        return b"".join(b"\0" + _int(len(k), 127) + k + _int(len(v), 127) + v for k, v in fields)

    def decode(self, block):
        at, fields = int(block[0] == 0x20), []

        def number(mask):
            nonlocal at
            value, shift = block[at] & mask, 0
            at += 1
            more = value == mask
            while more:
                value, more, shift = (
                    value + ((block[at] & 127) << shift),
                    block[at] & 128,
                    shift + 7,
                )
                at += 1
            return value

        def text():
            nonlocal at
            size = number(127)
            at += size
            return block[at - size : at].decode("latin-1")

        while at < len(block):
            index = number(15)
            fields.append((self.NAMES.get(index, str(index)) if index else text(), text()))
        return fields


def many(link, requests, window):
    """Sends all the requests on one HTTP/2 connection, `window` at a time, and returns their answers in order."""
    answers = []
    for at in range(0, len(requests), window):
        sent = [link.frames(request) for request in requests[at : at + window]]
        link.sock.sendall(b"".join(out for _, out in sent))
        answers += [link.wait(stream) for stream, _ in sent]
    return answers
