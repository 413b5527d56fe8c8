# A leader with slow reads never handed over

**Found by:** A model-run outside test, who delayed each read of the leader's apply thread by 50 ms.

**How it showed:** 218 of 600 checkouts were applied, beside two healthy replicas.

## Cause

A serving leader's apply queue was always taken for load, which would follow the leadership.

## Fix

`DiskWait`: if the apply thread has had callers' work in hand for a second, and used under 2% of a CPU, the replica reports a delay of 200 ms for the next 30 s. The usual rule then moves the leadership. The memory keeps it from circling among three slow disks.

**Test:** `HandoverTest.aLeaderWhoseReadsWaitForTheDiskHandsOver`.

**Cost:** If the disk stays slow at the preferred replica, the leadership returns to it after a minute, and leaves again at the next long wait. Waits of under a second move nothing.
