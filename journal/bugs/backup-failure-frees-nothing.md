# A failed backup kept the files that it had fetched

**Found** as a lead from the code, and then shown by a test.

**How it showed.** A backup that was refused for another history left its whole copy in `blobs/`.

**Cause.** Only a backup that finished deleted anything. A disk that a failed one had filled stayed full, and later ones need other files as the store merges its own.

**Fix.** A backup that fails deletes all that `backup.json` does not list. Each attempt begins by doing so too, for one that was killed, but keeps the files of its own cut. If `backup.json` is damaged, nothing is deleted.

**Tests.** `RestoreTest.aBackupIsNotReplacedByOlderData` failed before. `BackupFolderTest` has what must stay. No test fills a backup's disk.

**Cost.** After a backup that failed, and was not killed, the next fetches the same files again.
