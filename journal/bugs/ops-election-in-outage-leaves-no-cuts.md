# Open: an election during an outage of the archive leaves no cut before it

**Found by** a model-run check of [the fix for a removed group's log](ops-removed-group-never-archives-its-log.md), which it limits. It is older than that fix.

**How it shows.** The archive is away, and a group's leader stops 35 s into that. Afterwards no time from the outage's start to the election can be restored. Later times can, with all writes.

**Cause.** A leader keeps the views of its own term only. It ships an earlier leader's entries without one, and such entries end no cut.

**Tried.** Nothing yet.

**Test.** The script of this name, which is expected to fail.
