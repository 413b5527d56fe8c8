"""Store hosts that an unfinished 'apply' is adding, and rotations beside them."""
import os
import shutil
import time

from seats_lab import Shop, need
from seats_steps import LONGEST_S, Site


def store_hosts(names):
    """Host a has the other tiers too."""
    return {
        name: "127.0.24.1"
        if name == "a"
        else f"{{address: 127.0.24.{ord(name) - ord('a') + 1}, tiers: [store]}}"
        for name in names
    }


def serving_site(lab, counts, hosts):
    os.environ["XDG_STATE_HOME"] = str(lab.root / "state")
    site = Site(lab)
    site.init(counts, hosts)
    site.must(site.each("up"))
    Shop(site.at["a"]).fill(5)
    return site


def launch_replica(site, host, topology):
    """Kills a new host's 'apply' once it has launched its replica. Returns the pid when that runs."""
    site.hand_out()
    folder, until = site.at[host], time.time() + LONGEST_S
    job = site.lab.start("apply", "--dir", folder, "--host", host, "--topology", topology)
    while not list(folder.glob("run/*.pid")):
        need(job.process.poll() is None and time.time() < until, job.text())
        time.sleep(0.02)
    job.process.kill()
    job.end()
    while not any("started as pid" in log.read_text() for log in folder.glob("logs/*.log")):
        need(time.time() < until, f"the replica of {host} does not start")
        time.sleep(0.2)
    (pid,) = site.lab.processes(folder)
    return pid


def rotate(site, key, hosts):
    """As docs/operations.md says, on those hosts. Returns whether the old key was retired on all."""
    first, *others = folders = [site.at[host] for host in hosts]
    need(site.lab.do("rotate", key, "--dir", first).code == 1, "the first run must exit 1")
    for folder in others:
        shutil.copy(first / f"{key}.key.next", folder)
    return all(
        site.lab.do("rotate", key, "--dir", folder, *step).code == 0
        for step in ((), ("--retire",))
        for folder in folders
    )
