# New commands fail against nodes of 0.4.0, with false reasons

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** Before the nodes had restarted, `backup` and `books` exited 1 with "Index: 1 Size: 1", and `apply` said that no node answers and named `--without`.

**Cause.** Old nodes know neither `confirmed-index` nor `vote`, and `Canvass` takes an error for silence.

**Still open.** No fix has been tried. The changelog says to run these commands only after the restart. `harness/finds/seats-no-backup-during-upgrade/run` shows it.
