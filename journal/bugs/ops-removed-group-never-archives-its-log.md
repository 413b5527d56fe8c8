# A group that was removed while the archive was down never shipped its log

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `apply` removed a group 50 s into an outage of the archive. Afterwards `status` showed no lag, but no time between the outage's start and the removal could be restored.

**Cause.** The control group removed a group as soon as its leader reported it closed. Its nodes exited with the log unsent.

**Fix.** The leader also reports whether the archive has a base and the log up to the closing, and the group stays `closing` until it has. By then it has no slots or credits, so no payment waits. `apply` and `status` name the archive, and `apply` stops waiting after three minutes.

**Test.** `ShrinkingTest.aGroupLeavesOnlyOnceTheArchiveHasItsLog`, and the script of this name. The script lets `apply` wait for the archive, and pays meanwhile.

**Cost.** A removal takes up to one more round of 2 s, and does not end while the archive is down.
