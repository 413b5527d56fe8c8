# A dip of the traffic held back the surge after it

**Found by** the search for capacity, which [ended at 25,000 a second](../capacity-search.md#the-search-measured-the-ceiling). The search was then changed, and the gateway was not.

**How it showed.** With no fault, traffic that fell by two thirds and then rose was held to its earlier rate for up to 30 s. The end of a bulk import did the same for up to 90 s.

**Cause.** `Fleet` took any tick with under a third of the usual arrivals for a silence. The rule was meant for gateways that have too little traffic to see a short gap by themselves, but it had no end.
And since the usual rate is not learned under the ceiling, a lasting fall kept itself a silence.

**The first fix was wrong.** It excused every fall in which no gateway saw a gap, and deleted the test that held a surge after a dip, as one that asserted the bug.
But a cut of most callers gives the gateways the same requests at the same times. A model-run outside check cut off three callers in four for 4 s, and pricing got 1.8x, against 1.02x before. The bound comes first, so that test is back, unchanged.

**So was the second** (4549b207). It excused only callers who send `Attempt`, and only once a quiet connection had acknowledged a ping. The earlier search for capacity then climbed past 128,000 a second.
But another outside check dropped the packets of three HTTP/2 devices in four. A survivor's ping excused the dip, and TCP's late copies gave pricing 2.0x, against 1.03x before. It is undone too.

**Fix.** [A roll call](../roll-call.md) of the callers from before the fall excuses it only if all answer. And a fall that is over 2 s old is a silence only for the flows that fell with it; the others are judged by their own sum.

**Tests.** `DipTest` and `EndedImportTest` had the expected failures, and keep the cuts that both earlier fixes let through. `RollTest` has the probes. HTTP/2 devices got 2,265 refusals from 1120b0c4, and now get none.

**Left.** Callers [who use HTTP/1.1](balancer-answers-roll-call.md), are behind a proxy, or have closed their connections cannot answer, so there the bound wins. [The script](../../harness/finds/load-dip-holds-back-surge/run) uses HTTP/1.1, and is expected to fail. A dip that ends before the answers count still starts a ceiling: see [rests in a row](rests-add-to-an-earlier-pause.md).
The search for capacity was not changed back.
