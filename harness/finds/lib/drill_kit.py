"""Runs './tallowpay drill', and reads single findings from its report.

CAPACITY, in requests a second, skips the search for it. REPORTS names a folder for the reports.
Where rates are shares of capacity, the trigger is a full machine: --control sends a quarter as much.
"""
import functools
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from shape_rig import CONTROL, require, say

TOPOLOGIES = Path("platform/cluster/src/main/resources/topologies")
SMALL, TINY = ((TOPOLOGIES / f"{name}.yaml").read_text() for name in ("small", "tiny"))
SHIPPED = Path("harness/drills/src/main/resources/scenarios")
TIERS = ["gateway", "pricing", "ledger", "store"]


def with_ports(topology):
    port = os.environ.get("BASE_PORT")
    return topology + (f"base_port: {port}\n" if port else "")


def reported(command, words, topology, watch=None):
    """The report of a command that takes --out. watch() is given each line that it prints."""
    with tempfile.TemporaryDirectory(prefix="tallowpay-") as home:
        layout, out = Path(home, "topology.yaml"), Path(home, "out")
        layout.write_text(with_ports(topology or SMALL))
        with subprocess.Popen(
            ["./tallowpay", command, *words, "--topology", layout, "--out", out],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as process:
            try:
                for line in process.stdout:
                    say(" ", line.rstrip()[:240])
                    if watch:
                        watch(line, out)
            finally:
                process.terminate()
        require((out / "report.json").exists(), f"{command} left no report")
        if keep := os.environ.get("REPORTS"):
            name = f"{Path(sys.argv[0]).parent.name}-{Path(home).name}.json"
            shutil.copy(out / "report.json", Path(keep, name))
        return json.loads((out / "report.json").read_text())


def searched(mix):
    """The median of three searches, as in a drill, but at least 0.6 of the most that was served."""
    searches = [reported("capacity", ["--mix", mix], None) for _ in range(3)]
    served = max(trial["goodput_per_s"] for search in searches for trial in search["trials"])
    return max(sorted(search["offered_per_s"] for search in searches)[1], 0.6 * served)


@functools.cache
def capacity(mix):
    return float(os.environ.get("CAPACITY") or searched(mix)) / (4 if CONTROL else 1)


class Drill:
    """One run of a shipped scenario, by its name, or of the scenario in a dict.

    One that peaks above 150% leaves the nodes fewer cores, so its capacity is that of the mix "overload".
    """

    def __init__(self, scenario, topology=None, watch=None, mix="steady"):
        shipped = isinstance(scenario, str)
        text = (SHIPPED / f"{scenario}.yaml").read_text() if shipped else json.dumps(scenario)
        with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
            file.write(text)
            file.flush()
            scale = ["--capacity", f"{capacity(mix):.0f}"] if "%" in text else []
            self.report = reported("drill", [file.name, *scale], topology, watch)
        self.findings = self.report["findings"]

    def breaks(self, *names, saying=""):
        """Whether one of the findings with these names is broken, and the figures.

        With `saying`, only a break with these words in its evidence counts. A finding that could
        not be judged fails the set-up, unless another shows the bug.
        """
        found = [f for f in self.findings if f["name"].startswith(names)]
        require(found, f"the report has no finding {names}")
        figures = "; ".join(f"{f['name']}: {f['measured']}" for f in found)
        shown = any(f["status"] == "broken" and saying in " ".join(f["evidence"]) for f in found)
        require(
            shown or all(f["status"] != "not_run" for f in found),
            f"not judged: {figures}; {self.report['void_causes']}",
        )
        return shown, figures


def checkouts(rate, *faults, **more):
    """A scenario with one stream."""
    streams = {"checkouts": {"mix": "checkout", "rate": rate}}
    return {"streams": streams, **({"faults": faults} if faults else {}), **more}


def fault(kind, tier, at, seconds, **more):
    return {"kind": kind, "target": {"tier": tier}, "at": f"{at}s", "for": f"{seconds}s", **more}


def threshold(metric, start, end, **bounds):
    return {"metric": metric, "from": f"{start}s", "to": f"{end}s", **bounds}


def together(*results):
    """The results of several parts, as one."""
    return any(shown for shown, _ in results), " | ".join(figure for _, figure in results)


def output_of(*command):
    """What a command printed, whatever its exit code."""
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout[-6000:], flush=True)
    return done.stdout
