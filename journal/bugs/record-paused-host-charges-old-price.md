# A paused machine with a pricing node and a ledger charged an old price

**Found by** a model-run outside test. The [earlier fix](paused-vm-charges-old-price.md) had been tested with one paused process.

**How it showed.** The clocks of a gateway, a pricing node and a ledger stood still together for 33 s. For up to 0.7 s afterwards, new checkouts were charged a price that had been replaced before the pause: 74 in one run.

**Cause.** A machine keeps its calls to its own nodes, so no caller could show the pricing node its standstill. The ledger learned of it from the store, told nobody, and gave the store the old deadlines in its corrected clock.

**Fix.** A pong names the callee's latest standstill. A caller that reads the same clock takes it as its own. The callee has closed its callers' links, so that pong comes before any further call.

**Tests.** `StandstillTest.aCallerOnTheSameMachineHearsOfItBeforeItsNextCall`, and [the script](../../harness/finds/record-paused-host-charges-old-price/run).

**Cost.** Eight bytes in the pongs of a node that has stood still. Its machine's other nodes drop their calls too.

**Quotes,** [fixed later](record-paused-host-quotes-old-price.md). A few still had the old price in the first 150 ms, down from 700. A quote calls no other machine, and nothing that this one can read before a frame from outside differs from a moment without a pause.
It seemed that only a round trip to the store for every quote would close that. No money moves: a checkout at that total gets 409.
The tester's script judged both kinds of answer. It now judges the checkouts, and [a second](../../harness/finds/record-paused-host-quotes-old-price/run) the quotes.

**Limit.** Two processes' clocks differ if the machine was suspended between their starts. They then do not tell each other.

**A flaw in the scripts.** A second tester found that their shim could not hold back the boot clock, so a node could take the pause for a suspension, and pass for that reason. [It now can](record-paused-host-quotes-old-price.md).
