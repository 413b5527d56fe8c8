# A restore made a new key although the backup held the valid one

**Found by** an independent tester.

**How it showed.** A key waited in `token.key.next` when a backup was taken and copied away. It was brought into use, the old one was retired, and the folder and the first backup were lost. A restore of the copy said that every key had been retired, and all valid tokens got 401.

**Cause.** A set of key files was given up whole if its `token.key` was retired.

**Fix.** As a last resort, the backup's next key becomes the key in use, if the folder's last note holds it and none of the backup's other keys. It must not be known as retired, and must be long enough to be a key.

**Rejected.** Promoting any next key that is not known as retired. A backup checks only the keys that were brought into use against the gateways, so a host that has missed two rotations can hold a retired key in `token.key.next`. A backup from a host that never finished the rotation therefore still restores to a new key.

**Tests.** `RestoreTest.aKeyThatWasWaitingAtTheBackupIsRestoredUnlessItTooWasRetired` failed before. `TokenKeyFilesTest` has the cases in which the key must stay out. The script holds, also with `--control`.

**Cost.** As with any key in a backup, one that was retired out of the hearing of every note that is left comes back.
