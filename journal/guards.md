# The operator's guards go by commits

`stop`, `drain`, `restart` and `status --check` asked each replica whether it was ready. A model-run outside test showed three states in which every replica says yes and the shard halts: [a hung disk](bugs/ops-hung-disk-passes-stop-and-check.md), [a cut link](bugs/ops-stop-beside-a-cut-link.md) and [a second command](bugs/ops-overlapping-stops-halt-a-shard.md).

## Does it commit?

| Option | Verdict |
|---|---|
| A replica reports a sync that has not returned | Built, for `status` and the alert. Not enough: an idle replica has no sync under way, and the first seconds of a hang look like a slow disk. |
| The leader reports each follower's match | Has the same blind spot at rest, and says nothing once the leader is the one that leaves. |
| The command commits a tick, and reads each replica's `stored` | Chosen. The tick is an old console command, so it works during an upgrade. A replica of 0.6.0 has no `stored`, and is believed as before. |

Whether followers reach each other was known already: each sends the others a state report twice a second. It is now in the status, as `unheard`.

A hang does not count as a full disk for the log's retention. Syncs of 14 s have been seen near capacity, and cutting the log then would send a peer or the archive to a snapshot.

The first version also took a shard that did not commit for halted, and left it unguarded. A model-run check of the change found that `stop` then took the healthy replica during another's slow sync, and turned a stall into an outage. Now only a majority that is down counts as a halt.

## Two commands at once

| Option | Verdict |
|---|---|
| A lease from the control group's leader | Not built. `stop` is needed most when the control group has no leader, and a guard that then asks for `--force` teaches operators to add it. It also needs a stored record that expires. |
| A lease from the shard's leader | Lost at each election, and stopping the leader is one. |
| A mark on the replica that is to stop, set before looking at the others | Chosen. Of two commands, the later to set its mark sees the other's. If both see each other, both withdraw and try again after random rests. |

`drain` stays with the control group, which orders two drains. It runs the same check first, and sees the marks. A `stop` after a drain still counts the drained host's replica while it runs, as it would in either order.

## Cost

One tick in each shard concerned. A refusal takes 4 s, and up to 5 s more if the shard does not commit. Nothing changes on the request path.
