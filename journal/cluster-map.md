# The cluster's map

## The problem

A node read its peers from a file once, and links refused a peer with other tier sizes. Ports were counted through the tiers, so one more gateway moved every
other node's port. Any change but starting a spare meant stopping every host. Three things were wanted: changes under load, no agent on the hosts, and a
way back from a cold start with a machine missing.

## Where the map lives

| Option | For | Against |
|---|---|---|
| Replicated data in one store group, with its version on every reply | Changes are strictly ordered. | After a cold start without one machine that group waits for `replace`, which is itself a change of the map. It adds to every reply, a leader serves 1,000 fetches, and the map becomes part of the store's format and of backups. |
| A file that the operator copies to each host | No protocol | A host that is down misses it, and so does every change of placement during a growth. |
| **A versioned document that links pass on** | Needs one live node. Nothing on the request path. | Two maps can have one version. |

The first was the plan, and was dropped before it was built, for the circle in its first sentence. What makes the third safe is that nothing rests on the map: a group's
log decides [its members](membership.md) and its slots. So the map needs to converge, and not to be agreed.
That was wrong for `replace`, and versions are [now agreed](bugs/record-K3-two-maps-one-version.md), in place of the second and third points below.

- Both ends of a link name their version when it opens and when that changes: 13 bytes. A node that is behind fetches the text from one peer, and from another if that takes 250 ms.
- A command offers version n + 1 to the first store node that answers, which takes it only if it has n or less. Commands on all hosts therefore take turns, without a lock.
- Across a partition two commands can both succeed. The checksum of the text breaks the tie, the same way everywhere. The loser's `apply` sees another plan, and stops.
- A machine's nodes all keep the map in one folder. A file lock was the first thought, but drills freeze nodes, and a frozen holder would stop every command.
  Each version is a file named by its stamp, and the highest counts.

A change still costs each node a copy of the whole map, about 50 bytes a node. That is a square, but only at a change, and sending differences would have needed a history.

## The command keeps nothing

The plan is in the map: each node is `planned`, `incoming`, `listed` or `leaving`. Planning is a pure function of the map and the topology, and returns the
same map if it leads there already. Every host runs one loop: read the map, ask the nodes concerned, take the first step that is due. So interrupting, repeating, and
running on all hosts at once are one case.

| Choice | The alternative, and why not |
|---|---|
| A new node starts unlisted, and sees itself as listed. | Listing it first, as a spare is: callers divide a tier evenly, so growing from 2 to 10 would send four fifths of the calls on detours until the new nodes were up. |
| A route changes over once its new links are open, or after 1 s. Its gate and limit stay. | A new route holds 256 calls for 50 ms, less than a TLS handshake with a cold JVM. |
| A node that the map has dropped serves 2 s more, and then drains by itself. | Having its host's command stop it: that host may be the one that nobody can log in to. |
| Nodes stay where they are, and only a host new to a tier takes some. | Dealing them in turn again: from three hosts to four, that moves three nodes in four, and two replicas of most groups. |
| A generation is the version of the map that planned it. | A counter for each seat would be used again after a move that was given up. |
| Only the host that a replica moves to begins the move. | Otherwise a group would feed a learner that nobody is going to start. |

## Measured

**Across machines.** Three 8-core virtual machines ran 6/3/3/6 nodes with TLS, and a fourth sent 80,352 checkouts a second. That is 70% of the 115,098 that one capacity search found.
Noisy hosts held that search down: the same cluster answered everything at 197,000, with a p99 of 119 ms. Each host ran the real command on the drill's folder. Nodes that it starts
record no work, so `no_expired_work` did not see them. One run each, at `0db2d3cd`:

| Change | Command killed | Took | Worst second | p99 wait | Promises |
|---|---|--:|--:|--:|---|
| From 2 groups to 5 | Twice: as nodes started, and during a move | 171 s | 95.7% | 50 ms | All held; 18.7 million writes |
| Two replicas to another host | As they started | 28 s | 92.7% | 54 ms | All held; 4.9 million writes |

An earlier growth, with 2 million shoppers, passed at 96.5% but shows less: by a mistake in the script it began in the warm-up, and it had not finished when the drill did.

**On one 8-core machine** (`small`) new nodes bring no CPU, and take some to start and to compile. `resize` has not passed.

| Scenario | Requests/s | Build | Worst second | Other breaks |
|---|--:|---|--:|---|
| `resize` | 61,000 (70%) | `2cc2606b` | 59.5% | Refusal p99 303 ms; 99.6% finished |
| `resize`, on other cores, which had a p99 of 247 ms beforehand | 61,000 | `0db2d3cd` | 49.2% | Refusal p99 201 ms; 99.4% finished |
| `resize` | 38,500 | `2cc2606b` | 86.6% | |
| `resize` | 38,500 | `0db2d3cd` | 77.6% | |
| `lost-replica` | 77,500 (70%) | `2cc2606b` | 84.8% | Refusal p99 201 ms |
| `lost-replica` | 38,500 | `2cc2606b` | 95.6% | |

Between the two builds, nodes came to be started one at a time, a newcomer to open its links before its first call, and a new route to keep the old one's usual latency.
These single runs show no gain from that, and may show a loss. Where the timeline was read, goodput fell most in the two seconds after the new nodes were listed, and removing nodes refused nothing.
So the cost is in cold code taking its share, as [after a restart](cold-pricing.md). Not tried: a rehearsal as [gateways have](cold-gateway.md), or listing new nodes one at a time.
How long a map takes to reach 1,000 nodes was not measured.

## What went wrong on the way

- The first design of a move voted the old replica out and then started the new one, because a name had one address. That leaves two copies for as long as the copying takes.
  The map now lists both holders.
- A moved node was to keep all its ports. Admin ports are on 127.0.0.1, so on loopback hosts the old and the new process would collide; so would all ports of a host that is only renamed.
- The command pinned the gateways' certificate. A new host needs a certificate with its address, after which running gateways looked like strangers. It now trusts the authority.
- `status` never named the `replace` command in the first test on real processes: nodes wrote the list of awaited replicas as one string.
- A new host's folder was copied and used without a sync, and the audit's power cut then left a replica without its keys. A folder is now synced before its first node starts.
