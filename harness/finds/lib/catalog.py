"""Which finds are open bugs, and what each needs of the machine."""
import os
import re
import shutil
from pathlib import Path

FINDS = Path(__file__).resolve().parent.parent
KNOWN_ISSUES = FINDS.parent.parent / "docs" / "known-issues.md"
MARKS = ("always", "sometimes", "alone")


def rows(name):
    lines = (line.partition("#")[0].split() for line in (FINDS / name).read_text().splitlines())
    return {words[0]: words[1:] for words in lines if words}


def open_bugs():
    return {name: " ".join(words) for name, words in rows("open.txt").items()}


def disagreements(marks, every):
    """Each open bug has a script and is named among the known issues, which name no other."""
    listed = set(re.findall(r"\(\.\./harness/finds/([^/)]+)/run\)", KNOWN_ISSUES.read_text()))
    return [
        *(f"open.txt: {name} has no script" for name in marks if name not in every),
        *(
            f"open.txt: mark {n} as one of {MARKS}"
            for n, mark in marks.items()
            if mark not in MARKS
        ),
        *(f"known-issues.md: {name} is missing" for name in marks if name not in listed),
        *(f"open.txt: {name} is a known issue, and is missing" for name in listed - set(marks)),
    ]


def untested(marks, every):
    """Each script of a fixed bug names the Java tests that stand for it in CI, and those exist."""
    fixed, root = rows("fixed.txt"), FINDS.parent.parent
    tests = {"-"} | {
        path.stem
        for sources in ("*/*/src/test", "*/*/*/src/test")
        for path in root.glob(f"{sources}/**/*Test.java")
    }
    closed = [name for name in every if name not in marks]
    return [
        *(f"fixed.txt: {name} names no test" for name in closed if not fixed.get(name)),
        *(f"fixed.txt: {name} is open, or has no script" for name in fixed if name not in closed),
        *(
            f"fixed.txt: {name} names {test}, which does not exist"
            for name, named in fixed.items()
            for test in named
            if test not in tests
        ),
    ]


def has(need):
    if need == "root":
        return os.geteuid() == 0
    return shutil.which(need, path=os.environ["PATH"] + ":/usr/sbin:/sbin") is not None


def lacks(name):
    return [need for need in rows("needs.txt").get(name, []) if not has(need)]
