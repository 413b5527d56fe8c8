# A restore makes a new key although the backup holds one that was still accepted

**Found by** an independent tester, as what [the fix for waiting keys](ops-restore-drops-next-key.md) leaves.

**How it showed.** K2 was waiting when a copy of the backup left. K2 came into use, K1 was retired, and a further rotation brought K3. The folder and its backup were lost. A restore of the copy made a new key and said so, and K2's tokens got 401.

**Cause.** `LatestKeys` takes a waiting key only if the folder's note has it in use. The note does not tell a previous key from a next one.

**Tried on paper.** Taking any key that the note holds is the fix that [revived a retired key](ops-restore-revives-stale-next-key.md).

**Still open; nothing was built.** Left to try: the note names the previous key too. The restore would then put into use a key that was on its way out, and may have leaked.

**Test.** [The script](../harness/finds/ops-restore-drops-waiting-key-after-next-rotation/run). Its control holds.
