# `restore` took a link to the archive for another archive

**Found by** a model-run review of the code.

**How it showed.** `restore --leave-history`, and a restore that needs a removed group's log, ask that `--from` be the topology's archive. If one of the two paths went through a symbolic link, they refused it.

**Cause.** The two paths were compared as text.

**Fix.** Two folders are one place if they are the same file. If one is not there, their names decide as before.

**Cost.** None.

**Test.** `ArchiveLocationTest.aFolderIsOnePlaceByWhicheverPathItIsReached`.
