# Votes on the map that are forgotten, or overruled

**Found by** the developer of [the agreement](record-K3-two-maps-one-version.md), as what it leaves. Both cases give one version two texts, and so can let two sides of a cut each replace the other's replica.

**A host's `map/` goes back to an old copy.** The host has helped one side to decide a version, forgets that, and helps the other.

- *Fixed while any of its nodes runs on.* A node voted from the folder alone, though it held the newer map in memory. It now writes that map back before each vote.
  `StoreHostTest.runningNodesDoNotVoteFromAnOldCopyOfTheMap` failed before. It costs one listing of the folder for each vote.
- *Open if they all restart too.* That side then holds just what it would if the first change had never been made, and in that case it must be able to decide: this is the cold start without one machine,
  for which `replace` exists. Counting a restarted host only on the operator's word would move the same case under the next heading.
  If the host has a replica of that group whose data has not gone back, `replace` still refuses, since that replica knows the new holder.

**`--without` is given falsely on both sides.** Open. Host a must be able to go on when b and c are off, and b when a and c are. No message tells either from a cut, so both do.
Only taking the option away would end that, and a cluster that has lost two of three machines could then never change again. The split is noticed as soon as the sides meet.

**Tests.** The two tests in `AgreementTest` whose names begin with `expectedToFail`. `harness/finds/record-K3-two-maps-one-version/run --both` has the second case on real processes.
