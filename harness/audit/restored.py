"""Restores the backups that the rounds took, and asks each copy what the original was asked."""

import asyncio
import random
import shutil
from dataclasses import dataclass, replace
from pathlib import Path

from audit.caller import Caller, Probe
from audit.cluster import Cluster
from audit.command import Command
from audit.load.http1 import Http1
from audit.record import WRITES, Call, Clock, read_calls

# Of the writes that a backup must hold: the last ones, and as many of any age.
SAMPLE = 2000
_READERS = 16


@dataclass(frozen=True)
class Backup:
    folder: Path
    began: float
    # No write followed it, so every final read must give the same again.
    last: bool = False


def restore(tree: Path, backup: Backup, record: Path, clock: Clock) -> list[Probe]:
    folder = backup.folder.with_suffix(".restored")
    restoring = Command(tree, [["restore", "--from", backup.folder, "--dir", folder]]).wait()
    if not restoring.succeeded:
        return [Probe("restored", "restore", "0", str(restoring), False)]
    cluster = Cluster(tree, folder, None)
    try:
        cluster.up()
        caller = Caller(cluster, Http1(cluster.tier("gateway")[0], clock))
        caller.topic = "restored"
        books = cluster.begin("books").wait()
        caller.note(books.succeeded, f"the books of {backup.folder.name}", "0", books)
        asyncio.run(_repeat(caller, _questions(backup, record)))
        return caller.probes
    finally:
        cluster.kill(cluster.nodes)
        shutil.rmtree(folder)


def _questions(backup: Backup, record: Path) -> list[Call]:
    writes = [
        call
        for call in read_calls(record, "calls-*.jsonl")
        if call.kind in WRITES and call.answer and call.answer.settles
        if call.answer.ended < backup.began
    ]
    final = read_calls(record, "final-*.jsonl") if backup.last else []
    # A key that was closed among the final calls must read as its closing did.
    closings = {
        (call.caller, call.path.removesuffix("/close")): call.attempts
        for call in final
        if call.kind == "close" and call.succeeded
    }
    reads = [
        replace(call, attempts=closings.get((call.caller, call.path), call.attempts))
        for call in final
        if call.method == "GET" and call.succeeded
    ]
    return reads + writes[-SAMPLE:] + random.Random(1).choices(writes, k=SAMPLE)


async def _repeat(caller: Caller, calls: list[Call]) -> None:
    queue = iter(calls)

    async def ask() -> None:
        for call in queue:
            first = call.attempts[-1]
            line, body = f"{call.method} {call.path}", call.body or ""
            again = await caller.insist(
                caller.request(call.caller, line, body, Idempotency_Key=call.key)
            )
            # The answer to a closed key names the attempt that gets it.
            same = again.status == first.status and (
                again.body == first.body or first.status == 410
            )
            caller.note(same, f"{call.caller} {line} {call.key}", first.body[:300], again)
            if not again.definite:
                return

    await asyncio.gather(*(ask() for _ in range(_READERS)))
