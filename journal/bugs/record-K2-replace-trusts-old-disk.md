# `replace` trusted a survivor's old disk

**Found by:** The membership's design named it as a limit. A model-run outside test showed it on real processes.

**How it showed:** Two replicas acknowledged 20 checkouts while the third was down. One of the two was lost, and the other came back on an earlier copy.
`replace` exited 0, and a paid key closed as `not_applied`.

## Cause

`replace` lets a group do without the lost replica's report. Logs cannot show that a survivor's disk is old: it looks like that of a replica that was behind.

## Fix

Each disk has an age, `DiskAges`: a count that rises when its replica has rejoined, and then every 5 s in which entries commit. The replicas remember each other's in `log/ages`.
If a member's disk is younger than it is remembered, and has no leader to catch up from, `replace` refuses before it changes the map, and `status` names the disk. `--accept-loss` goes on.

Rejected on paper: a count of starts, which an old disk overtakes by being restarted. An age stands still until its replica has rejoined. And the last index that a peer is known to have held, which does not move between a stopped replica's copy and the first write.

**Test:** `MembershipTest.anOlderCopyOfADiskShowsThroughEveryRestartUntilItHasRejoined`; `SurvivorsTest.aMemberWhoseDiskIsYoungerThanItIsRememberedIsASecondLoss`.

**Cost:** Up to three small synced files on each replica in 5 s, off the log's thread. One new message and file, which 0.4.0 ignores. A copy is refused even if nothing was written after it.

## What no replica can know

Let C go down at time t, and let B's disk be copied after that. A and B acknowledge writes; A is lost, and B returns on the copy. In another run the whole group loses power at the moment of the copy, and A is lost.
B's and C's disks are the same in both runs, bit for bit. In the second nothing is missing, and `replace` must work. So no rule on those disks refuses only the first.
The ages leave that case, and copies from the 5 s before t.

## Beyond the disks

B's [watermark](record-K1-only-group-rolled-back.md) is not on its data disk, and tells the two runs apart. `replace` refuses if every other member's log ends before the latest watermark that any of them knows.
`SurvivorsTest.soAreSurvivorsThatAllLackAWriteWhichWasApplied` and `harness/finds/record-K2-replace-trusts-recent-disk` show it.

A follower applies a write up to about 100 ms after the leader has answered. So if the leader's host is lost with its watermark, and B goes back by less than that, nothing on B's host or C's knows.
The same holds if [B's whole host goes back](record-K1-whole-hosts-rolled-back.md).

## The simulation returns a second lost disk within 5 s

Keeping every other one away until the faults end was tried, and not kept. Before the core could backfill a floor, 1 seed in 1,000 (963) then failed with "a replica rejoined without a committed entry".
A survivor on an old disk was admitted, restarted before it had caught up, and was told of the loss before it had any report. It went on by its old membership, a pair with the lost replica.
That is `replace` beside an old disk. The simulated operator stops guarding against one once its replica is admitted; the command does so until it has caught up, if the ages show it.
If they do not, the watermark should stop a leader with that log, but that has not been run. The simulation has neither ages nor watermarks, and needs them before it can keep a disk away for good.

That was wrong: [the core could have known](store-old-pair-goes-on-alone.md), and the fault is back.
