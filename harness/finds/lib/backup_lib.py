"""A cluster driver and a keep-alive client for checks of backup, restore, rotation and upgrade. Loopback only."""
import base64
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import namedtuple
from pathlib import Path
from urllib.parse import urlsplit

sys.dont_write_bytecode = True

Reply = namedtuple("Reply", "status headers body")
OPENING = 100_000_000


def give_up(message):
    print("set-up failed:", message)
    sys.exit(2)


def free_base(count=60):
    """A run of free ports; BASE_PORT says where to start looking."""
    first = int(os.environ.get("BASE_PORT", 21000))
    for base in range(first, first + 900, count):
        try:
            for port in range(base, base + count):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind(("127.0.0.1", port))
            return base
        except OSError:
            pass
    give_up("no free ports")


def topology(path, stores=3, base=None, ledgers=1, heap=256, extra=""):
    Path(path).write_text(
        f"gateway: {{nodes: 1, heap_mib: 256}}\npricing: {{nodes: 1, heap_mib: 256}}\nledger: {{nodes: {ledgers}, heap_mib: 256}}\n"
        f"store: {{nodes: {stores}, heap_mib: {heap}}}\nopening_credit: {OPENING}\nbase_port: {base or free_base()}\n{extra}"
    )
    return path


def tallowpay(*args, home=".", timeout=None):
    try:
        done = subprocess.run(
            [f"{home}/tallowpay", *map(str, args)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        return done.returncode, done.stdout.strip()
    except subprocess.TimeoutExpired as late:
        return 124, (late.stdout or b"").decode().strip()


def must(*args, **options):
    code, out = tallowpay(*args, **options)
    if code:
        give_up(f"{' '.join(map(str, args))} exited {code}: {out}")
    return out


def mint(secret, subject):
    def b64(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    signed = (
        b64(b'{"alg":"HS256","typ":"JWT"}')
        + b"."
        + b64(json.dumps({"sub": subject, "exp": int(time.time()) + 86400}).encode())
    )
    return (signed + b"." + b64(hmac.digest(secret, signed, hashlib.sha256))).decode()


class Site:
    """A cluster's folder."""

    def __init__(self, folder, home="."):
        self.dir, self.home, self.local, self.tokens = Path(folder), home, threading.local(), {}

    def run(self, command, *args, **options):
        return tallowpay(command, "--dir", self.dir, *args, home=self.home, **options)

    def must(self, command, *args, **options):
        return must(command, "--dir", self.dir, *args, home=self.home, **options)

    def up(self, *args):
        self.must("up", *args)
        return self.attach()

    def attach(self):
        self.secret, self.tokens, self.local = (
            (self.dir / "token.key").read_bytes(),
            {},
            threading.local(),
        )
        self.gateway = urlsplit(self.nodes("gateway")[0]["url"]).netloc
        return self

    def nodes(self, tier=None):
        return [
            n
            for n in json.loads((self.dir / "cluster.json").read_text())["nodes"]
            if tier in (None, n["tier"])
        ]

    def node(self, name):
        return next(n for n in self.nodes() if n["name"] == name)

    def status(self, node):
        try:
            link = http.client.HTTPConnection(urlsplit(node["admin_url"]).netloc, timeout=1)
            link.request("GET", "/status")
            return json.loads(link.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            return {}

    def leader(self, group=0):
        for _ in range(200):
            for node in self.nodes("store"):
                if node["group"] == group and self.status(node).get("role") == "leader":
                    return node
            time.sleep(0.1)
        give_up("no leader")

    def all_ready(self, seconds=60):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            if all(
                self.status(n).get("state") == "ready"
                and self.status(n).get("role") in ("leader", "follower")
                for n in self.nodes("store")
            ):
                return True
            time.sleep(0.2)
        return False

    def signal(self, nodes, number):
        for node in nodes:
            try:
                if node.get("pid"):
                    os.kill(node["pid"], number)
            except ProcessLookupError:
                pass

    def down(self):
        if (self.dir / "cluster.json").exists():
            self.signal(self.nodes(), signal.SIGCONT)
            self.run("down")

    def send(self, method, path, subject, body=None, key=None, token=None, timeout=5):
        """One attempt. Status 0 means that no answer came."""
        if not token and subject not in self.tokens:
            self.tokens[subject] = mint(self.secret, subject)
        head = {"Authorization": "Bearer " + (token or self.tokens[subject])}
        if key:
            head["Idempotency-Key"] = key
        link = getattr(self.local, "link", None) or http.client.HTTPConnection(
            self.gateway, timeout=timeout
        )
        self.local.link = link
        try:
            link.request(method, path, None if body is None else json.dumps(body), head)
            answer = link.getresponse()
            data = answer.read()
            return Reply(
                answer.status,
                {k.lower(): v for k, v in answer.getheaders()},
                json.loads(data) if data else {},
            )
        except (OSError, http.client.HTTPException):
            link.close()
            self.local.link = None
            return Reply(0, {}, {})

    def settle(self, *args, patience=40, **options):
        """Sends until the answer is not a matter of load or availability."""
        until = time.monotonic() + patience
        while (reply := self.send(*args, **options)).status in (
            0,
            429,
            503,
            504,
        ) and time.monotonic() < until:
            time.sleep(min(1, max(0.1, int(reply.headers.get("retry-after-ms", 200)) / 1000)))
        return reply

    def stock(self, merchant="m1"):
        if (
            self.settle(
                "PUT", "/v1/products/a", "merchant:" + merchant, {"price": 100}, "price-a"
            ).status
            != 200
        ):
            give_up("cannot set a price")

    def checkout(self, shopper, key, merchant="m1", settle=False, **options):
        body = {"merchant": merchant, "items": [{"sku": "a", "quantity": 1}], "expected_total": 100}
        return (self.settle if settle else self.send)(
            "POST", "/v1/checkouts", "shopper:" + shopper, body, key, **options
        )


class Shoppers:
    """Threads that check out without a pause. `paid` has (time of the answer, shopper, key) of each 201."""

    def __init__(self, site, threads=4, rest=0.005, name="k", merchants=("m1",)):
        self.paid, self.going = [], True

        def shop(number):
            count = 0
            time.sleep(rest * number / threads)
            while self.going:
                count += 1
                shopper, key = f"s{number}-{count % 20}", f"{name}-{number}-{count}"
                if site.checkout(shopper, key, merchants[count % len(merchants)]).status == 201:
                    self.paid.append((time.time(), shopper, key))
                    time.sleep(rest)
                else:
                    time.sleep(0.05)

        self.threads = [
            threading.Thread(target=shop, args=(n,), daemon=True) for n in range(threads)
        ]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()
        return self.paid


class Scratch:
    """A temporary folder, and the clusters in it, which are stopped at the end."""

    def __enter__(self):
        if not Path("tallowpay").exists():
            give_up("run this from the root of a checkout")
        self.dir, self.sites = Path(tempfile.mkdtemp(prefix="tallowpay-")), []
        return self

    def site(self, name, home="."):
        self.sites.append(Site(self.dir / name, home))
        return self.sites[-1]

    def __exit__(self, *_):
        for site in self.sites:
            site.down()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)
