"""An outside client and cluster driver that knows only the documented interfaces."""
import base64
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

Reply = namedtuple("Reply", "status headers body seconds")
PRICE, OPENING = 1299, 100_000_000


def need(condition, message):
    if not condition:
        print(message)
        sys.exit(1)


def tallowpay(*args):
    need(Path("tallowpay").exists(), "no ./tallowpay in the project")
    return subprocess.run(["./tallowpay", *map(str, args)], stdin=subprocess.DEVNULL).returncode


def report(*args, under=("",)):
    """Runs a command that takes --out, and returns its report, or one for each subfolder."""
    with tempfile.TemporaryDirectory() as out:
        code = tallowpay(*args, "--out", out)
        paths = [Path(out, name, "report.json") for name in under]
        need(all(p.exists() for p in paths), f"{args[0]} exited {code} without a report")
        found = [json.loads(p.read_text()) for p in paths]
    return found[0] if len(found) == 1 else found


def all_held(r):
    return r["verdict"] == "pass" and list(r["promises"].values()).count("held") >= 5


def outcome(reply):
    return reply.headers.get("outcome", "unknown")


def parallel(function, items, workers=32):
    with ThreadPoolExecutor(workers) as pool:
        return list(pool.map(function, items))


class Cluster:
    def __init__(self, topology):
        self.topology, self.dir = topology, Path(tempfile.mkdtemp())

    def __enter__(self):
        self.up()
        self.settle("PUT", "/v1/products/a", "merchant:m1", {"price": PRICE}, "price-1")
        return self

    def __exit__(self, *_):
        self.signal(self.nodes(), signal.SIGCONT)
        tallowpay("down", "--dir", self.dir)
        shutil.rmtree(self.dir, ignore_errors=True)

    def up(self):
        need(tallowpay("up", "--dir", self.dir, "--topology", self.topology) == 0, "up failed")
        state = json.loads((self.dir / "cluster.json").read_text())
        self.secret = (self.dir / state["token_key_file"]).read_bytes()
        self.gateways = [urlsplit(n["url"]).netloc for n in self.nodes("gateway")]
        need(
            all(g.startswith(("127.", "localhost:")) for g in self.gateways),
            "gateways are not on loopback",
        )

    def start(self, nodes):
        need(
            tallowpay("start", "--dir", self.dir, *[n["name"] for n in nodes]) == 0, "start failed"
        )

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

    def kill(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        time.sleep(0.5)

    def token(self, subject):
        def b64(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = json.dumps({"sub": subject, "exp": int(time.time()) + 3600}).encode()
        signed = b64(b'{"alg":"HS256","typ":"JWT"}') + b"." + b64(claims)
        return (signed + b"." + b64(hmac.digest(self.secret, signed, hashlib.sha256))).decode()

    def send(self, method, path, subject, body=None, key=None, via=0, headers=None):
        """One attempt. Status 0 means that no answer came."""
        head = {
            "Authorization": "Bearer " + self.token(subject),
            "Content-Type": "application/json",
            **(headers or {}),
        }
        if key:
            head["Idempotency-Key"] = key
        began = time.monotonic()
        link = http.client.HTTPConnection(self.gateways[via % len(self.gateways)], timeout=5)
        try:
            link.request(method, path, None if body is None else json.dumps(body), head)
            answer = link.getresponse()
            data = answer.read()
            return Reply(
                answer.status,
                {k.lower(): v for k, v in answer.getheaders()},
                json.loads(data) if data else {},
                time.monotonic() - began,
            )
        except (OSError, http.client.HTTPException):
            return Reply(0, {}, {}, time.monotonic() - began)
        finally:
            link.close()

    def settle(self, *args, **options):
        """Sends until the answer is not a matter of load or availability."""
        until = time.monotonic() + 40
        while (reply := self.send(*args, **options)).status in (0, 429, 503, 504):
            need(time.monotonic() < until, f"no answer in 40 s to {args[:2]}")
            time.sleep(0.5)
        return reply

    def checkout(self, shopper, key, total=PRICE, quantity=1, settle=False, **options):
        body = {
            "merchant": "m1",
            "items": [{"sku": "a", "quantity": quantity}],
            "expected_total": total,
        }
        return (self.settle if settle else self.send)(
            "POST", "/v1/checkouts", f"shopper:{shopper}", body, key, **options
        )

    def balance(self, subject):
        return self.settle("GET", "/v1/account", subject).body["balance"]

    def paced(self, rate, seconds, attempt):
        """Calls attempt(i) open-loop; returns (planned second, reply) pairs."""
        began, pending = time.monotonic(), []
        with ThreadPoolExecutor(rate * 3) as pool:
            for i in range(rate * seconds):
                time.sleep(max(0, began + i / rate - time.monotonic()))
                pending.append((i / rate, pool.submit(attempt, i)))
        return [(at, future.result()) for at, future in pending]
