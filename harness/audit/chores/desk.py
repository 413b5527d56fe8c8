"""The operator's place: a cluster, its commands, and a till that trades on it."""

import asyncio
import shutil
from pathlib import Path

from audit.caller import Caller
from audit.chores.till import Sale, Till
from audit.cluster import Cluster, Node
from audit.faults.folders import files_in
from audit.load.http1 import Http1
from audit.record import Clock


class Desk:
    def __init__(self, cluster: Cluster, clock: Clock, out: Path) -> None:
        self.cluster, self.clock, self._out = cluster, clock, out
        self.scratch = cluster.folder.parent
        self.caller = Caller(cluster, Http1(cluster.tier("gateway")[0], clock))
        self.till = Till(self.caller)

    async def spawn(self, *arguments: str | Path) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            self.cluster.tree / "tallowpay",
            *arguments,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )

    async def expect(self, codes: tuple[int, ...], text: str, *arguments: str | Path) -> str:
        """Requires one of the exit codes, the text in the output, and no stack trace."""
        process = await self.spawn(*arguments)
        output = (await process.communicate())[0].decode()
        held = process.returncode in codes and text in output and "\tat " not in output
        got = f"{process.returncode} {output[-350:]}"
        self.caller.note(held, " ".join(map(str, arguments)), f"{codes} {text}", got)
        return output

    async def up(self, codes: tuple[int, ...] = (0,), text: str = "") -> None:
        await self.expect(codes, text, "up", "--dir", self.cluster.folder)
        self.cluster.read()
        self.caller.token_key = self.cluster.token_key
        self.caller.gateway = Http1(self.cluster.tier("gateway")[0], self.clock)

    async def down(self) -> None:
        await self.expect((0,), "", "down", "--dir", self.cluster.folder)

    async def books(self, *codes: int) -> None:
        await self.expect(codes, "", "books", "--dir", self.cluster.folder)

    def keep_logs(self, name: str) -> None:
        if (logs := self.cluster.folder / "logs").exists():
            shutil.copytree(logs, self._out / name)

    def set_aside(self, nodes: list[Node], name: str) -> dict[Node, Path]:
        return {n: shutil.copytree(n.data_dir, self.scratch / name / n.name) for n in nodes}

    def require_private(self, *others: Path) -> None:
        """The cluster's folder is no cover: data may be mounted elsewhere, and a key handed on."""
        folder = self.cluster.folder
        stores = [node.data_dir for node in self.cluster.tier("store")]
        for top in [*folder.glob("*.key"), folder / "logs", *stores, *others]:
            for path in files_in(top) if top.is_dir() else [top]:
                way = [path, *(parent for parent in path.parents if parent.is_relative_to(top))]
                closed = any(not step.stat().st_mode & 0o077 for step in way)
                self.caller.note(closed, str(path), "for its owner alone", oct(path.stat().st_mode))

    def require_all_paid(self, what: str, sales: list[Sale]) -> None:
        failed = [sale.attempt for sale in sales if sale.attempt.status != 201]
        got = f"{len(failed)} of {len(sales)} failed: {failed[0] if failed else ''}"
        self.caller.note(not failed, f"checkouts {what}", "all 201", got)
