"""Which finds are open bugs, and what each needs of the machine."""
import os
import re
import shutil
from collections import Counter
from pathlib import Path

FINDS = Path(__file__).resolve().parent.parent
KNOWN_ISSUES = FINDS.parent.parent / "docs" / "known-issues.md"
LIMITS = KNOWN_ISSUES.with_name("promises.md")
MARKS = ("always", "sometimes", "alone")
JAVA_MARK = '@Tag("known-issue")'


def rows(name):
    lines = (line.partition("#")[0].split() for line in (FINDS / name).read_text().splitlines())
    return {words[0]: words[1:] for words in lines if words}


def open_bugs():
    return {name: " ".join(words) for name, words in rows("open.txt").items()}


def disagreements(marks, every):
    """Each open bug has a script and is named among the known issues or limits, which name no other."""
    pages = KNOWN_ISSUES.read_text() + LIMITS.read_text()
    listed = set(re.findall(r"\(\.\./harness/finds/([^/)]+)/run\)", pages))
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


def java_tests():
    root = FINDS.parent.parent
    return [
        path
        for sources in ("*/*/src/test", "*/*/*/src/test")
        for path in root.glob(f"{sources}/**/*Test.java")
    ]


def unmatched():
    """A class has one test tagged known-issue for each known issue that names it."""
    named = Counter(re.findall(r"`(\w+Test)`, expected to fail", KNOWN_ISSUES.read_text()))
    tagged = Counter(
        path.stem for path in java_tests() for _ in range(path.read_text().count(JAVA_MARK))
    )
    return [
        *(
            f"{test}: {tagged[test]} with {JAVA_MARK}, but {named[test]} in known-issues.md"
            for test in sorted(named | tagged)
            if named[test] != tagged[test]
        ),
        *(
            f"known-issues.md: no test shows {line}"
            for line in KNOWN_ISSUES.read_text().splitlines()
            if line.startswith("- ") and not re.search(r"/run\)|Test`, expected to fail", line)
        ),
    ]


def untested(marks, every):
    """Each script of a fixed bug names the Java tests that stand for it in CI, and those exist."""
    fixed = rows("fixed.txt")
    tests = {"-"} | {path.stem for path in java_tests()}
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
