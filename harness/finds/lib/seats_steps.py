"""Kills commands at each of their steps, on a cluster that takes checkouts meanwhile."""
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from seats_lab import PRICE, Shop, base_port, need, nodes

LONGEST_S = 150
WATCHED = ("", "view", "seats")


class Broken(Exception):
    pass


def expect(condition, message):
    if not condition:
        raise Broken(message)


def traces(folder):
    """What a step can leave behind: the folder's files, and its nodes' processes."""
    found = set()
    for part in WATCHED:
        try:
            names = os.listdir(folder / part)
        except OSError:
            continue
        found |= {
            re.sub(r"[-.]\d+$", "", name) + " in " + (part or ".")
            for name in names
            if not name.endswith(".draft")
        }
    for file in folder.glob("run/*.pid"):
        if os.path.exists("/proc/" + re.split(r"\s", file.read_text())[0] + "/cwd"):
            found.add("the process of " + file.name.split(".")[0])
    return {f"{trace} of {folder.name}" for trace in found}


class Site:
    """The folders of one cluster, by host, and the checkouts that it has acknowledged."""

    def __init__(self, lab):
        self.lab, self.port, self.at, self.paid = lab, base_port(100), {}, []
        self.ended, self.payer = threading.Event(), None

    def topology(self, counts=(1, 1, 1, 3), hosts=None):
        self.counts = dict(zip(("gateway", "pricing", "ledger", "store"), counts))
        self.hosts = hosts or {"a": "127.0.24.1"}
        text = f"opening_credit: 100000000\nbase_port: {self.port}\n"
        text += "".join(f"{t}: {{nodes: {n}, heap_mib: 192}}\n" for t, n in self.counts.items())
        text += "hosts:\n" + "".join(f"  {name}: {how}\n" for name, how in self.hosts.items())
        return self.lab.file("prod.yaml", text)

    def init(self, *shape):
        self.at["a"] = self.lab.root / "a"
        self.lab.must(
            "init", "--dir", self.at["a"], "--topology", self.topology(*shape), show=False
        )
        self.hand_out()

    def hand_out(self):
        for host in self.hosts.keys() - self.at.keys():
            self.at[host] = self.lab.hand_over(self.at["a"], host)

    def each(self, command, *more):
        """One command for each host of the topology."""
        return [(command, "--dir", self.at[host], "--host", host, *more) for host in self.hosts]

    def serve(self, *shape):
        self.init(*shape)
        self.must(self.each("up"))
        self.pay()

    def pay(self):
        shop = Shop(self.at["a"])
        shop.fill(10)
        self.paid += range(10)

        def work():
            i = 10
            while not self.ended.wait(0.1):
                if Shop(self.at["a"]).pay(i, limit=0)[0] == 201:
                    self.paid.append(i)
                i += 1

        self.payer = threading.Thread(target=work, daemon=True)
        self.payer.start()

    def stop_paying(self):
        self.ended.set()
        if self.payer:
            self.payer.join()

    def kill(self, host, *names):
        for pid, name in self.lab.processes(self.at[host]).items():
            if name in names or not names:
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)

    def must(self, commands, check=need):
        jobs = [self.lab.start(*command) for command in commands]
        for job in jobs:
            job.end(LONGEST_S, show=False)
            check(job.code == 0, f"'{job.words}' exits {job.code}:\n{job.text()}")
        return jobs

    def run_to_a_new_step(self, commands, seen):
        """Kills them all at a line or a trace that is not among those seen. Returns it, and the jobs."""
        folders = {command[command.index("--dir") + 1] for command in commands}
        before = set().union(*map(traces, folders))
        jobs, until = [self.lab.start(*command) for command in commands], time.time() + LONGEST_S
        while time.time() < until and any(job.process.poll() is None for job in jobs):
            now = set().union(*map(traces, folders))
            steps = {"+ " + trace for trace in now - before}
            steps |= {"- " + trace for trace in before - now}
            steps |= {
                re.sub(r"^ *[\d.]+ s +|[\d.]+ (s|MiB|slots)\b", "", line)
                for job in jobs
                for line in job.text().split("\n")[:-1]
            }
            if any(job.process.poll() for job in jobs):
                break
            if new := steps - seen:
                for job in jobs:
                    job.process.kill()
                seen |= new
                return min(new), [job.end(show=False) for job in jobs]
            time.sleep(0.004)
        return None, [job.end(max(1, until - time.time()), show=False) for job in jobs]

    def restart(self):
        self.must([("down", "--dir", folder) for folder in self.at.values()], expect)
        expect(not self.lab.processes(), f"'down' left {self.lab.processes()}")
        self.must(self.each("up"), expect)

    def restart_as_it_is(self):
        """In the middle of a change, when the cluster may not have a new host yet."""
        self.must([("down", "--dir", folder) for folder in self.at.values()], expect)
        known = lambda folder: "agent" in nodes(folder)
        self.must([("up", "--dir", f, "--host", h) for h, f in self.at.items() if known(f)], expect)

    def check_keys(self):
        shop, paid = Shop(self.at["a"]), list(self.paid)
        with ThreadPoolExecutor(4) as pool:
            replies = pool.map(
                lambda i: shop.settle("GET", f"/v1/keys/k{i}", f"shopper:s{i}")[1], paid
            )
        lost = [reply for reply in replies if reply.get("state") != "applied"]
        expect(not lost, f"{len(lost)} of {len(paid)} paid keys are not applied: {lost[:3]}")

    def check(self):
        """The topology's nodes run, each once and on its hosts, and nothing that was paid is lost."""
        self.stop_paying()
        wanted = sorted(f"{tier}-{i}" for tier, n in self.counts.items() for i in range(n))
        of_tiers = lambda names: sorted(n for n in names if n.split("-")[0] in self.counts)
        running = of_tiers(
            n for host in self.hosts for n in self.lab.processes(self.at[host]).values()
        )
        expect(running == wanted, f"{running} run, not {wanted}")
        expect(of_tiers(nodes(self.at["a"])) == wanted, "cluster.json has other nodes")
        for job in self.must(self.each("apply", "--topology", self.lab.root / "prod.yaml"), expect):
            steps = [line for line in job.text().splitlines() if "No node uses" not in line]
            expect(len(steps) == 1, "'apply' finds more to do:\n" + job.text())
        self.check_keys()
        shop = Shop(self.at["a"])
        shop.settle("PUT", "/v1/products/a", "merchant:m1", {"price": PRICE}, "price")
        expect(shop.pay(0, "last")[0] == 201, "the cluster takes no checkout")
        self.must([("books", "--dir", self.at["a"])], expect)
