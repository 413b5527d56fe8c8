# Bursts of long requests ended gateways with small heaps

**Found by** a model-run search for bounds that count items, with bursts of 8,000 to 12,000 of each kind of request, the longest ids and 100 lines. Stores had 96 MiB, and all other nodes 32.

**How it showed.** Nearly every burst of checkouts, quotes or offers ended the gateway. No other tier ended.

**Cause.** Several at once. An idle gateway kept 18 MiB, 8 of them for its table of refusals, and yet gave half its heap to waiting requests. Connections had a share of their own beside that. Calls in progress, batches between loops and a turn's stages were bounded only in number.

**Fix.** The table follows the heap. Waiting requests get what the node and its open connections leave, up to half. `LongCalls` bounds long calls in progress in bytes, in gateways, pricing nodes and ledgers, and batches and stages count bytes.

These were found by reading, and not shown on real processes:

- The feed's index took 300 bytes of heap for each merchant of a segment. It now lies outside.
- A store counted a removal from a cart by its request, and not by the cart that answers it.
- Pricing counted the waiters for prices, and not their products.
- A checkout wrote its cart once for each line that it took out.
- Each page of overdue reservations sorted them all.
- Reopening a slot listed all its holds and limited products on the heap. It still rewrites them in one entry.

**Test.** The system tests' `LeastHeapTest.burstsOfTheLongestRequestsEndNoNodeAndAllStartAgain` ends the gateway of 0.6.0. `LongCallsTest`, `LongAnswersTest`, `EdgeSettingsTest`, `MerchantIndexTest` and `BacklogTest` have single bounds.

**Cost.** A default gateway with over 13,000 connections lets fewer requests wait: 154 MiB of them at its limit of 32,768, in place of 256. Below 512 MiB, unread answers get an eighth of the heap in place of a sixth.

**What failed.** The first system test passed on 0.6.0 too: with deadlines of 2 to 5 s, admission let only a hundred requests wait. It takes the deadline of 30 s.
