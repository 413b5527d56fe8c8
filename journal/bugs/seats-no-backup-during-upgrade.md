# New commands failed against nodes of 0.4.0, with false reasons

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** Before the nodes had restarted, `backup` and `books` exited 1 with "Index: 1 Size: 1", and `apply` said that no node answers and named `--without`.

**Cause.** Old nodes know neither `confirmed-index` nor `vote`, and an error was taken for silence.

**Fix.** A cut has an old leader put a move of no slots through its log, which proves as well that it still leads, and then reads its commit index. So `backup` and `books` work at any point of an upgrade.
A change of the map needs votes, which old nodes cannot give. If those are missing, or `--without` names a host whose old nodes answer, the command says to restart them first.

**Test.** `OldNodesTest`, whose stand-ins answer as 0.4.0 does. Each of its two cases was later seen to fail with its half of the fix taken out. The script runs the real release.
