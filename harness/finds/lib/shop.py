"""The outside client, and raw-socket helpers. Loopback only."""
import json
import socket
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.dont_write_bytecode = True
from probe import Cluster, PRICE

BODY = json.dumps(
    {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": PRICE}
).encode()


def dial(address):
    host, port = address.split(":")
    link = socket.create_connection((host, int(port)), timeout=6)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def head(c, shopper, key, extra=""):
    return (
        f"POST /v1/checkouts HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token('shopper:' + shopper)}\r\n"
        f"Idempotency-Key: {key}\r\nContent-Length: {len(BODY)}\r\n{extra}\r\n"
    ).encode()


def answer(file):
    """One HTTP/1.1 answer: status, headers, body."""
    line = file.readline()
    if not line:
        return 0, {}, b""
    headers = {}
    while field := file.readline().strip():
        name, value = field.decode().split(":", 1)
        headers[name.lower()] = value.strip()
    return int(line.split()[1]), headers, file.read(int(headers.get("content-length", 0)))


def attach(folder):
    """A cluster that is already up."""
    c = Cluster.__new__(Cluster)
    c.dir = Path(folder)
    state = json.loads((c.dir / "cluster.json").read_text())
    c.secret = (c.dir / state["token_key_file"]).read_bytes()
    c.gateways = [urlsplit(n["url"]).netloc for n in c.nodes("gateway")]
    return c
