# A lost price that was read ahead of the feed stayed for good

**Found by** a model-run outside test, as a lead from the code. It was reproduced with real state machines in one process, not with separate processes.

**How it showed.** A pricing node read a new price between two polls, and the shard then went back to before that change. The node went on selling at the lost price, which no other node knew.

**Cause.** A poll checks the shard's history only up to the feed's own position. A read, or a loan from another node, may keep prices from beyond that.

**Fix.** The copy notes the position and mark of each such read (`ReadsAhead`), and the changes in a poll carry their marks. If the feed finds another mark there, or ends before it, the copy is dropped.

**Test.** Two cases of `LostPricesTest`.

**Cost.** Nine bytes for each change in a poll.
