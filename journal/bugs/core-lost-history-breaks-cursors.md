# A cursor from lost history skips new events

**Found by** a model-run outside test of the core.

**How it showed.** A merchant read to cursor 2, the group went back to one event, and the loss was accepted. Two more orders were paid. The page after 2 was a 200 with only the second, and a `complete_through` past the first.

**Cause.** A cursor was only a sequence, and sequences are given out again after `accept-loss`, a restore, or a rollback that nobody notices.

**Fix.** A cursor also has a digest of its event's kind, time, amount, serial and counterparty (`EventDigests`). The store compares it with the event that has the sequence now, and a difference gets 400, as a cursor beyond the end does.
Nothing new is stored. Groups give digests from format 5 on, since a gateway of an earlier release refuses such a cursor. A full page of orders now ends at its last order, and not just before the next.

| Rejected on paper | Why |
|---|---|
| Skip sequences after a loss | They are promised to have no gap, and history is found by them. |
| Count the losses in each group, and put that in the cursor | The count goes back with the data, must follow slots, and voids cursors whose events survived. |
| Refuse cursors without a digest | Users hold them. |
| A running digest of each owner's events | It would be exact, but changes every stored entry, and old history has none. |

**What is left.** A cursor without a digest cannot be checked; its reader gets one with its next event. And the digest covers one event, not those before it. A credit that is delivered again after the loss is the same event.
If it is the cursor's, and comes to its old sequence behind other events than before, the reader misses those. That [has been shown](core-credit-delivered-again-hides-loss.md), and is open.

**Cost.** Each page reads the cursor's event too. That [made polls need the archive](archive-outage-stops-old-cursors.md), which is mended.

**Tests.** `PaidAgainTest.aCursorIsVoidIfItsEventWasLostThoughAnotherHasItsSequence`, `HistoryCursorTest` and [the script](../../harness/finds/core-lost-history-breaks-cursors/run).
