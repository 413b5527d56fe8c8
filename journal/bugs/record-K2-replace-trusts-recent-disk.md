# `replace` trusted a survivor's recent copy

**Found by** the reasoning about what the disks' ages cannot show.

**How it showed.** One survivor's disk goes back to a time after the other last heard from it. `replace` would then give up acknowledged writes.

**Cause.** The two disks are the same as after a power cut that lost nothing.

**Fix.** `replace` refuses if every other member's log ends before the latest watermark. [The whole account](record-K2-replace-trusts-old-disk.md#beyond-the-disks) has the rest.

**Test.** [The script](../../harness/finds/record-K2-replace-trusts-recent-disk/run), and `SurvivorsTest.soAreSurvivorsThatAllLackAWriteWhichWasApplied`.
