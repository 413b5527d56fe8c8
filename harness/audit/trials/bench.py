"""Starts the trials' cluster, and runs each trial under its topic."""

import asyncio
import shutil
import time
from pathlib import Path

from audit import probes
from audit.caller import Caller, Probe
from audit.cluster import Cluster
from audit.load.http1 import Http1
from audit.load.http2 import Http2
from audit.record import Clock, write_lines
from audit.trials import http1, http2, limits, nodes, protocols, sign_in, waiting
from audit.trials.shop import open_shop


def run_trials(tree: Path, scratch: Path, out: Path) -> None:
    clock = Clock(time.monotonic())
    clock.say("trials")
    provider = sign_in.Provider(scratch)
    topology = scratch / "trials.yaml"
    shape = Path(__file__).with_name("topology.yaml").read_text()
    topology.write_text(shape + provider.topology_keys())
    cluster = Cluster(tree, scratch / "trials", topology)
    try:
        cluster.up()
        write_lines(out / "probes-of-trials.jsonl", asyncio.run(_trials(cluster, clock, provider)))
    finally:
        cluster.kill(cluster.nodes)
        shutil.copytree(cluster.folder / "logs", out / "logs-of-trials")


async def _trials(cluster: Cluster, clock: Clock, provider: sign_in.Provider) -> list[Probe]:
    gateway = cluster.tier("gateway")[0]
    first, slow = (Caller(cluster, Http1(gateway, clock)) for _ in range(2))
    second = Caller(cluster, Http2(gateway, clock))

    first.topic = slow.topic = "limits"
    await open_shop(first)
    unfinished = asyncio.create_task(http1.unfinished(slow))
    for trial in (limits.full_cart, limits.most_money, limits.largest_body):
        await trial(first)

    first.topic = "http1"
    for trial in (http1.curl, http1.pipelining, http1.byte_by_byte):
        await trial(first)

    await probes.probe(second, "http2", "http2")
    for trial in (
        limits.largest_body,
        http2.large_answers,
        http2.closed_window,
        http2.large_bodies,
        http2.cancelled,
        http2.wrong_length,
    ):
        await trial(second)
    await unfinished

    first.topic = "protocols"
    await protocols.padded_keys(first, second)
    await protocols.same_answers(first, second)

    first.topic = second.topic = "sign_in"
    await sign_in.tokens(second, provider)
    await sign_in.browsers(first)
    await sign_in.browsers(second)

    first.topic = "waiting"
    await waiting.outlasts_a_stall(first, cluster)
    await waiting.expires_while_waiting(first, cluster)

    for node_trial in (nodes.prices, nodes.health, nodes.drain):
        second.topic = node_trial.__name__
        await node_trial(second, cluster)
    return first.probes + slow.probes + second.probes
