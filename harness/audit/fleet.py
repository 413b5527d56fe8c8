"""A cluster of several hosts on this machine. Each has a loopback address and its own folder."""

import shutil
from pathlib import Path
from string import ascii_lowercase

from audit.cluster import Cluster, Listing, Node, shell
from audit.command import Command

HOSTS = ("a", "b", "c")
_OF_ONE_HOST = shutil.ignore_patterns("store-*", "control-*", "seats", "run", "logs")


def host_line(host: str) -> str:
    return f"  {host}: 127.0.1.{ord(host)}\n"


class Fleet(Cluster):
    def __init__(self, tree: Path, folder: Path, topology: Path) -> None:
        with_hosts = folder.with_name(f"{folder.name}.yaml")
        hosts = "".join(map(host_line, HOSTS))
        with_hosts.write_text(f"{topology.read_text()}base_port: 12000\nhosts:\n{hosts}")
        super().__init__(tree, folder / HOSTS[0], with_hosts)
        self.root = folder
        self.hosts = list(HOSTS)
        for host in HOSTS[1:]:
            shutil.copytree(self.folder, self.root / host)

    @property
    def folders(self) -> list[Path]:
        return sorted(self.root.iterdir())

    def add_host(self) -> str:
        host = ascii_lowercase[len(self.folders)]
        shutil.copytree(self.folder, self.root / host, ignore=_OF_ONE_HOST)
        shell("sync", "--file-system", self.root / host)
        self.hosts.append(host)
        return host

    def drop_host(self, host: str) -> None:
        self.hosts.remove(host)
        self.read()

    def read(self) -> None:
        """Each host speaks for its own nodes. Of two that list one, the later start has it."""
        self.folder = self.root / self.hosts[0]
        nodes: dict[str, Node] = {}
        pids: dict[str, int] = {}
        for host in self.hosts:
            listing = Listing(self.root / host)
            self.token_key = listing.token_key
            for node in (node for node in listing.nodes if node.host == host):
                if (pid := listing.pids.get(node.name, 0)) >= pids.get(node.name, 0):
                    nodes[node.name], pids[node.name] = node, pid
        self.pids = {name: pid for name, pid in pids.items() if pid}
        self.nodes = sorted(nodes.values(), key=lambda node: node.name)

    def watched_nodes(self) -> list[Node]:
        return self.nodes

    def begin_on_one_host(self, name: str, *arguments: str | Path, host: str = "") -> Command:
        return Command(
            self.tree, [[name, "--dir", self.root / (host or self.hosts[0]), *arguments]]
        )

    def begin(self, name: str, *arguments: str | Path) -> Command:
        """On every host, or if the command names nodes, on theirs."""
        lines: list[list[str | Path]] = []
        for host in self.hosts:
            line: list[str | Path] = [name, "--dir", self.root / host]
            if name in ("start", "stop"):
                own = [n.name for n in self.nodes if n.host == host and n.name in arguments]
                options = [word for word in arguments if str(word).startswith("--")]
                lines += [[*line, *options, *own]] * bool(own)
            else:
                lines.append([*line, *arguments, *(["--host", host] * (name in ("up", "apply")))])
        return Command(self.tree, lines)
