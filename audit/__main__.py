"""The command line. A run has namespaces of its own, if the user may make them."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from audit import broken
from audit.checks.verdict import VOID, judge
from audit.cluster import Void
from audit.conductor import Conductor, Plan
from audit.faults.rounds import ROUNDS

ROOT = Path(__file__).resolve().parent.parent


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="audit/run",
        description="Audits Tallowpay's promises from the outside, under load and faults.",
        epilog="Exit codes: 0 passed; 1 a promise was broken; 2 bad usage; 3 void.",
    )
    add = parser.add_argument
    add("--seed", type=int, default=1, help="draws the load and the faults' targets (default 1)")
    add("--rate", type=int, default=1200, help="requests a second, 200 to 5000 (default 1200)")
    add(
        "--rounds",
        nargs="+",
        choices=ROUNDS,
        default=list(ROUNDS),
        metavar="ROUND",
        help=f"default: {' '.join(ROUNDS)}",
    )
    add("--broken", choices=broken.DEFECTS, help="audit a temporary copy with this defect")
    add("--out", type=Path, help="a new folder in which to keep the record and the nodes' logs")
    add("--check", type=Path, metavar="FOLDER", help="only judge a kept record again")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not 200 <= options.rate <= 5000:
        parser.error("--rate must be from 200 to 5000")
    if len(set(options.rounds)) < len(options.rounds):
        parser.error("--rounds names a round twice")
    if options.check and not (options.check / "run.json").is_file():
        parser.error(f"{options.check} holds no record")
    if options.out and options.out.exists() and not options.inside:
        parser.error(f"{options.out} exists already")
    return options


def _unshare() -> list[str]:
    """When the namespaces' first process ends, so do all nodes, mounts and firewall rules."""
    command = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]
    command += ["--map-root-user"] if os.geteuid() else []
    if not (shutil.which("unshare") and shutil.which("ip")):
        return []
    return [] if subprocess.run([*command, "true"], capture_output=True).returncode else command


def _plan(options: argparse.Namespace, scratch: Path, isolated: bool) -> Plan:
    tree = scratch / "tree" if options.broken else ROOT
    out = options.out or scratch / "record"
    return Plan(tree, scratch, out, options.seed, options.rate, options.rounds, isolated)


def _audit(options: argparse.Namespace, scratch: Path) -> int:
    plan = _plan(options, scratch, isolated=False)
    if options.broken:
        broken.copy_with_defect(ROOT, plan.tree, options.broken)
    if subprocess.run([plan.tree / "tallowpay", "build"]).returncode:
        raise Void("the build failed")
    plan.out.mkdir(parents=True)
    if unshare := _unshare():
        again = [sys.executable, "-m", "audit", *sys.argv[1:], "--inside", str(scratch)]
        # The shell stays as the first process, to reap the nodes that are killed.
        if subprocess.run([*unshare, "bash", "-c", '"$@"; exit', "-", *again]).returncode:
            return VOID
    else:
        Conductor(plan).run()
    return judge(plan.out)


def main() -> int:
    options = _options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if options.check:
            return judge(options.check)
        if options.inside:
            Conductor(_plan(options, options.inside, isolated=True)).run()
            return 0
        with tempfile.TemporaryDirectory(prefix="tallowpay-audit-") as scratch:
            return _audit(options, Path(scratch))
    except Void as cause:
        print(f"void: {cause}", file=sys.stderr)
        return VOID
    except KeyboardInterrupt:
        return VOID


sys.exit(main())
