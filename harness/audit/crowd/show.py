"""Confines a cluster to two CPUs, finds what it then carries, and asks for much more."""

import asyncio
import os
import shutil
import time
from pathlib import Path

from audit.caller import Caller
from audit.cluster import Cluster, Void, shell
from audit.crowd.flood import MERCHANTS, Count, Flood, Span, Stream
from audit.crowd.review import Review
from audit.crowd.tickets import TicketHolders
from audit.load.http1 import Http1
from audit.record import Clock, write_lines

LEAST_CPUS = 6
# The first and the third carry the cluster. A pump sends up to 40,000 requests a second.
_CLUSTER_CPUS = 3
_MOST_PUMPS = 8
# Compiling takes about this long, and would take much longer on one CPU.
_WARM_UP_S = 30
_FIRST_RATE_PER_S = 3000.0
_SELLERS = [f"merchant:m{index}" for index in range(MERCHANTS)] + ["merchant:hot"]


def run_crowds(tree: Path, scratch: Path, out: Path) -> None:
    clock, cpus = Clock(time.monotonic()), sorted(os.sched_getaffinity(0))
    if len(cpus) < LEAST_CPUS:
        clock.say(f"the crowds are skipped: they need {LEAST_CPUS} CPUs")
        return
    clock.say("crowds")
    cluster = Cluster(tree, scratch / "crowds", Path("tiny"))
    try:
        cluster.up()
        asyncio.run(_stock_up(_caller(cluster, clock)))
        review = Review()
        with Flood(cluster, cpus[_CLUSTER_CPUS:][:_MOST_PUMPS]) as flood:
            flood.offer(_WARM_UP_S, dict.fromkeys(Stream, 1500.0) | {Stream.CHECKOUT: 5000})
            for node in cluster.nodes:
                cpu = cpus[0] if node.tier == "gateway" else cpus[2]
                shell(
                    "taskset", "--all-tasks", "--cpu-list", "-p", str(cpu), str(cluster.pid(node))
                )
            whole = _perform(flood, cluster, clock, review)
        write_lines(out / "probes-of-crowds.jsonl", review.probes)
        (out / "crowds.txt").write_text("".join(f"{s}\n" for s in whole.each_second()))
    finally:
        cluster.kill(cluster.nodes)
        shutil.copytree(cluster.folder / "logs", out / "logs-of-crowds")


def _caller(cluster: Cluster, clock: Clock) -> Caller:
    return Caller(cluster, Http1(cluster.tier("gateway")[0], clock))


async def _stock_up(caller: Caller) -> None:
    for seller in (*_SELLERS, "merchant:box"):
        await caller.expect(200, "", seller, "PUT /v1/products/a", {"price": 1})


async def _takings(caller: Caller) -> int:
    answers = [await caller.expect(200, "", seller, "GET /v1/account") for seller in _SELLERS]
    return sum(int(answer.json()["balance"]) for answer in answers)


def _capacity_per_s(flood: Flood) -> tuple[float, int]:
    """The highest rate with at most 1% refused and 100 ms of backlog; and the best goodput."""
    rate, held, misses = _FIRST_RATE_PER_S, 0.0, 0
    steps = []
    while misses < 3:
        steps.append(span := flood.offer(1, {Stream.CHECKOUT: rate}))
        if span[Count.REFUSED] <= 0.01 * span[Count.SENT] and span.share(Count.GOOD) > 0.9:
            held, misses = rate, 0
        else:
            misses += 1
        rate *= 1.2
    if not held:
        raise Void("the confined cluster does not carry 3,000 checkouts a second")
    return held, max(step[Count.GOOD] for step in steps)


def _perform(flood: Flood, cluster: Cluster, clock: Clock, review: Review) -> Span:
    # The first refusals cause compiling on the one CPU, which ends a search at half the capacity.
    _capacity_per_s(flood)
    flood.offer(3, {Stream.CHECKOUT: _FIRST_RATE_PER_S})
    # One hiccup can end the search early, so the overload is sized by the best second.
    capacity, best = _capacity_per_s(flood)
    crush = flood.offer(20, {Stream.CHECKOUT: 3 * best})
    gauges = [node.admin(path) for node in cluster.nodes for path in ("/livez", "/readyz")]
    calm = flood.offer(4, {Stream.CHECKOUT: 0.3 * capacity})
    # The store's compactions share that one CPU, so capacity falls as it fills.
    later_capacity, later_best = _capacity_per_s(flood)
    review.search(capacity, later_capacity, min(best, later_best))
    capacity = min(capacity, later_capacity)

    def beside_checkouts(*streams: Stream) -> Span:
        crowd = dict.fromkeys(streams, 3 * best / len(streams))
        return flood.offer(8, {Stream.CHECKOUT: 0.2 * capacity} | crowd).after(1)

    browsers = beside_checkouts(Stream.CART, Stream.QUOTE, Stream.ACCOUNT)
    hogs = {hog: beside_checkouts(hog) for hog in (Stream.HOT_SHOPPER, Stream.HOT_MERCHANT)}

    honest = {Stream.CHECKOUT: 1000.0}
    marks = honest | {Stream.RETRY: 2000}
    flood.offer(8, honest)
    holders = TicketHolders(cluster, clock)
    asyncio.run(holders.cheat(once_booked=lambda: flood.offer(0, marks)))
    pretenders = flood.offer(5, marks).after(1)
    liar = flood.offer(8, honest | {Stream.LIAR: 2000})
    booked = asyncio.run(TicketHolders(cluster, clock).share_booked())
    whole = Span(flood, range(flood.offer(2, {}).seconds.stop), list(Stream))

    review.overload(crush, calm, capacity, all(page is not None for page in gauges))
    review.books(whole, asyncio.run(_takings(_caller(cluster, clock))))
    review.priority(browsers)
    review.fairness(hogs, booked, liar)
    review.tickets(pretenders, holders.admitted)
    return whole
