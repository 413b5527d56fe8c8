"""What the ops-* finds share beyond backup_lib: an earlier release, built from this checkout's history."""
import os
import shlex
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from backup_lib import give_up

CONTROL = "--control" in sys.argv


def release_0_3_0(scratch):
    return release("71d69aa", scratch.dir)


def release(commit, folder):
    """The home of an unchanged earlier release. OLD_RELEASE may name one that is built already."""
    if os.environ.get("OLD_RELEASE"):
        return os.environ["OLD_RELEASE"]
    home = Path(folder) / commit
    home.mkdir()
    script = f"set -o pipefail; git archive {commit} | tar x -C {shlex.quote(str(home))} && {shlex.quote(str(home))}/tallowpay build"
    if subprocess.run(
        ["bash", "-c", script], env={**os.environ, "TALLOWPAY_AOT": "off"}
    ).returncode:
        give_up(f"cannot build {commit}")
    return str(home)


class without_cache:
    """Spares an old release the minute in which it would make its start-up cache."""

    def __enter__(self):
        self.was, os.environ["TALLOWPAY_AOT"] = os.environ.get("TALLOWPAY_AOT", "on"), "off"

    def __exit__(self, *_):
        os.environ["TALLOWPAY_AOT"] = self.was
