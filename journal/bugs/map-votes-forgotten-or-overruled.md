# Votes on the map that are forgotten, or overruled

**Found by** the developer of [the agreement](record-K3-two-maps-one-version.md), as what it leaves. Both cases give one version two texts, and so can let two sides of a cut each replace the other's replica.

**A host's `map/` goes back to an old copy.** The host has helped one side to decide a version, forgets that, and helps the other.

- *Fixed while any of its nodes runs on.* A node voted from the folder alone, though it held the newer map in memory. It now writes that map back before each vote.
  `StoreHostTest.runningNodesDoNotVoteFromAnOldCopyOfTheMap` failed before. It costs one listing of the folder for each vote.
- *Fixed if the machine's state directory stays.* This was first held to be impossible, which overlooked what lies outside the cluster's folder. Each vote now leaves a receipt there (`VoteReceipts`).
  A host that has a receipt without its paper, for a version that it does not hold, says so in its vote. It then counts only if no host is silent, or the operator names the silent ones, until the map reaches it.
  `AgreementTest.aHostThatStartsFromAnOldMapDecidesNothing...` failed without that. `harness/finds/seats-old-map-votes-again/run` shows it on real processes.
  It costs two more syncs for each vote. After all hosts' folders were put back on purpose, a change needs all of them, or `--without`, until the map has reached its earlier version.
  Marking the folder by its inode was dropped unbuilt: a folder that has only moved would lose its vote, and a snapshot would keep it.
- *Open if the whole machine goes back,* or it has no state directory that lasts, or the copy is put at another path (the script's `--whole-machine`).
  That side then holds just what it would if the first change had never been made, and in that case it must be able to decide: this is the cold start without one machine,
  for which `replace` exists. Counting a restarted host only on the operator's word would move the same case under the next heading.
  If the host has a replica of that group whose data has not gone back, `replace` still refuses, since that replica knows the new holder. It also refuses if a peer knows that replica's disk to be old.

**`--without` is given falsely on both sides.** Open. Host a must be able to go on when b and c are off, and b when a and c are. No message tells either from a cut, so both do.
Only taking the option away would end that, and a cluster that has lost two of three machines could then never change again. The split is noticed as soon as the sides meet.

**Tests.** The two tests in `AgreementTest` whose names begin with `expectedToFail`. `harness/finds/record-K3-two-maps-one-version/run --both` has the second case on real processes.
