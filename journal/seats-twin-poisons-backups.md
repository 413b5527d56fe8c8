# A clone with its original's id and network cards replaced the key in its backups

**Found by** the developer of [the fix for cloned machines](seats-cloned-machine-poisons-backups.md), as what it leaves.

**How it showed.** The clone, or a container on it, has the same backup folder mounted, and rotates the token key. A restore takes that key without asking, and the real one gets 401.

**Cause.** All that named a note's author was on the disk, or absent in a container.

**Tried, and undone.** The author also had the boot's id, so that after a boot a clone and its original both only left a note, and a restore asked. That covered any clone that had booted.
But it made every ordinary boot look like a copy of the folder. An independent tester then showed three wrong restores on one machine. The first is kept as a test:

| After a boot | The restore |
|---|---|
| [Another user than the backup's rotates and retires](../harness/finds/ops-boot-revives-key-of-roots-backup/run) | Brought the retired key back, without asking |
| The clock is set back, then a rotation and a retirement | The same |
| A retired key is chosen again | Dropped the key in use |

A boot is far more common than such a clone.

**Tried on paper.** Taking a key only from a folder that continues the backup's history does not help: a clone that was made after the backup does continue it.
Requiring that the backup's own processes still run would pass the script, whose cluster is stopped, but a clone of the memory has them too.

**Still open.** `harness/finds/seats-twin-poisons-backups/run` shows it.

**A lead that was no bug.** A gateway that has disowned a retired key does not take it again when the file becomes `token.key.next`; `KeyWatchTest` now has that, and passed without a change.
Once the key has left the folder, an operator who writes it to `token.key.next` has chosen it, as the manual describes.
