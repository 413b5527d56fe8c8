# Generations of a backup shared one lock

**Found by:** A model-run outside test.

**How it showed:** While a generation made with `cp -al` was restored, the next `backup` failed.

## Cause

Commands locked all of `backup-of`, which hard links share.

## Fix

Each folder locks the one byte of that file whose position is the folder's inode number. Any other lock file would be linked too.

**Test:** `BackupFolderTest`.

**Cost:** None.
