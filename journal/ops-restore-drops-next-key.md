# A restore made a new key although the backup held the valid one

**Found by** an independent tester.

**How it showed.** A key waited in `token.key.next` when a backup was taken and copied away. It was brought into use, the old one was retired, and the folder and the first backup were lost. A restore of the copy said that every key had been retired, and all valid tokens got 401.

**Cause.** A set of key files was given up whole if its `token.key` was retired.

**Tried, and undone.** The backup's next key became the key in use if the folder's last note held it and none of the backup's other keys. An independent tester showed that this [brought a retired key back](ops-restore-revives-stale-next-key.md),
which is worse than a new key: a note does not tell a waiting key from one in use.

**Still open.** [The script](../harness/finds/ops-restore-drops-next-key/run) shows it.
