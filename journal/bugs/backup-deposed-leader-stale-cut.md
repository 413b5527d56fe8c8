# A cut from a deposed leader

**Found by:** A model-run outside test, who cut off the host that ran `backup`.

**How it showed:** The backup lacked 150 of 631 checkouts that were acknowledged before its printed time.

## Cause

`Cut.take` pinned the `commit` of a node's status, and that node no longer led.

## Fix

The index comes from the console command `confirmed-index`, which answers after a linearizable read. `books` takes the same cut.
Nearby: `backup` would replace a good backup with the data of a rolled-back group, even where nothing else could notice the rollback. It now refuses if a group's index is below the last backup's.

**Test:** `CutTest`; `RestoreTest.aBackupIsNotReplacedByOlderData`.

**Cost:** One round trip in each group. `backup` and `books` fail while a leader still runs 0.4.0.
