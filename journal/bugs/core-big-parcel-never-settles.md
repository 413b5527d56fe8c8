# A backlog of credits never crossed a slow link

**Found by:** A model-run outside test.

**How it showed:** With 20 Mbit/s between ledger and stores, 24,512 credits still waited 65 s after a stall, and the healthy group refused most writes.

## Cause

A parcel had up to 3 MiB whatever the link, and one that failed was sent again at the same size. It cannot cross in its 1 s, and live calls and heartbeats wait behind it.

## Fix

Each stream has a window (`ParcelSize`), which the relay names in its pull. It starts at one page, and again after any failure. It doubles while size adds under 75 ms to the trip from pull to receipt, and halves above 150 ms.
The time is taken over that of the smallest parcel, because a fixed limit would starve a link that is long but wide. A stalled destination is now offered one page, not 24.

**Test:** `SettlementTest.aBacklogCrossesASlowLinkInParcelsThatHoldUpNothingForLong`, of the tiers.

**Cost:** A backlog takes five trips to reach the largest parcels. A link on which one page, 128 KiB, takes longer than an election timeout is still too slow.
