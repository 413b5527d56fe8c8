# A paused machine quotes a replaced price

**Found by** an independent tester.

**How it showed.** In the first 150 ms after a pause of 33 s, a few quotes had the old price. A checkout at that total gets 409.

**Cause.** A quote calls no other machine, so nothing shows the pause before a frame comes from outside.

**Still open.** Only a round trip to the store for every quote would close it. [The whole account](record-paused-host-charges-old-price.md) has the rest.

**Test.** [The script](../harness/finds/record-paused-host-quotes-old-price/run).
