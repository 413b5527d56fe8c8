# A clone with its original's id and network cards replaced the key in its backups

**Found by** the developer of [the fix for cloned machines](seats-cloned-machine-poisons-backups.md), as what it leaves.

**How it showed.** The clone, or a container on it, has the same backup folder mounted, and rotates the token key. A restore takes that key without asking, and the real one gets 401.

**Cause.** All that named a note's author was on the disk, or absent in a container.

**Tried, and undone.** The author also had the boot's id, so that after a boot a clone and its original both only left a note, and a restore asked. That covered any clone that had booted.
But it made every ordinary boot look like a copy of the folder. A model-run outside test then showed three wrong restores on one machine. The first is kept as a test:

| After a boot | The restore |
|---|---|
| Another user than the backup's rotates and retires | Brought the retired key back, without asking |
| The clock is set back, then a rotation and a retirement | The same |
| A retired key is chosen again | Dropped the key in use |

A boot is far more common than such a clone.

**Tried on paper.** Taking a key only from a folder that continues the backup's history does not help: a clone that was made after the backup does continue it.
Requiring that the backup's own processes still run would pass the script, whose cluster is stopped, but a clone of the memory has them too.

**Why no mark of the machine can fix it.** Take two histories that begin with the same backup, and the same disk of a machine that is then switched off.

| | What follows | The right key for a restore |
|---|---|---|
| 1 | The machine boots, rotates from K1 to K2, retires K1, and is lost. | K2. K1 may have leaked. |
| 2 | Its twin boots and does the same. Both are lost, and the original has written nothing more to the backup. | K1. No caller has K2. |

In both, `rotate` reads the same disk, machine id, cards and backup, and a boot id that it has never seen. No process of the original answers: it is off, or out of the twin's reach.
So whatever `rotate` writes in one history it can write in the other, and `restore` then reads the same bytes in both. It cannot give K2 in one and K1 in the other, and keeping both keys revives a retired one in the first.
A secret, counter or chain on the disk is cloned with it, and a container need have no hardware to ask. A clone of the memory has the boot id too.

All that is left is to refuse both restores until the operator chooses, and so to refuse the original after its own reboot. The attempt above did that. It also needs backups to keep a retired key, in case it is chosen.
No fix is left that restores a rebooted original without asking.

**Left open then.** A script showed it.

**A lead that was no bug.** A gateway that has disowned a retired key does not take it again when the file becomes `token.key.next`; `KeyWatchTest` now has that, and passed without a change.
Once the key has left the folder, an operator who writes it to `token.key.next` has chosen it, as the manual describes.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
