# A second restore from one `init` folder cannot start

**Found by** a model-run outside test of backups. **Open for restores on several hosts.**

**How it shows.** With an archive, one backup is restored into a copy of a folder from `init`, used, thrown away, and restored into another copy. The second `up` says that a group has lost history. A fresh `init` avoids it.

**Cause.** `Seeding.install` derives the identity from the link key and the cut alone, so that hosts agree on it. The second cluster then finds the first one's marks in the archive.

**Fix.** A folder that is every host has nobody to agree with, and draws its identity at random.

**Still open** with `--host`. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Take the next identity if the archive knows this one | A host that is restored after the others have started sees the same folder and archive as the first host of a second restore. It would leave its cluster. |
| Each host claims its identity in the archive | A trial on only some hosts would make the real restore's hosts disagree. And `restore` promises only to read. |
| Ask the other hosts | They may be stopped. This is the one left to try, as a refusal when the archive knows the identity and no host answers. |

**Tests.** `SeedingTest`, and `harness/finds/ops-second-restore-shares-identity/run`.
