"""What can become of a store node's folder, seen as nothing but files."""

import hashlib
import random
import shutil
from pathlib import Path


def files_in(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def fingerprint(folder: Path) -> dict[Path, str]:
    """Leaves out empty files, such as a lock."""
    filled = (path for path in files_in(folder) if path.stat().st_size)
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in filled}


def replace(folder: Path, source: Path | None) -> None:
    """With a copy of the source, or with nothing."""
    shutil.rmtree(folder)
    if source:
        shutil.copytree(source, folder)
    else:
        folder.mkdir(mode=0o700)


def half_copy(folder: Path, draws: random.Random) -> None:
    """As an interrupted copy leaves it: some files whole, one cut short, and the rest missing."""
    files = files_in(folder)
    draws.shuffle(files)
    cut, *missing = files[draws.randrange(len(files) // 2, len(files)) :]
    cut.write_bytes(cut.read_bytes()[: cut.stat().st_size // 2])
    for path in missing:
        path.unlink()


def rot(folder: Path, draws: random.Random) -> None:
    """Flips one bit in the first half of the largest file, which no torn write can explain."""
    largest = max(files_in(folder), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    content = bytearray(largest.read_bytes())
    content[draws.randrange(len(content.rstrip(b"\0")) // 2)] ^= 1 << draws.randrange(8)
    largest.write_bytes(content)
