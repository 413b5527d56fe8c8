"""A cluster with a topology of its own, for scripts that exit 1 (shown), 0 (not shown) or 2 (set-up failed)."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

sys.dont_write_bytecode = True
import probe
from probe import OPENING, PRICE

CONTROL = "--control" in sys.argv
BASE_PORT = int(os.environ.get("BASE_PORT", 25100))


class SetupFailed(Exception):
    pass


def need(condition, message):
    if not condition:
        raise SetupFailed(message)


probe.need = need


def say(*words):
    print(*words, flush=True)


def cli(*args, prefix=(), check=True, timeout=240):
    """Runs ./tallowpay; returns its exit code and output."""
    done = subprocess.run(
        [*prefix, "./tallowpay", *map(str, args)],
        stdin=subprocess.DEVNULL,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        timeout=timeout,
    )
    need(
        not check or done.returncode == 0,
        f"{args[0]} exited {done.returncode}: {done.stdout[-1500:]}",
    )
    return done.returncode, done.stdout.strip()


def group_of(subject, groups):
    """The founding placement: platform/store/README.md, Placement.slotOf."""
    crc = 0xFFFFFFFF
    for byte in subject.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return (((crc ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64) >> 52) * groups // 4096


def id_in(kind, group, groups, stem=None):
    return next(
        name
        for i in range(1000)
        if group_of(f"{kind}:{(name := (stem or kind[0]) + str(i))}", groups) == group
    )


def until(test, seconds, what=None):
    end = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > end:
            need(what is None, f"gave up waiting for {what}")
            return None
        time.sleep(0.2)
    return result


def alive(pid):
    try:
        return (
            len(os.listdir(f"/proc/{pid}/task")) > 1
            or ") Z" not in Path(f"/proc/{pid}/stat").read_text()
        )
    except OSError:
        return False


def brief(reply):
    return f"{reply.status} {reply.headers.get('outcome', '-')} " + json.dumps(
        {k: v for k, v in reply.body.items() if k not in ("type", "title", "status", "detail")}
    )


class Shop(probe.Cluster):
    def __init__(self, root, name="cluster"):
        self.root, self.dir = root, root / name

    def topology(self, store=3, gateway=1, credit=OPENING, heap=256, more=""):
        path = self.root / "topology.yaml"
        path.write_text(
            f"opening_credit: {credit}\nbase_port: {BASE_PORT}\ngateway: {{nodes: {gateway}, heap_mib: {heap}}}\n"
            f"pricing: {{nodes: 1, heap_mib: {heap}}}\nledger: {{nodes: 1, heap_mib: {heap}}}\n"
            f"store: {{nodes: {store}, heap_mib: {heap}}}\n{more}"
        )
        return path

    def up(self, *args, check=True, prefix=()):
        result = cli("up", "--dir", self.dir, *args, check=check, prefix=prefix)
        self.attach()
        return result

    def attach(self):
        self.secret = (self.dir / "token.key").read_bytes()
        self.gateways = [urlsplit(n["url"]).netloc for n in self.nodes("gateway")]

    def do(self, command, *args, **options):
        return cli(command, "--dir", self.dir, *args, **options)

    def named(self, *names):
        return [n for n in self.nodes() if n["name"] in names]

    def group(self, number):
        return [n for n in self.nodes("store") if n["group"] == number]

    def kill(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        until(
            lambda: not any(n.get("pid") and alive(n["pid"]) for n in nodes),
            20,
            "killed nodes to end",
        )

    def start(self, nodes):
        self.do("start", *[n["name"] for n in nodes])

    def admin(self, node, path):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(node["admin_url"] + path, timeout=1)
                .read()
                .decode()
            )
        except OSError:
            return None

    def ready(self, nodes, seconds=90):
        until(
            lambda: all(self.admin(n, "/readyz") is not None for n in nodes),
            seconds,
            "nodes to be ready",
        )

    def price(self, merchant="m1", price=PRICE, key="price"):
        need(
            self.settle(
                "PUT", "/v1/products/a", "merchant:" + merchant, {"price": price}, key
            ).status
            == 200,
            "no price",
        )

    def pay(self, shopper, key, merchant="m1", once=False):
        body = {
            "merchant": merchant,
            "items": [{"sku": "a", "quantity": 1}],
            "expected_total": PRICE,
        }
        return (self.send if once else self.settle)(
            "POST", "/v1/checkouts", "shopper:" + shopper, body, key
        )

    def state(self, subject, key):
        return self.settle("GET", "/v1/keys/" + key, subject).body["state"]

    def applied_top_up(self, operator, body, key):
        """The reply, if the key is applied. It is a 201 only while the shopper's group is up."""
        reply = self.send("POST", "/v1/top-ups", operator, body, key)
        looked_up = self.send("GET", "/v1/keys/" + key, operator)
        return looked_up.body.get("state") == "applied" and reply

    def save(self, node):
        subprocess.run(
            ["cp", "-a", self.dir / node["data_dir"], self.root / ("copy-" + node["name"])],
            check=True,
        )

    def watermark(self, node):
        return self.dir / "seats" / (node["name"] + ".watermark")

    def save_host(self, node):
        """As save, with all that the node keeps on its host."""
        self.save(node)
        if self.watermark(node).exists():
            shutil.copy(self.watermark(node), self.root)

    def put_back_host(self, node):
        self.watermark(node).unlink(missing_ok=True)
        if (copy := self.root / self.watermark(node).name).exists():
            copy.rename(self.watermark(node))
        self.put_back(node)

    def restart_callers(self):
        """They would bear witness to a rollback."""
        callers = self.nodes("ledger") + self.nodes("pricing")
        self.kill(callers)
        self.start(callers)

    def put_back(self, node):
        shutil.rmtree(self.dir / node["data_dir"])
        (self.root / ("copy-" + node["name"])).rename(self.dir / node["data_dir"])
        subprocess.run(["sync", "-f", self.dir], check=True)


def main(test):
    """test(root) returns (whether the bug showed, the figure)."""
    root = Path(tempfile.mkdtemp(prefix="tallowpay-")).resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        need(Path("tallowpay").exists(), "run this from the root of a checkout")
        shown, figure = test(root)
        code = int(bool(shown))
    except Exception as failure:
        if not isinstance(failure, SetupFailed):
            traceback.print_exc()
        code, figure = 2, f"set-up failed: {failure}"
    finally:  # Nodes work in their cluster's folder, so these are this script's own.
        mine = []
        for cwd in Path("/proc").glob("[0-9]*/cwd"):
            try:
                if os.readlink(cwd).startswith(f"{root}/"):
                    mine.append(int(cwd.parent.name))
                    os.kill(mine[-1], signal.SIGKILL)
            except OSError:
                pass
        until(lambda: not any(map(alive, mine)), 20)
        shutil.rmtree(root, ignore_errors=True)
    say(figure)
    sys.exit(code)
