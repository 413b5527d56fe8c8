# A paused machine quotes a replaced price

**Found by** an independent tester.

**How it showed.** In the first 150 ms after a pause of 33 s, a few quotes had the old price. A checkout at that total gets 409.

**Cause.** A quote calls no other machine, so nothing shows the pause before a frame comes from outside.

**Why it cannot be closed.** Take two runs that are the same up to some instant. In one, the machine is then paused for 33 s with all its clocks, and the price is replaced meanwhile. In the other nothing happens.
Next, in both, a quote arrives, and no other machine is heard for a while. The quote carries no time. So the pricing node has the same memory, clocks and input in both runs, and does the same.
If it answers, the first run has an old price. If it waits for another machine, the second has no quotes whenever the others are silent, though [its copy is meant to serve for 25 s](../../docs/money.md#prices). One of the two must give way.

**What could narrow it, on paper.** Each quote could wait for a round trip to another machine that began after it came, and go on without one after 90 ms. The old price would then need a pause and a silence together.
That adds a round trip to 55% of the `retail` mix, up to 70 ms between sites, and ends nothing. It was not built: a quote binds nobody, and a checkout at its total is declined with the right one.

**The script is now fair.** Its shim could not hold back the boot clock, which the JVM looks up in libc itself, so a node could take the pause for a suspension. The shim now also stands in for `dlsym`. With that, 1 of 441 requests after the pause was a quote with the old price, and no checkout had it.
[The whole account](record-paused-host-charges-old-price.md) has the rest.

**Test.** [The script](../../harness/finds/record-paused-host-quotes-old-price/run).
