"""Lengthens one shard's log until its beginning is dropped. Needs h2load."""

import json
import time

from audit.cluster import Cluster, Void, shell
from audit.load.wire import token

# Sixteen segments are kept, so a log that has been longer than this and shrinks has lost its head.
_KEPT_BYTES = 240 * 2**20
_GIVE_UP_S = 180


def outgrow_log(cluster: Cluster) -> int:
    """Replays one top-up, with every name as long as it may be. Returns the shard that took it."""
    body = cluster.root.parent / "ballast.json"
    body.write_text(json.dumps({"shopper": "s" * 128, "amount": 1}))
    headers = {
        "Authorization": "Bearer " + token(cluster.token_key, "operator:" + "o" * 128),
        "Idempotency-Key": "k" * 255,
        "X-Request-Id": "r" * 128,
    }
    flags = [f"--header={name}: {value}" for name, value in headers.items()]
    flags += ["--requests=4000", "--max-concurrent-streams=300", f"--data={body}"]
    stores = cluster.tier("store")
    longest = dict.fromkeys(stores, 0.0)
    trimmed = set()
    give_up = time.monotonic() + _GIVE_UP_S
    while time.monotonic() < give_up:
        shell("h2load", *flags, cluster.tier("gateway")[0].url + "/v1/top-ups")
        for node in stores:
            size = node.metric("tallowpay_store_log_bytes") or longest[node]
            if _KEPT_BYTES < longest[node] > size:
                trimmed.add(node)
            longest[node] = max(longest[node], size)
        for group in cluster.groups:
            if trimmed.issuperset(cluster.group(group)):
                return group
    raise Void(f"no log lost its beginning in {_GIVE_UP_S} s")
