# After a shard lost writes, pricing nodes missed a later price for good

**Found by:** A model-run outside test, who followed the runbook's way on from one replica of three.

**How it showed:** The survivor lacked one change of price. Another product's price was then changed, and acknowledged. 35 s later checkouts at its old price were still applied.

## Cause

A position in the feed of changes was a bare count. The shard gave the lost change's position to the new one, and a reader that was already there skipped it.

## Fix

Each change is stored with a mark, made from its log entry's index, term and time, and its own bytes. A reader names the mark of its position, and is told to start again if the shard has another there.
The term alone would not do: the survivors count on from their own, and can reach the lost one again.

A node that had started again could then borrow the old prices from one that had yet to notice. So a lender must stand at the borrower's position and mark, or have been confirmed by the shard since the borrower began its copy.

**Tests:** `LostPricesTest`, one case for each half. Since the watermarks, the shard reports the loss and takes no change, so the script could no longer be set up. It now runs `accept-loss`, as the runbook says, while the change waits.

**Cost:** 9 bytes for each kept change, in a field that 0.4.0 ignores. A poll from behind the end reads one more entry. A lender may poll once before it lends.

**Left:** A change that 0.4.0 stored has no mark, and is taken on trust. A lost price that a node had read ahead of its feed was [fixed later](lost-price-read-ahead.md).
