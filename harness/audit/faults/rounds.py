"""The rounds of faults. After each the cluster is left alone until it has recovered."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from audit.changes import growth, hosts, seats, tiers
from audit.cluster import Node, Void
from audit.faults import wrong_disks
from audit.faults.ballast import outgrow_log
from audit.faults.stage import Stage

STATELESS = ("gateway", "pricing", "ledger")


def ledger_stall(stage: Stage) -> None:
    stage.freeze_tier("ledger", 4)


def short_stall(stage: Stage) -> None:
    """Ends before the deadlines of the calls that it catches."""
    stage.freeze_tier("ledger", 1)


def store_stall(stage: Stage) -> None:
    stage.freeze_tier("store", 10)


def front_stalls(stage: Stage) -> None:
    stage.freeze_tier("pricing", 3)
    stage.freeze_tier("gateway", 3)


def _one_of_each(stage: Stage, group: int) -> list[Node]:
    return [*map(stage.any, STATELESS), stage.cluster.leader(group)]


def single_nodes(stage: Stage) -> None:
    stage.freeze(_one_of_each(stage, 0), 3)
    stage.crash(_one_of_each(stage, 1), 1)


def partitions(stage: Stage) -> None:
    island = [stage.any("pricing"), stage.any("ledger"), stage.cluster.leader(0)]
    with stage.fault("cut", island), stage.network.cut(island, stage.others(island)):
        time.sleep(4)
    gateway = stage.any("gateway")
    with stage.fault("cut from clients", [gateway]), stage.network.cut_clients(gateway):
        time.sleep(3)


def tier_crashes(stage: Stage) -> None:
    for tier in stage.random.sample(STATELESS, len(STATELESS)):
        stage.crash(stage.cluster.tier(tier), 0.5)


def kill_all(stage: Stage) -> None:
    stage.crash(stage.cluster.nodes, 0)


def power_loss(stage: Stage) -> None:
    stage.cut_power(stage.cluster.tier("store"), stage.disks[:-1])


def blackout(stage: Stage) -> None:
    """The cluster's own folder loses power too, with all that the other tiers keep there."""
    stage.cut_power(stage.cluster.nodes, stage.disks)


def lost_disks(stage: Stage) -> None:
    """In each group: stop C, write on A and B, kill both, damage B, and bring A back last.

    B and C are then a majority that lacks acknowledged writes. One group's B gets an empty
    disk, and the other's an old one.
    """
    a, b, c = stage.cast()
    backups = [None, stage.back_up(b[1])]
    with stage.fault("lost disks", a + b + c):
        stage.cluster.kill(c)
        time.sleep(2.5)
        stage.lose_disks(a, b, c, backups)


def replaced_disks(stage: Stage) -> None:
    """Each group's leader returns with an empty or an old disk; then nodes are restarted gently."""
    leaders = [stage.cluster.leader(group) for group in stage.some_groups()]
    backups = [None, stage.back_up(leaders[1])]
    time.sleep(1)
    with stage.down("replaced disks", leaders):
        for node, backup in zip(leaders, backups):
            stage.replace_disk(node, backup)
    for node in leaders:
        stage.await_caught_up(node)
    stage.restart_gently(_one_of_each(stage, 0))


def rolling_restart(stage: Stage) -> None:
    """The runbook's way. Halfway, both leaders freeze."""
    nodes = stage.random.sample(stage.cluster.nodes, len(stage.cluster.nodes))
    for index, node in enumerate(nodes):
        if index == len(nodes) // 2:
            stage.freeze([stage.cluster.leader(group) for group in (0, 1)], 2)
            time.sleep(3)
        stage.restart_gently([node])
        stage.await_ready(node)


def stale_prices(stage: Stage) -> None:
    """One pricing node hears of no change for over 30 s, and is then the only one left."""
    loner = stage.any("pricing")
    with stage.fault("cut from the store", [loner]):
        with stage.network.cut([loner], stage.cluster.tier("store")):
            time.sleep(32)
            stage.freeze([n for n in stage.cluster.tier("pricing") if n != loner], 2)


def checkpoints(stage: Stage) -> None:
    """Each replica of a shard in turn is emptied, so all that is left has come by checkpoint."""
    with stage.fault("ballast", []):
        group = outgrow_log(stage.cluster)
    for node in stage.cluster.group(group):
        with stage.down("empty disk", [node]):
            stage.replace_disk(node, None)
        stage.await_caught_up(node)
        if not node.metric("tallowpay_store_snapshots_installed_total"):
            raise Void(f"{node.name} was rebuilt without a checkpoint")


@dataclass(frozen=True)
class Round:
    play: Callable[[Stage], None]
    needs: str = ""
    only_by_name: bool = False
    # The part of --changes to which it belongs.
    changes: str = ""


ROUNDS = {
    round.play.__name__.replace("_", "-"): round
    for round in (
        Round(ledger_stall),
        Round(short_stall),
        Round(store_stall),
        Round(front_stalls),
        Round(single_nodes),
        Round(partitions, needs="network"),
        Round(stale_prices, needs="network"),
        Round(tier_crashes),
        Round(kill_all),
        Round(power_loss, needs="disks"),
        Round(replaced_disks),
        Round(lost_disks),
        Round(wrong_disks.foreign_disks),
        Round(wrong_disks.half_copied_disks),
        Round(wrong_disks.mixed_disks),
        Round(wrong_disks.rotten_disks),
        Round(blackout, needs="disks"),
        Round(rolling_restart, only_by_name=True),
        Round(checkpoints, needs="h2load", only_by_name=True),
        Round(tiers.impossible_changes, changes="members"),
        Round(tiers.resized_tiers, changes="members"),
        Round(seats.dead_zone, changes="members"),
        Round(seats.outvoted_disks, changes="members"),
        Round(seats.changing_voters, changes="members"),
        Round(seats.replaced_replicas, changes="members"),
        Round(hosts.added_host, changes="hosts"),
        Round(hosts.interrupted_move, changes="hosts"),
        Round(hosts.crashes_in_a_move, changes="hosts"),
        Round(hosts.blackout_in_a_move, needs="disks", changes="hosts"),
        Round(hosts.rival_changes, changes="hosts"),
        Round(hosts.host_turned_back, changes="hosts"),
        Round(hosts.missing_host, changes="hosts"),
        Round(growth.interrupted_growth, changes="growth"),
        Round(growth.crashes_in_growth, changes="growth"),
        Round(growth.silence_in_growth, needs="network", changes="growth"),
        Round(growth.stale_routes, changes="growth"),
        Round(growth.storm_in_growth, changes="growth"),
        Round(growth.lost_disks_in_growth, changes="growth"),
        Round(growth.blackout_in_growth, needs="disks", changes="growth"),
        Round(growth.more_groups, changes="growth"),
    )
}
