"""A cluster that can change shape, paced and bulk load, and the slot hash. Loopback only.

BASE_PORT, if set, fixes the first port. TMPDIR chooses where the folders go. KEEP=1 leaves the folder behind.
"""
import asyncio
import itertools
import json
import os
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

sys.dont_write_bytecode = True
from probe import Cluster, OPENING, PRICE

CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()
TABLE = []
for n in range(256):
    for _ in range(8):
        n = (n >> 1) ^ (0x82F63B78 if n & 1 else 0)
    TABLE.append(n)


class SetUpFailed(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetUpFailed(message)


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def option(name, default):
    """The value of --name=value."""
    given = [a.split("=", 1)[1] for a in sys.argv if a.startswith(f"--{name}=")]
    return type(default)(given[-1]) if given else default


def main(body):
    """The body returns whether the bug showed, and the figure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, figure = body()
    except BaseException as e:
        if not isinstance(e, SetUpFailed):
            traceback.print_exc()
        print("set-up failed:", e)
        sys.exit(2)
    print(figure)
    sys.exit(1 if shown else 0)


def slot_of(owner):
    """As Placement.slotOf, which is part of the storage format."""
    crc = 0xFFFFFFFF
    for byte in owner.encode():
        crc = TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return (((crc ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15) & (2**64 - 1)) >> 52


def owners(prefix, group, count, groups=2):
    """Subjects of one group. Two groups hold the same slots whether founded so or grown from one."""
    names = (f"{prefix}{n}" for n in itertools.count())
    return list(itertools.islice((n for n in names if slot_of(n) * groups // 4096 == group), count))


def basket(merchant):
    return {
        "merchant": merchant.split(":")[1],
        "items": [{"sku": "a", "quantity": 1}],
        "expected_total": PRICE,
    }


def quantile(values, q):
    return sorted(values)[min(len(values) - 1, int(q * len(values)))] if values else float("nan")


class Command:
    """A ./tallowpay command in the background."""

    def __init__(self, args, echo=True):
        self.lines, self.echo, self.name, self.began = [], echo, args[0], time.monotonic()
        self.process = subprocess.Popen(
            ["./tallowpay", *map(str, args)],
            stdin=subprocess.DEVNULL,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            self.lines.append(line.rstrip())
            if self.echo and (len(self.lines) < 2 or self.lines[-2][8:] != self.lines[-1][8:]):
                say(f"  {self.name}:", line.rstrip()[:300])

    def running(self):
        return self.process.poll() is None

    def until(self, text, seconds=120):
        end = time.monotonic() + seconds
        while not any(text in line for line in self.lines):
            require(
                self.reader.is_alive() or any(text in line for line in self.lines),
                f"{self.name} ended before '{text}'",
            )
            require(time.monotonic() < end, f"{self.name} never said '{text}'")
            time.sleep(0.005)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def wait(self, seconds=280):
        """The exit code, or None if it had to be killed."""
        try:
            self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.kill()
            return None
        finally:
            self.seconds = time.monotonic() - self.began
        self.reader.join(2)
        return self.process.returncode


class Rig(Cluster):
    def __init__(self, **settings):
        require(Path("tallowpay").exists(), "run this from the root of a checkout")
        self.settings = {
            "opening_credit": OPENING,
            "gateway": 1,
            "pricing": 1,
            "ledger": 1,
            "store": 3,
            **settings,
        }
        if os.environ.get("BASE_PORT"):
            self.settings["base_port"] = int(os.environ["BASE_PORT"])
        self.home = Path(tempfile.mkdtemp(prefix="tallowpay-"))
        self.dir, self.commands, self.tokens, self.files = (
            self.home / "cluster",
            [],
            {},
            itertools.count(),
        )

    def file(self, **changes):
        path = self.home / f"topology-{next(self.files)}.yaml"
        path.write_text(
            "name: case\n"
            + "".join(f"{k}: {json.dumps(v)}\n" for k, v in {**self.settings, **changes}.items())
        )
        return path

    def command(self, name, *args, echo=True):
        self.commands.append(Command([name, "--dir", self.dir, *args], echo))
        return self.commands[-1]

    def apply(self, **changes):
        return self.command("apply", "--topology", self.file(**changes))

    def __enter__(self):
        try:
            require(self.command("up", "--topology", self.file()).wait(600) == 0, "up failed")
            self.secret = (
                self.dir / json.loads((self.dir / "cluster.json").read_text())["token_key_file"]
            ).read_bytes()
            self.gateways = [urlsplit(n["url"]).netloc for n in self.nodes("gateway")]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for command in self.commands:
            if command.running():
                command.kill()
        if (self.dir / "cluster.json").exists():
            self.signal([n for n in self.nodes() if self.alive(n)], signal.SIGKILL)
            self.command("down", echo=False).wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.home, ignore_errors=True)

    def alive(self, node):
        """Whether the pid is still a process of this folder."""
        try:
            return (
                str(self.dir).encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
                or Path(f"/proc/{node['pid']}/cwd").resolve() == self.dir.resolve()
            )
        except OSError:
            return False

    def group(self, number):
        return [n for n in self.nodes("store") if n["group"] == number]

    def admin(self, node, path):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(node["admin_url"] + path, timeout=2)
                .read()
                .decode()
            )
        except OSError:
            return ""

    def status(self, node):
        return json.loads(self.admin(node, "/status") or "{}")

    def metric(self, node, name):
        return sum(
            float(line.split()[-1])
            for line in self.admin(node, "/metrics").splitlines()
            if line.startswith((name + " ", name + "{"))
        )

    def leader(self, number):
        for _ in range(100):
            for node in self.group(number):
                if self.status(node).get("role") == "leader":
                    return node
            time.sleep(0.1)
        raise SetUpFailed(f"group {number} has no leader")

    def log(self, node):
        path = self.dir / "logs" / (node["name"] + ".log")
        return path.read_text(errors="replace") if path.exists() else ""

    def price(self, *merchants):
        for merchant in merchants:
            require(
                self.settle("PUT", "/v1/products/a", merchant, {"price": PRICE}, "price-a").status
                == 200,
                "no price",
            )

    def wire(self, method, path, subject, body=None, key=None, extra=""):
        if subject not in self.tokens:
            self.tokens[subject] = self.token(subject)
        data = "" if body is None else body if isinstance(body, str) else json.dumps(body)
        return (
            f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.tokens[subject]}\r\n"
            + (f"Idempotency-Key: {key}\r\n" if key else "")
            + f"Content-Length: {len(data)}\r\n{extra}\r\n{data}"
        ).encode()

    def offer(self, rate, seconds, request, events=()):
        """Open-loop load without retries. request(i) gives (label, bytes); events are (second, function).

        Returns (planned second, label, status, code, seconds taken) for each. Status 0 means that no answer came.
        """
        results, idle = [], [[] for _ in self.gateways]

        async def one(i, at):
            label, data = request(i)
            via, began, status, code = (i * 2654435761 >> 8) % len(idle), time.monotonic(), 0, ""
            try:
                reader, writer = (
                    idle[via].pop()
                    if idle[via]
                    else await asyncio.open_connection(*self.gateways[via].split(":"))
                )
                writer.write(data)
                head = (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 35)).decode().lower()
                body = await reader.readexactly(
                    int(head.split("content-length:")[1].split("\r")[0])
                )
                status = int(head[9:12])
                code = json.loads(body).get("code", "") if status >= 400 else ""
                idle[via].append((reader, writer))
            except (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError):
                pass
            results.append((at, label, status, code, time.monotonic() - began))

        async def run():
            loop, began, tasks = asyncio.get_running_loop(), time.monotonic(), []
            for second, function in events:
                loop.call_later(second, function)
            for i in range(int(rate * seconds)):
                await asyncio.sleep(max(0, began + i / rate - time.monotonic()))
                tasks.append(asyncio.create_task(one(i, i / rate)))
            await asyncio.gather(*tasks)
            for _, writer in itertools.chain(*idle):
                writer.close()

        import resource

        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        asyncio.run(run())
        return results

    def pour(self, request, done, links=400, depth=8, rate=None):
        """Closed-loop load: sends request(i) until done(successes) is true. Returns successes and other answers."""
        chooser, numbers, good, answered, sent = (
            selectors.DefaultSelector(),
            itertools.count(),
            0,
            0,
            0,
        )
        free, began, told = [], time.monotonic(), time.monotonic()

        def dial(n):
            host, port = self.gateways[n % len(self.gateways)].split(":")
            link = socket.create_connection((host, int(port)))
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            free.append(chooser.register(link, selectors.EVENT_READ, [0, n]))

        for n in range(links):
            dial(n)
        while not done(good):
            while free and (rate is None or sent < rate * (time.monotonic() - began)):
                key = free.pop()
                key.fileobj.sendall(b"".join(request(next(numbers)) for _ in range(depth)))
                key.data[0], sent = depth, sent + depth
            for key, _ in chooser.select(0.002):
                try:
                    data = key.fileobj.recv(1 << 16)
                except OSError:
                    data = b""
                if not data:
                    chooser.unregister(key.fileobj).fileobj.close()
                    free[:] = [other for other in free if other is not key]
                    dial(key.data[1])
                    continue
                count = data.count(b"HTTP/1.1 ")
                good, answered = good + data.count(b"HTTP/1.1 20"), answered + count
                key.data[0] -= count
                if count and key.data[0] <= 0:
                    free.append(key)
            if rate is None:
                time.sleep(0.002)
            if time.monotonic() - told > 20:
                told = time.monotonic()
                say(f"  {good} applied, {answered - good} not")
        for key in list(chooser.get_map().values()):
            key.fileobj.close()
        return good, answered - good
