# A rotation in a copy of the folder retires the original's key in its backups

**Found by** an independent tester, trying to break [a fix](store-second-restore-revives-key.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** If the token key is rotated in a copy of a cluster's folder, restores of the original's backups refuse the real key, later backups too, and may take the copy's.

**Cause.** The copy has the same id and the same `known-backups/`, and `LatestKeys` takes every retirement under that id, however old.

**Still open.** No fix has been tried. A later note that holds the key, confirmed by running gateways, could outweigh it. `harness/finds/seats-clone-poisons-backups/run` shows it.
