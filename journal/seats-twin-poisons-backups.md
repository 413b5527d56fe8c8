# A clone with its original's id and network cards replaced the key in its backups

**Found by** the developer of [the fix for cloned machines](seats-cloned-machine-poisons-backups.md), as what it leaves.

**How it showed.** The clone, or a container on it, has the same backup folder mounted, and rotates the token key. A restore takes that key without asking, and the real one gets 401.

**Cause.** All that named a note's author was on the disk, or absent in a container.

**Fix, for any clone that has booted.** The author now includes the boot's id and the folder's device. So only the very folder that took a backup, in the same boot, rewrites its keys.
After a boot, a clone and the original are treated alike, and need not be told apart: each leaves a note, the backup keeps its keys, and a restore asks. If the original's folder is still there and agrees with the note, it does not ask.
The boot's id had been dropped for making the original a stranger to its backups. That costs a question, where the other way gave a wrong answer.

**Tried on paper.** Taking a key only from a folder that continues the backup's history does not help: a clone that was made after the backup does continue it.
Requiring that the backup's own processes still run would pass the script, whose cluster is stopped, but a clone of the memory has them too.

**Tests.** `RestoreTest.aRotationOnACloneOfTheMachineNeverReplacesTheOriginalsKey`, whose new case failed before, and `harness/finds/seats-cloned-machine-poisons-backups/run --booted`. They show the command another boot's id in a mount namespace; no machine was cloned, and no test changes the device.

**Cost.** If the keys were rotated in a later boot than a backup was taken in, and the folder is lost, its restore needs `--token-keys`. Each boot that rotates or backs up leaves a note of its own.

**Still open.** A clone of a running machine's memory, with the same cards or none. Its commands read and write just what the original's would, and after those a restore must not revive the old key.
Only asking after every rotation would cover it. `harness/finds/seats-twin-poisons-backups/run` shows it, unchanged.

**A lead that was no bug.** A gateway that has disowned a retired key does not take it again when the file becomes `token.key.next`; `KeyWatchTest` now has that, and passed without a change.
Once the key has left the folder, an operator who writes it to `token.key.next` has chosen it, as the manual describes.
