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

## What went wrong on the way

- The first design of a move voted the old replica out and then started the new one, because a name had one address. That leaves two copies for as long as the copying takes.
  The map now lists both holders.
- A moved node was to keep all its ports. Admin ports are on 127.0.0.1, so on loopback hosts the old and the new process would collide; so would all ports of a host that is only renamed.
- The command pinned the gateways' certificate. A new host needs a certificate with its address, after which running gateways looked like strangers. It now trusts the authority.
- `status` never named the `replace` command in the first test on real processes: nodes wrote the list of awaited replicas as one string.
