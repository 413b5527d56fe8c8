# Open: followers segment never sent again

**Found by** a model-run outside test of the operator's tools.

**How it shows.** A segment that the archive has lost, and that only a follower has, is not sent again, so its keys get 503.

**Tried.** Having a follower send it, once it has seen the group's log grow in its archive, made the script and unit tests pass. It was tested only together with [another change](ops-removed-group-never-archives-its-log.md), and was left out with that.

**Test.** The script of this name, which is expected to fail.
