# `backup` failed under a path with an emoji

**Seen.** `backup --out 'backups 💾/prod'` exited 1, and blamed a store node for a missing file.

**Cause.** RocksDB's Java binding passes paths as modified UTF-8, which spells a character beyond U+FFFF as two surrogates. No Java string comes out as the right bytes.

**Fix.** RocksDB gets no path that a user has chosen. Nodes already run in the cluster's folder, with relative paths. `backup` and `restore` now read through symbolic links in a temporary folder (`Aliases`). [Checking a backup's position](backup-rotten-manifest-drops-writes.md) needs those links anyway, since the blobs do not have their original names. They are not put in the backup's folder, whose file system may have no links.

**Test.** `StoreFilesTest` backs up to such a path, and restores to another.
