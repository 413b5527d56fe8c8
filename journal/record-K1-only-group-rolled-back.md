# The rollback of a cluster's only group is not noticed

**Found by** the developer who fixed [the rollback of one group of several](record-K1-rollback-never-noticed.md).

**How it showed.** With its disks put back to an old copy, a cluster of one group serves from the old data, and a paid key is `open`.

**Cause.** Only other groups bear witness to a group's history.

**Still open.** The cluster's folder could be a witness; that has not been tried. `harness/finds/record-K1-only-group-rolled-back/run` shows it.
