"""Drops packets with nftables. Only ever made inside the audit's own network namespace."""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from audit.cluster import Cluster, Node, Void, port_of, shell

_SOCKET = re.compile(r"^(\S+)\s+\d+\s+\d+\s+\S+:(\d+)\s+\S+:(\S+) .*pid=(\d+),", re.M)


def _set(ports: Iterable[int]) -> str:
    return "{" + ",".join(map(str, ports)) + "}"


class Network:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        shell("nft", "list", "tables")

    @contextmanager
    def cut(self, these: list[Node], those: list[Node]) -> Iterator[None]:
        """Silences the links between two sets of nodes, both ways.

        A new connection does not show which process makes it, so meanwhile no node can open
        one to `those` or `these`. Links that exist already within each side are unharmed.
        """
        sockets = _SOCKET.findall(shell("ss", "-Htanp"))
        (ours, our_doors), (theirs, their_doors) = (self._ports(sockets, s) for s in (these, those))
        with self._dropping(
            f"tcp sport {_set(ours)} tcp dport {_set(theirs)}",
            f"tcp sport {_set(theirs)} tcp dport {_set(ours)}",
            f"tcp dport {_set(our_doors | their_doors)} tcp flags & (syn|ack) == syn",
        ):
            yield

    @contextmanager
    def cut_clients(self, gateway: Node) -> Iterator[None]:
        port = port_of(gateway.url)
        with self._dropping(f"tcp dport {port}", f"tcp sport {port}"):
            yield

    def _ports(
        self, sockets: list[tuple[str, ...]], nodes: list[Node]
    ) -> tuple[set[int], set[int]]:
        """The local ports of the nodes' links, and those of them that listen."""
        pids = {self._cluster.pid(node) for node in nodes}
        public = {port_of(url) for node in nodes for url in (node.url, node.admin_url) if url}
        links = [
            (state, int(port))
            for state, port, _, pid in sockets
            if int(pid) in pids and int(port) not in public
        ]
        return {port for _, port in links}, {port for state, port in links if state == "LISTEN"}

    @contextmanager
    def _dropping(self, *matches: str) -> Iterator[None]:
        # On input, so that the sender sees silence and not an error.
        rules = "".join(f"{match} counter drop\n" for match in matches)
        chain = f"chain cut {{\ntype filter hook input priority 0\n{rules}}}"
        shell("nft", "-f", "-", stdin=f"table inet audit {{\n{chain}\n}}\n")
        yield
        counters = shell("nft", "list", "table", "inet", "audit")
        shell("nft", "delete", "table", "inet", "audit")
        if not re.search(r"packets [1-9]", counters):
            raise Void("a cut dropped no packet")
