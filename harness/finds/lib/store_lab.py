"""One store group as separate processes, with what an operator can see of it. BASE_PORT chooses the ports."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
import probe
from probe import Cluster, OPENING, parallel


def setup_failed(message):
    print("set-up failed:", message)
    sys.exit(2)


probe.need = lambda condition, message: condition or setup_failed(message)
probe.tallowpay = lambda *args: subprocess.run(
    ["./tallowpay", *map(str, args)], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL
).returncode


def until(condition, seconds, step=0.1):
    """The seconds that it took, or None."""
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        if condition():
            return time.monotonic() - began + 1e-9
        time.sleep(step)
    return None


class Group(Cluster):
    def __init__(self, store="3"):
        self.top = Path(tempfile.mkdtemp())
        self.dir, self.topology = self.top / "cluster", self.top / "topology.yaml"
        port = f"base_port: {os.environ['BASE_PORT']}\n" if "BASE_PORT" in os.environ else ""
        self.topology.write_text(
            f"opening_credit: {OPENING}\ngateway: 1\npricing: 1\nledger: 1\nstore: {store}\n{port}"
        )

    def __exit__(self, *_):
        if (self.dir / "cluster.json").exists():
            self.signal([n for n in self.nodes() if self.alive(n["name"])], signal.SIGKILL)
            time.sleep(0.5)
        self.release()
        shutil.rmtree(self.top, ignore_errors=True)

    def release(self):
        pass

    def node(self, name):
        return next(n for n in self.nodes() if n["name"] == name)

    def stores(self):
        return [n["name"] for n in self.nodes("store")]

    def alive(self, name):
        try:
            return str(self.dir) in Path(f"/proc/{self.node(name).get('pid')}/cmdline").read_text()
        except OSError:
            return False

    def admin(self, name, path):
        try:
            with urllib.request.urlopen(self.node(name)["admin_url"] + path, timeout=1) as answer:
                return answer.read().decode()
        except OSError:
            return None

    def status(self, name):
        text = self.admin(name, "/status")
        found = json.loads(text) if text else {}
        return {
            **found,
            **next((v for v in found.values() if isinstance(v, dict) and "role" in v), {}),
        }

    def ready(self, name):
        return self.admin(name, "/readyz") is not None

    def leader(self):
        return next((n for n in self.stores() if self.status(n).get("role") == "leader"), None)

    def hit(self, name, number):
        if self.alive(name):
            os.kill(self.node(name)["pid"], number)
            if number in (signal.SIGKILL, signal.SIGTERM):
                until(lambda: not self.alive(name), 40, 0.02)

    def launch(self, *names):
        self.start([{"name": n} for n in names])

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text().splitlines()

    def pay(self, tag, count, shoppers=50):
        replies = parallel(
            lambda i: self.checkout(f"s{i % shoppers}", f"{tag}-{i}", settle=True), range(count), 16
        )
        probe.need(all(r.status == 201 for r in replies), "a checkout was not applied")
