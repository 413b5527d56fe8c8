# A restore brings back a retired key from a stale `token.key.next`

**Found by** a model-run outside test, trying to break [a fix for waiting keys](ops-restore-drops-next-key.md).

**How it showed.** A host without a gateway got a next key, and was down while that key came into use and was retired. It was given the newest key files, which left its `token.key.next`, and took a backup. The restored cluster took payments with the retired key.
With that fix, a restore of an earlier copy also made it the key in use (`--older`), so the fix was undone.

**Cause.** A backup checks only the keys that were brought into use against the gateways, and keeps a next key that no gateway accepts.

**Fix.** If no gateway accepts the next key, `backup` asks every host for its `replaced-token-keys`. If one lists the key, its turn is past, and the backup notes it as retired.
The folder's own note keeps that, so a later `rotate` there does not erase it. The mark goes when the key is brought into use again, or a backup finds that a gateway accepts it.

The same file outlived `--retire` on a host that was given the key files sooner, and so had the key as both next and previous. `--retire` now deletes both.

**Rejected on paper.** Calling every next key retired that no gateway accepts: a key that has only just been put there would be lost to each copy of that backup for good.
Leaving it out of the backup is not enough either, since a restore reads the folder if that survives.

**Tests.** `RestoreTest.aNextKeyIsLeftOutOnlyIfOtherHostsHaveRetiredIt` and `KeyRotationTest.aRetiredKeyDoesNotStayAsTheNextOne` failed before. The script holds, also with `--older` and `--control`.

**Cost.** One more question in a backup that has such a key; a silent host delays it by 3 s. A retired key that is chosen again is restored only once it is in use, or a backup has seen a gateway accept it.

**Limit.** A host that knows of the retirement must answer, and 0.4.0 noted none. The file itself stays. A gateway that is started on that host [accepts its key](ops-gateway-takes-stale-next-key.md), as it does any key that the operator puts there.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
