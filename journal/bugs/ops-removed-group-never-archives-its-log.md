# Open: removed group never archives its log

**Found by** a model-run outside test of the operator's tools.

**How it shows.** A group that is removed while the archive is down never ships its log, so no time between the outage's start and the removal can be restored.

**Tried.** Keeping the group `closing` until the archive has its log made the script pass. Its case in `ShrinkingTest` did not finish on a busy machine, so the change was left out.

**Test.** The script of this name, which is expected to fail.
