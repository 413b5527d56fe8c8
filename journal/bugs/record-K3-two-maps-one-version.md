# Two sides of a cut each made their own map

Found by a model-run outside test. A group was down to two voters, and their hosts were cut apart. `status` on each side advised `replace` of the other's replica. Both commands
exited 0, both sides confirmed writes, and when the cut healed a checksum chose one map. The other side's 10 checkouts were gone.

**Cause.** Any one node could take a change. [The first design](../cluster-map.md) held that the map need only converge, since a group's log says who its members are.
But `replace` overrules that log, so whoever orders the maps also orders those declarations.

**Fix.** Each version is decided by one instance of Paxos (`Agreement`). The acceptors are the hosts of the version before, weighted by the store's seats that they hold,
so a change still needs no group to be serving. Any node votes for its host. A lock would let a frozen node stop the rest, so votes are files, written before the
others are read, as in Disk Paxos (`BallotBox`). A generation is the version that planned it, so one text for a version also means one address for a generation.

- A side without a majority refuses, and `status` there names no bare `replace`.
- `--without` is the operator's word that the missing hosts are off. A version made that way leaves a `break` in all its descendants (`Lineage`).
  Nodes never take a map of another history; one that meets the other side of a split exits, and `status` and the commands name the clash.
- An edit of a stopped folder is not voted on, so its map says which version was last agreed. However often a stale host is edited, it cannot outrank a change that it missed.
- A host's name could pass to a new machine, which was then taken for the old one and kept its generation. Locality now [goes by address too](seats-one-machine-to-three.md).

**Test.** `AgreementTest`: the cut, the operator's word on both sides, stale edits, and 150 commands that interrupt each other, lose messages and change the electorate, on real folders.
`ChangingRosterTest` covers a declined map.

The find's script needed one side to go on alone, and ended with "no side served". No rule can give it that: a cannot tell a dead c from one that is with b, and b and c
must be able to go on without a. The project's copy therefore requires the refusal, with no change and no advice, and then has a go on with `--without`. Its `--both` gives
the word falsely on both sides. That first showed a silent `status`, because the nodes that had met had exited; a node now leaves the other side's map in `map/.rival`.

On real processes, 106 random changes (`apply` on three or four hosts at once, and `replace`), each killed up to twice at random times and then repeated, all ended with 0 and kept every key. There was no load or cut in that run.

**Cost and limits.** `apply` and `replace` no longer work where half of the seats or more are out of reach, without `--without`. A step takes three round trips and two synced files on each host.
Nodes of 0.4.0 cannot vote. A false `--without` can still lose the writes of the side that is given up. A host whose `map/` goes back to an old copy forgets its votes; that matters
only if it is then cut off together with hosts that never heard of the version. Considered and dropped: letting the lower seat of a pair go on alone. It would have stopped two hosts of three
from replacing the third.
