# `send()` threw after it had paid

**Found by** a model-run outside test of the clients.

**How it showed.** With a storage whose `removeItem` throws, `send()` and `close()` rejected, and the receipt was lost.

**Cause.** Only keeping a write caught the storage's errors.

**Fix.** `Unfinished` ignores a failure to remove or amend an item. The next page replays it.

**Test.** `writes.test.ts`.

**Cost.** None.
