# A restore brings back a retired key from a stale `token.key.next`

**Found by** an independent tester, trying to break [a fix for waiting keys](ops-restore-drops-next-key.md).

**How it showed.** A host without a gateway got a next key, and was down while that key came into use and was retired. It was given the newest key files, which left its `token.key.next`, and took a backup. The restored cluster took payments with the retired key.
With that fix, a restore of an earlier copy also made it the key in use (`--older`), so the fix was undone.

**Cause.** A backup checks only the keys that were brought into use against the gateways, and keeps a next key that no gateway accepts.

**Still open.** No fix was tried. [The script](../harness/finds/ops-restore-revives-stale-next-key/run) shows it.
