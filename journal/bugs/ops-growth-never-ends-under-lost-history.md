# A growth never ended if a group had lost history

Found by a model-run outside test. `apply` added a group beside one that had been rolled back, and then reported the same progress for ever.

**Cause.** Such a group rightly hands over no slots, but goes on sending empty shipments, which the command counted as progress.

**Fix.** `apply` refuses to add groups while any has lost history. During a move it asks both ends, and stops with the reason and the ways on.

**Test.** `CensusTest` for the refusal, and the script for the command. The check during a move has no test of its own.

**Cost and limits.** A move that began before the loss was known still sends its empty shipments until the loss is dealt with.
