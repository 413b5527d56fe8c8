# Open: a restored cluster has no continuous backup before `accept-loss`

**Found by** a model-run check of [a second restore](ops-second-restore-before-accept-loss.md).

**How it shows.** A cluster is restored with one group behind. `up` exits 1 and asks for `accept-loss`, but the other groups take writes. If all machines are lost before that command, the archive cannot bring those writes back.

**Cause.** A group with lost history begins no timeline, since that could hide the writes which it lacks. So the new cluster has no base of it, and no cut.

**Tried.** Only `restore` was changed, which now says so. The group's state could be taken from the earlier cluster's log, but that needs a cut across two clusters, which was not built.

**Test.** The script of this name, which is expected to fail.
