# Gaps in the watermarks and the callers' word

**Found by** a developer who read the fixes for [whole hosts](record-K1-whole-hosts-rolled-back.md) and [data that is put back](store-put-back-still-overwritten.md). Each was shown by its test, in one process, and not on a real cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A caller that reached a rolled-back group after its election was ignored, and a lost key was paid again. | Its word counted only from the next tick, and only against a later term. The group held the forgotten term again. | It counts at once, and a leader whose log ends before it gives up its term. | `WatermarkTest.aCallerThatComesLate...` |
| Newest data that was put back on one replica, beside two that ran on without it, was overwritten. | With the watermarks gone, its last entries looked uncommitted. | `log/applied` says how far that very log was applied, and goes wherever the log goes. The replica refuses its folder, and keeps it. | `WatermarkTest.newestDataThatIsPutBackAlone...` |
| After 256 elections, a log that had gone on without an entry no longer showed it, so `history_lost` would end by itself. | The lineage dropped the opening that showed the gap. | It keeps the first opening after the watermark's term. | `MarksTest` |
| `accept-loss` answered before its watermark was synced. A power cut would have brought the loss back. | The file was synced only at a stop. | That one write is synced before the answer. | `WatermarkTest.anAcceptedLossWouldOutlastAPowerCut`, which watches the sync and cuts no power |

`withoutWatermarksNeitherSideIsOverwritten` now removes `log/applied` too, as a power cut can. With that file the two newest replicas go on by themselves, and the test would not reach `CONTESTED`.

**Cost.** A second unsynced write of 28 bytes for each batch of applied writes; its effect on capacity was not measured. Release 0.4.0 ignores the file.

**What is left.** A caller's word came too late once the group had taken another caller's write; that has [since been mended](store-ticks-hide-lost-write.md). After a power cut, `log/applied` may be some 35 s old.

## Leads that led to no change

- **A caller that has a link only to the lost host.** `RecollectionsTest` passed as the code was: a caller's first call dials all three replicas.
- **A frozen file system under `seats/`** holds up the apply thread, from the code; it was not run. That costs time and no answer. Writing the watermark after the answers would open the window that it is there to close.
- **A second lost disk that stays away** [in the simulation](record-K2-replace-trusts-old-disk.md). Seed 963's failure did not come back: 1,000 seeds each with up to 10 s and 15 s away, and 4,000 each with the odd and the even losses away until the faults end.
  The core has changed since, so the seeds take other courses, and this does not show that the case is gone. The simulation still has neither ages nor watermarks.

**Later.** After real power cuts of a young cluster, every watermark read as damaged: no sync had ever reached those files. A thread now syncs each after its first write, and within 5 s of any other. [A real power cut](store-watermark-outlasts-power-cut.md) now shows the sync.
