# A second restore from one `init` folder cannot start

**Found by** a model-run outside test of backups.

**How it shows.** With an archive, one backup is restored into a copy of a folder from `init`, used, thrown away, and restored into another copy. The second `up` says that a group has lost history. A fresh `init` avoids it.

**Cause.** `Seeding.install` derives the identity from the link key and the cut alone, so that hosts agree on it. The second cluster then finds the first one's marks in the archive.

**Fix.** A folder that is every host has nobody to agree with, and draws its identity at random.

With `--host`, the hosts have only the folder and the cut to agree on. So `restore` is refused if the archive has a log under that identity and no host of it answers, and says to run `init` anew. A host that cannot read the archive goes on, since the archive may be what was lost. If none can, the second cluster still finds the first one's marks later.

| Option | Why not |
|---|---|
| Take the next identity if the archive knows this one | A host that is restored after the others have started sees the same folder and archive as the first host of a second restore. It would leave its cluster. |
| Each host claims its identity in the archive | A trial on only some hosts would make the real restore's hosts disagree. And `restore` promises only to read. |
| Take the next identity only if no host answers | A host without replicas need not reach the archive, and would disagree with the others. |

**Tests.** `SeedingTest`, and in `harness/finds`, `ops-second-restore-shares-identity` and `ops-second-restore-on-hosts-shares-identity`.
